package io.qjfs.namespace.storage;

import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.node.NodeAdministration.RosterUpdate;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.NodeRoster.Rule;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.NamespaceView;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Serves {@code refreshNodes}, journals changes of the {@link NodeRoster} and applies committed
 * ones.
 */
public final class RosterUpdater implements BackgroundTask {
  private static final long SCAN_INTERVAL_MILLIS = 500;
  private static final long REFRESH_TIMEOUT_SECONDS = 20;
  private static final FeatureLevel REQUIRED_LEVEL = FeatureLevel.NODE_ADMINISTRATION;
  private static final int MAX_NODES_PER_EDIT = 256;

  private record Refresh(
      Map<String, Long> endMillisByAddress, CompletableFuture<Boolean> isCommitted) {}

  private final NodeAdministration nodes;
  private final InstantSource clock;
  private final Queue<Refresh> refreshes = new ConcurrentLinkedQueue<>();
  private long millisSinceScan;

  public RosterUpdater(NodeAdministration nodes, InstantSource clock) {
    this.nodes = nodes;
    this.clock = clock;
  }

  /**
   * Enables {@code refreshNodes}.
   *
   * @param fileReader yields the end time of each excluded address; must not block
   */
  public void registerRefresh(
      MethodTable methods, Function<Caller, CompletableFuture<Map<String, Long>>> fileReader) {
    AsyncMethod refreshNodes =
        (context, caller, _) -> {
          context.checkSuperuser(caller);
          if (!isEnabled(context)) {
            throw new RemoteError(ErrorType.IO, REQUIRED_LEVEL.describeRequirement("refreshNodes"));
          }
          return fileReader.apply(caller).thenCompose(this::commitRules);
        };
    methods.register(Protocols.CLIENT, "refreshNodes", refreshNodes);
  }

  private static boolean isEnabled(CallContext context) {
    return context.getView().getFeatureLevel().includes(REQUIRED_LEVEL);
  }

  /** Replaces the exclude rules. Completes once the active has committed them. */
  public CompletableFuture<byte[]> commitRules(Map<String, Long> endMillisByAddress) {
    var refresh = new Refresh(endMillisByAddress, new CompletableFuture<>());
    refreshes.add(refresh);
    return refresh
        .isCommitted()
        .completeOnTimeout(false, REFRESH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCompose(
            isCommitted -> {
              refreshes.remove(refresh);
              return isCommitted
                  ? CompletableFuture.completedFuture(Outcomes.EMPTY)
                  : CompletableFuture.failedFuture(
                      new RemoteError(
                          ErrorType.IO,
                          "The node states may not be committed; repeat the command"));
            });
  }

  /**
   * Passes the roster to the block manager if it has changed. Any thread of any server may call it.
   */
  public void applyRoster(NamespaceView committedView) {
    if (RosterRecords.readVersion(committedView) > nodes.getRoster().version()) {
      nodes.setRoster(RosterRecords.readRoster(committedView));
    }
  }

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    if (!isEnabled(context)) {
      return List.of();
    }
    applyRoster(context.getView());
    NodeRoster roster = nodes.getRoster();
    Refresh refresh = refreshes.peek();
    Map<String, Rule> rules =
        refresh == null ? new HashMap<>(roster.rules()) : createRules(roster, refresh);
    long nowMillis = clock.millis();
    rules.values().removeIf(rule -> rule.isMaintenance() && rule.endMillis() <= nowMillis);
    if (!rules.equals(roster.rules())) {
      return List.of(createRuleChange(roster, rules));
    }
    if (refresh != null) {
      refresh.isCommitted().complete(true);
    }
    millisSinceScan += elapsedMillis;
    if (millisSinceScan < SCAN_INTERVAL_MILLIS) {
      return List.of();
    }
    millisSinceScan = 0;
    RosterUpdate update = nodes.collectUpdate(MAX_NODES_PER_EDIT);
    return update.isEmpty()
        ? List.of()
        : List.of(new RosterRecords.UpdateChange(update, Map.of(), List.of()));
  }

  /** A rule keeps its ID, and so its completions, if only its end time changes. */
  private static Map<String, Rule> createRules(NodeRoster roster, Refresh refresh) {
    Map<String, Rule> rules = new HashMap<>();
    refresh
        .endMillisByAddress()
        .forEach(
            (address, endMillis) -> {
              var added = new Rule(roster.version() + 1, endMillis);
              Rule previous = roster.rules().getOrDefault(address, added);
              rules.put(
                  address,
                  previous.isMaintenance() == added.isMaintenance()
                      ? new Rule(previous.id(), endMillis)
                      : added);
            });
    return rules;
  }

  /** Also forgets each stopped node whose decommissioning rule is removed. */
  private Change createRuleChange(NodeRoster roster, Map<String, Rule> rules) {
    var next = new NodeRoster(roster.version() + 1, rules, roster.knownNodes());
    List<Long> retiredKeys = new ArrayList<>();
    roster
        .knownNodes()
        .forEach(
            (key, node) -> {
              Rule previous = roster.findRule(node.info().getId());
              if (previous != null
                  && !previous.isMaintenance()
                  && next.findRule(node.info().getId()) == null
                  && !nodes.isResponsive(key)) {
                retiredKeys.add(key);
              }
            });
    Map<String, Rule> storedRules = new HashMap<>(rules);
    storedRules.entrySet().removeAll(roster.rules().entrySet());
    return new RosterRecords.UpdateChange(
        new RosterUpdate(roster.version(), Map.of(), retiredKeys),
        storedRules,
        roster.rules().keySet().stream().filter(address -> !rules.containsKey(address)).toList());
  }
}
