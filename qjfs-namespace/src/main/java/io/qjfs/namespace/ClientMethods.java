package io.qjfs.namespace;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.GenerationStamps;
import io.qjfs.protocol.Protocols;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.NamespaceView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksRequestProto;
import org.jspecify.annotations.Nullable;

/** The method table of a namespace server, and the soft state that the methods share. */
public final class ClientMethods {
  private final NamespaceOptions options;
  private final BlockService blocks;
  private final MemoryAdmission admission;
  private final LeaseTimers leaseTimers = new LeaseTimers();
  private final LeaseMonitor leaseMonitor = new LeaseMonitor();
  private final TrashEmptier trashEmptier = new TrashEmptier(leaseTimers);
  private final RollbackRepair rollbackRepair = new RollbackRepair();
  private final FreeRate freeRate = new FreeRate();
  private final ReplicaWaits replicaWaits = new ReplicaWaits();
  private final AccessChangeLog accessChanges = new AccessChangeLog();
  private final SuspendedWalks<SubtreeAccessCheck.Subject, SubtreeAccessCheck> suspendedChecks =
      new SuspendedWalks<>();
  private final SuspendedWalks<ListCorruptFileBlocksRequestProto, FileScan> suspendedListings =
      new SuspendedWalks<>();
  private final Map<String, Map<String, ClientMethod>> methodsByProtocol = new HashMap<>();
  private final List<BackgroundTask> backgroundTasks = new ArrayList<>();

  /**
   * Creates the table.
   *
   * @param saveCheckpoint starts a checkpoint for {@code saveNamespace}; must not block
   */
  public ClientMethods(
      NamespaceOptions options,
      BlockService blocks,
      MemoryAdmission admission,
      Supplier<CompletableFuture<?>> saveCheckpoint) {
    this.options = options;
    this.blocks = blocks;
    this.admission = admission;
    registerDirectoryMethods();
    registerWriteMethods();
    StatusMethods.registerMethods(this);
    AttributeMethods.registerMethods(this);
    QuotaMethods.registerMethods(this);
    AclMethods.registerMethods(this);
    XattrMethods.registerMethods(this);
    ClusterMethods.registerMethods(this);
    FeatureQueries.registerMethods(this);
    SafeMode.registerMethods(this, saveCheckpoint);
    addBackgroundTask(new NodeAddressExpiry());
    addBackgroundTask(new ProcessRecordExpiry());
    addBackgroundTask(rollbackRepair);
  }

  private void registerDirectoryMethods() {
    registerChange("mkdirs", MkdirsChange::parse);
    registerChange("delete", DeleteChange::parse);
    registerChange("rename", RenameChange::parseRename);
    registerChange("rename2", RenameChange::parseRename2);
  }

  private void registerWriteMethods() {
    register(
        Protocols.CLIENT,
        "create",
        new ChangeMethod(
            CreateChange::parse, (outcome, _, reply) -> CreateChange.writeReply(outcome, reply)));
    register(
        Protocols.CLIENT,
        "addBlock",
        new ChangeMethod(
            AddBlockChange::parse,
            (outcome, reader, reply) -> AddBlockChange.writeReply(blocks, outcome, reader, reply)));
    registerChange("complete", CompleteChange::parse);
    register(
        Protocols.CLIENT,
        "append",
        new ChangeMethod(
            AppendChange::parse,
            (outcome, reader, reply) -> AppendOutcome.writeReply(blocks, outcome, reader, reply)));
    registerChange("truncate", TruncateChange::parse);
    registerChange("concat", ConcatChange::parse);
    PipelineMethods.registerMethods(this);
    LeaseMethods.registerMethods(this);
  }

  /** Adds or replaces a method. Call it before other threads use this table. */
  public void register(String protocol, String name, ClientMethod method) {
    methodsByProtocol.computeIfAbsent(protocol, _ -> new HashMap<>()).put(name, method);
  }

  /** Call it before other threads use this table. */
  public void addBackgroundTask(BackgroundTask task) {
    backgroundTasks.add(task);
  }

  void registerRead(String name, ReadMethod method) {
    register(Protocols.CLIENT, name, method);
  }

  void registerChange(String name, ChangeMethod.RequestParser parser) {
    register(Protocols.CLIENT, name, new ChangeMethod(parser));
  }

  /** Returns the method, or null if it is not supported. */
  public @Nullable ClientMethod find(String protocol, String name) {
    Map<String, ClientMethod> methods = methodsByProtocol.get(protocol);
    return methods == null ? null : methods.get(name);
  }

  /**
   * Like {@link #find}, but returns a {@link ReadMethod} if the arguments make a change a query.
   */
  public @Nullable ClientMethod findForRequest(String protocol, String name, byte[] request) {
    ClientMethod method = find(protocol, name);
    ClientMethod query =
        method != null && name.equals("setSafeMode") ? SafeMode.findQueryMethod(request) : null;
    return query == null ? method : query;
  }

  /**
   * Returns the method with which a standby answers the request from its own view, or null if only
   * the active may. It is never a {@link ChangeMethod}. {@code dfsadmin} sends these calls to every
   * namespace server and fails if one rejects them.
   */
  public @Nullable ClientMethod findOnStandby(String protocol, String name, byte[] request) {
    if (!protocol.equals(Protocols.CLIENT)) {
      return null;
    }
    return switch (name) {
      case "saveNamespace" -> find(protocol, name);
      case "setSafeMode" ->
          SafeMode.isUnchecked(request) ? SafeMode.findQueryMethod(request) : null;
      case "getHAServiceState" -> ClusterMethods.createStateQuery(HAServiceStateProto.STANDBY);
      default -> null;
    };
  }

  /**
   * Returns whether the request is a change that {@code dfsadmin} sends to every namespace server.
   * A standby forwards it, because it may neither execute nor reject it.
   */
  public boolean isBroadcastChange(String protocol, String name, byte[] request) {
    return protocol.equals(Protocols.CLIENT)
        && name.equals("setSafeMode")
        && SafeMode.isUnchecked(request)
        && SafeMode.findQueryMethod(request) == null;
  }

  /** Returns a context for the calls of one thread. */
  public CallContext newContext() {
    return new CallContext(
        options,
        blocks,
        leaseTimers,
        replicaWaits,
        accessChanges,
        suspendedChecks,
        suspendedListings,
        rollbackRepair,
        admission);
  }

  /** Call it at takeover, before the first client call. */
  public void setGenerationStamps(GenerationStamps stamps) {
    blocks.setGenerationStamps(stamps);
  }

  /** Restarts the lease timers. Call it at takeover, before the first client call. */
  public void becomeActive(NamespaceView latestView) {
    leaseTimers.restartTimers();
    leaseMonitor.becomeActive();
    trashEmptier.becomeActive();
    replicaWaits.removeAllWaits();
    blocks.loadExclusions(ExclusionRecords.readExclusions(latestView));
    accessChanges.startLogging(latestView);
    backgroundTasks.forEach(BackgroundTask::becomeActive);
  }

  /** Call it when the active steps down, before it replays an edit. */
  public void becomeStandby() {
    accessChanges.stopLogging();
  }

  /** Keeps the first {@code elapsedMillis} of the next collection from aging a renewed lease. */
  public void announceElapsedTime(long elapsedMillis) {
    leaseTimers.announceStep(elapsedMillis);
  }

  /**
   * Advances the lease clock and returns the changes that are due. The active calls it every few
   * milliseconds, from one thread at a time, with the committed view: each call frees one slice of
   * the deleted subtrees, and an occasional call scans the open files.
   *
   * @param elapsedMillis the nominal period, so that a pause of the server expires no lease
   * @param editCount the edits committed since the previous call
   */
  public List<Change> collectBackgroundChanges(
      CallContext context, long elapsedMillis, long editCount) {
    leaseTimers.advanceTime(elapsedMillis);
    replicaWaits.removeIdleWaits(leaseTimers.getTimeMillis());
    suspendedListings.removeIdleWalks(leaseTimers.getTimeMillis());
    suspendedChecks.removeIdleWalks(leaseTimers.getTimeMillis());
    List<Change> changes = new ArrayList<>(leaseMonitor.collectRecoveries(context));
    changes.addAll(trashEmptier.collectChanges(context));
    changes.addAll(ExclusionRecords.collectChanges(context));
    int freeWorkLimit = freeRate.computeWorkLimit(elapsedMillis, editCount);
    if (context.getView().hasDetachedDirectories()) {
      changes.add(new FreeDetachedChange(freeWorkLimit));
    }
    for (BackgroundTask task : backgroundTasks) {
      changes.addAll(task.collectChanges(context, elapsedMillis));
    }
    return changes;
  }

  private record FreeDetachedChange(int workLimit) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      edit.freeDetached(workLimit);
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("deleted subtrees");
    }
  }
}
