package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.ClusterSettings;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.cluster.Workload;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.invariant.Invariants;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;

/**
 * Scripted runs under the simulation's invariants. Each starts with three voters, ns1 active in
 * epoch 1 and ns2 as its standby. All times are simulated.
 */
abstract class ScenarioTestBase implements Workload {
  final SimulationEnvironment environment = new SimulationEnvironment(1, null);
  final SimulatedCluster cluster;
  final JournalNode jn1;
  final JournalNode jn2;
  final JournalNode jn3;
  final ScriptedServer ns1;
  final ScriptedServer ns2;
  Invariants invariants;

  ScenarioTestBase(Duration quorumTimeout) {
    this(quorumTimeout, quorumTimeout);
  }

  ScenarioTestBase(Duration confirmTimeout, Duration commitTimeout) {
    JournalOptions defaults = JournalOptions.DEFAULTS;
    var options =
        new JournalOptions(
            defaults.leaseTimeout(),
            confirmTimeout,
            commitTimeout,
            defaults.progressTimeout(),
            defaults.clientContactTimeout(),
            Duration.ofSeconds(5),
            256,
            64,
            4096,
            1024);
    cluster =
        new SimulatedCluster(
            environment, new ClusterSettings(3, 2, options, 200 * MICROSECOND, 400 * MICROSECOND));
    jn1 = cluster.getJournalNodes().get(0);
    jn2 = cluster.getJournalNodes().get(1);
    jn3 = cluster.getJournalNodes().get(2);
    ns1 = new ScriptedServer(cluster.getNamespaceNodes().get(0));
    ns2 = new ScriptedServer(cluster.getNamespaceNodes().get(1));
  }

  @BeforeEach
  void startCluster() {
    invariants = Invariants.install(cluster);
    cluster.startNodes(this);
    ns1.setEligible(true);
    runMillis(300);
    ns2.setEligible(true);
    runMillis(100);
    assertThat(ns1.activeEpoch).isEqualTo(1);
    assertThat(cluster.getMembers()).allMatch(JournalNode::isVoter);
  }

  void runMillis(long millis) {
    environment.runFor(millis * MILLISECOND);
  }

  void runUntil(BooleanSupplier condition) {
    cluster.runUntil(() -> condition.getAsBoolean() ? null : "the condition is not reached");
  }

  /** Appends one edit per millisecond, waits for their commit, and returns them. */
  List<String> commitEdits(ScriptedServer active, int editCount) {
    List<String> edits = new ArrayList<>();
    for (int index = 0; index < editCount; index++) {
      edits.add("edit at " + environment.getTimeNanos());
      active.appendEdit(edits.getLast());
      runMillis(1);
    }
    runUntil(() -> active.appliedEdits.containsAll(edits));
    return edits;
  }

  void disconnect(ScriptedServer client, JournalNode... servers) {
    for (JournalNode server : servers) {
      cluster.getNetwork().blockRoute(client.node.getId(), server.getId(), Long.MAX_VALUE);
      cluster.getNetwork().blockRoute(server.getId(), client.node.getId(), Long.MAX_VALUE);
    }
  }

  void reconnect(ScriptedServer client, JournalNode... servers) {
    for (JournalNode server : servers) {
      cluster.getNetwork().unblockRoute(client.node.getId(), server.getId());
      cluster.getNetwork().unblockRoute(server.getId(), client.node.getId());
    }
  }

  boolean forceClaim(ScriptedServer claimant, String... excludedIds) {
    CompletableFuture<Boolean> accepted = claimant.forceClaim(excludedIds);
    runMillis(1);
    return accepted.resultNow();
  }

  void rebootWithEmptyDisk(JournalNode server) {
    server.cutPower();
    server.replaceDisk(new SimulatedDisk(environment));
    server.start();
  }

  /**
   * Runs {@code action} on the next matching message to or from {@code server}, before it leaves.
   */
  void interceptMessage(
      JournalNode server, Predicate<Message> filter, Consumer<JournalConnection> action) {
    AtomicBoolean done = new AtomicBoolean();
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if ((connection.getSender() == server || connection.getReceiver() == server)
                && filter.test(message)
                && !done.getAndSet(true)) {
              action.accept(connection);
            }
          }
        });
  }

  void dropMessages(Predicate<Message> filter) {
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if (filter.test(message)) {
              connection.setNextCopyCount(0);
            }
          }
        });
  }

  void checkStandbyReadIsRefused() {
    var read = ns2.readOnStandby();
    runMillis(250);
    assertThat(read.resultNow()).isEmpty();
  }

  long getEventCount(JournalEvent event) {
    return cluster.getCounters().getCounts().get(event);
  }

  @Override
  public void startServer(NamespaceNode node, SimulatedProcess process) {
    (node == ns1.node ? ns1 : ns2).start(process);
  }

  @Override
  public void wipeServer(NamespaceNode node) {}

  @Override
  public long getAcknowledgedCount() {
    return 0;
  }

  @Override
  public void stopLoad() {}

  @Override
  public String findOutstandingWork() {
    return null;
  }
}
