package io.qjfs.simulation.namespace;

import static io.qjfs.journal.JournalOptions.DEFAULTS;
import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static io.qjfs.simulation.fault.FaultInjector.CLIENT_HOSTS;
import static io.qjfs.simulation.fault.FaultInjector.STORAGE_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.copy.IndexPin;
import io.qjfs.journal.JournalOptions;
import io.qjfs.server.failover.Readiness;
import io.qjfs.simulation.cluster.ClusterSettings;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.invariant.Invariants;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readiness and automatic handovers of three loaded namespace servers, in simulated time. */
class ReadinessScenarioTest {
  private static final JournalOptions OPTIONS =
      new JournalOptions(
          DEFAULTS.leaseTimeout(),
          DEFAULTS.confirmTimeout(),
          DEFAULTS.commitTimeout(),
          DEFAULTS.progressTimeout(),
          DEFAULTS.clientContactTimeout(),
          DEFAULTS.scrubInterval(),
          8192,
          DEFAULTS.cacheBytes(),
          DEFAULTS.windowBytes(),
          DEFAULTS.readBytes());

  private final SimulationEnvironment environment = new SimulationEnvironment(1, null);

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          environment, new ClusterSettings(3, 3, OPTIONS, 200 * MICROSECOND, 400 * MICROSECOND));

  private NamespaceWorkload workload;
  private NamespaceNode active;
  private NamespaceNode standby;
  private NamespaceNode lastStandby;

  @BeforeEach
  void startCluster() {
    workload = (NamespaceWorkload) NamespaceWorkload.start(cluster, Invariants.install(cluster));
    cluster.startNodes(workload);
    environment.runFor(5 * SECOND);
    List<NamespaceNode> servers = new ArrayList<>(cluster.getNamespaceNodes());
    runUntil(() -> servers.stream().allMatch(this::isReady));
    active = servers.stream().filter(NamespaceNode::isActive).findFirst().orElseThrow();
    servers.remove(active);
    standby = servers.getFirst();
    lastStandby = servers.getLast();
  }

  @Test
  void standbyIsNotReadyWhileItMissesANodeOfTheActive() {
    disconnect(standby, STORAGE_HOSTS.subList(0, 1), 8 * SECOND);
    environment.runFor(2 * SECOND);
    // Simulated nodes pause at random, and the active then misses them too.
    List<Readiness> samples = new ArrayList<>();
    int completeMillis = 0;
    for (int elapsedMillis = 0; elapsedMillis < 5_500; elapsedMillis += 10) {
      environment.runFor(10 * MILLISECOND);
      long nodeCount =
          workload.findServer(active).getBlocks().getStorageCoverage().reportedNodeCount();
      completeMillis = nodeCount == STORAGE_HOSTS.size() ? completeMillis + 10 : 0;
      if (completeMillis >= 500) {
        samples.add(getReadiness(standby));
      }
    }
    assertThat(samples).isNotEmpty().allMatch(Readiness.MissingNodes.class::isInstance);
    runUntil(() -> isReady(standby));
  }

  /** The node counts of the servers are equal, so only the omission makes the standby unready. */
  @Test
  void standbyIsNotReadyUntilAnOmittedNodeHasTimedOut() {
    workload.stopStorageFaults();
    environment.runFor(10 * SECOND);
    runUntil(() -> isReady(standby));
    IndexPin.Source index = workload.findServer(standby).getBlocks().getCopies().source();

    // As after a copy that has omitted all nodes, of which all but one have reported since.
    index.registry().findOrAddNode(1);
    index.registry().getNodes().forEach(index.coverage().getOmittedNodes()::addNode);
    environment.runFor(300 * MILLISECOND);

    assertThat(getReadiness(standby)).isEqualTo(new Readiness.AwaitingOmittedNodes(1));
    runUntil(() -> isReady(standby));
  }

  @Test
  void standbyThatNoStorageNodeReachesIsNeverReady() {
    disconnect(standby, STORAGE_HOSTS, 30 * SECOND);
    standby.kill();
    standby.start();
    assertNeverReady(standby, 10 * SECOND);
  }

  @Test
  void restartedStandbyIsNotReadyBeforeItHasReplayedAFewEdits() {
    workload.allowsCopies = false;
    standby.kill();
    environment.runFor(SECOND);
    standby.start();
    standby.stallSequencerUntil(environment.getTimeNanos() + 4 * SECOND);
    assertNeverReady(standby, 4 * SECOND);
    runUntil(() -> isReady(standby));
  }

  @Test
  void standbyIsNotReadyWhenItWakesFromAPause() {
    standby.getProcess().pauseUntil(environment.getTimeNanos() + 1500 * MILLISECOND);
    standby.stallSequencerUntil(environment.getTimeNanos() + 3 * SECOND);
    environment.runFor(1500 * MILLISECOND);
    assertNeverReady(standby, SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumedServerIsNotReadyBeforeTheStorageNodesHaveReachedIt(boolean wasActive) {
    NamespaceNode resumed = wasActive ? active : standby;
    workload.stopLoad();
    resumed.getProcess().pauseUntil(environment.getTimeNanos() + 10 * SECOND);
    disconnect(resumed, STORAGE_HOSTS, 13 * SECOND);
    environment.runFor(10 * SECOND);

    assertNeverReady(resumed, 3 * SECOND);
    runUntil(() -> isReady(resumed));
  }

  @Test
  void readyStandbyClaimsFirst() {
    disconnect(standby, STORAGE_HOSTS, 30 * SECOND);
    environment.runFor(5 * SECOND);
    runUntil(() -> isReady(lastStandby));
    active.kill();
    environment.runFor(150 * MILLISECOND);
    assertThat(lastStandby.isActive()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void standbyWithoutStorageNodesStaysUnreadyWhileNoServerHoldsTheLease(int phaseMillis) {
    assertReadyStandbyTakesOver(STORAGE_HOSTS, phaseMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void standbyThatMissesOneNodeStaysUnreadyWhileNoServerHoldsTheLease(int phaseMillis) {
    assertReadyStandbyTakesOver(STORAGE_HOSTS.subList(0, 1), phaseMillis);
  }

  private void assertReadyStandbyTakesOver(List<String> unreachableHosts, int phaseMillis) {
    // A paused or restarting storage node would make both standbys unready.
    workload.stopStorageFaults();
    disconnect(standby, unreachableHosts, 60 * SECOND);
    environment.runFor(5 * SECOND);
    runUntil(() -> isReady(lastStandby));
    environment.runFor(phaseMillis * MILLISECOND);
    lastStandby.getProcess().pauseUntil(environment.getTimeNanos() + 100 * MILLISECOND);
    active.kill();
    assertNeverReady(standby, 300 * MILLISECOND);
    assertThat(lastStandby.isActive()).isTrue();
  }

  @Test
  void activeThatNoClientReachesKeepsItsRoleIfNoStandbyIsReady() {
    long epoch = active.getStatus().epoch();
    disconnect(standby, STORAGE_HOSTS, 30 * SECOND);
    disconnect(lastStandby, STORAGE_HOSTS, 30 * SECOND);
    environment.runFor(5 * SECOND);
    disconnect(active, CLIENT_HOSTS, 30 * SECOND);
    environment.runFor(10 * SECOND);
    assertThat(workload.findServer(active).getForwarding().getReceivedCallCount()).isPositive();
    assertThat(active.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void activeWithoutStorageNodesHandsOverOnceAnotherServerIsBack() {
    lastStandby.kill();
    disconnect(standby, STORAGE_HOSTS, 100 * SECOND);
    active.kill();
    environment.runFor(5 * SECOND);
    assertThat(standby.isActive()).isTrue();
    active.start();
    environment.runFor(5 * SECOND);
    assertThat(active.isActive()).isTrue();
  }

  @Test
  void activeKeepsItsRoleIfNoServerReachesTheStorageNodes() {
    long epoch = active.getStatus().epoch();
    cluster.getNamespaceNodes().forEach(server -> disconnect(server, STORAGE_HOSTS, 30 * SECOND));
    environment.runFor(10 * SECOND);
    assertThat(active.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void activeWithDelayedPacketsHandsOver() {
    long epoch = active.getStatus().epoch();
    delayPackets(active);
    environment.runFor(3 * SECOND);
    assertThat(active.isActive()).isFalse();
    environment.runFor(10 * SECOND);
    assertThat(standby.getStatus().epoch()).isEqualTo(epoch + 1);
  }

  @Test
  void serverThatHandedOverForItsDelayedPacketsIsNotReady() {
    delayPackets(active);
    environment.runFor(8 * SECOND);
    assertThat(active.isActive()).isFalse();
    assertNeverReady(active, 5 * SECOND);
    environment.runFor(20 * SECOND);
    runUntil(() -> isReady(active));
  }

  @Test
  void serverThatSteppedDownWithAStuckSequencerIsNotReady() {
    standby.kill();
    lastStandby.kill();
    active.stallSequencerUntil(environment.getTimeNanos() + 20 * SECOND);
    environment.runFor(8 * SECOND);
    assertThat(active.isActive()).isFalse();
    assertNeverReady(active, 5 * SECOND);
    runUntil(active::isActive);
  }

  @Test
  void standbyWithDelayedPacketsIsNotReady() {
    delayPackets(standby);
    environment.runFor(2 * SECOND);
    assertThat(getReadiness(standby)).isInstanceOf(Readiness.SlowNetwork.class);
    assertNeverReady(standby, 5 * SECOND);
    cluster.getNetwork().delayHost(standby.getId(), 0, 0);
    runUntil(() -> isReady(standby));
  }

  @Test
  void activeWithoutStorageNodesHandsOverToASlowerStandby() {
    lastStandby.kill();
    cluster.getNetwork().delayHost(standby.getId(), 120 * MILLISECOND, Long.MAX_VALUE);
    disconnect(active, STORAGE_HOSTS, 30 * SECOND);
    environment.runFor(10 * SECOND);
    assertThat(standby.isActive()).isTrue();
  }

  @Test
  void earlierFaultsDoNotDelayTheHandoverOfAnActiveThatWasHealthy() {
    lastStandby.kill();
    for (int faultCount = 1; faultCount <= 3; faultCount++) {
      runUntil(() -> isReady(standby));
      delayPackets(active);
      environment.runFor(3 * SECOND);
      assertThat(active.isActive()).as("faultCount=%d", faultCount).isFalse();
      cluster.getNetwork().delayHost(active.getId(), 0, 0);
      runUntil(() -> standby.isActive() && isReady(active));
      standby.callClient(client -> client.handOver(active.getId()));
      environment.runFor(11 * SECOND);
      assertThat(active.isActive()).isTrue();
    }
  }

  @Test
  void standbyThatWasCutFromTheStorageNodesHasTheirReportsBeforeItTakesOver() {
    lastStandby.kill();
    disconnect(standby, STORAGE_HOSTS, 35 * SECOND);
    environment.runFor(35 * SECOND);
    assertThat(isReady(standby)).isFalse();
    long healedNanos = environment.getTimeNanos();
    runUntil(() -> isReady(standby));
    assertThat(environment.getTimeNanos() - healedNanos).isLessThan(3 * SECOND);
    active.kill();
    runUntil(standby::isActive);
    assertThat(workload.findServer(standby).getBlocks().hasInitialReports()).isTrue();
  }

  @Test
  void activeKeepsItsRoleIfTheJournalIsSlowForEveryServer() {
    long epoch = active.getStatus().epoch();
    cluster.getJournalNodes().forEach(this::delayPackets);
    environment.runFor(10 * SECOND);
    assertThat(active.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void clientsThatAreCutFromTheActiveAreServedThroughAStandby() {
    long epoch = active.getStatus().epoch();
    disconnect(active, CLIENT_HOSTS.subList(0, 1), 30 * SECOND);
    var client = new RetryingClient(workload, 0, SECOND, false);
    List<Reply> replies = new ArrayList<>();
    for (int callCount = 1; callCount <= 50; callCount++) {
      client.sendRead(
          "getFileInfo", GetFileInfoRequestProto.newBuilder().setSrc("/"), replies::add);
      environment.runFor(callCount == 1 ? 3 * SECOND : 100 * MILLISECOND);
      assertThat(replies).hasSize(callCount).allMatch(reply -> reply.error() == null);
    }
    assertThat(active.getStatus().epoch()).isEqualTo(epoch);
  }

  @Test
  void activeThatIsCutFromBusyClientsHandsOverOnce() {
    workload.stopStorageFaults();
    runUntil(() -> isReady(standby) && isReady(lastStandby));
    long epoch = active.getStatus().epoch();
    disconnect(active, CLIENT_HOSTS.subList(0, 1), 30 * SECOND);
    // The clients of the second host reach only the active.
    disconnect(standby, CLIENT_HOSTS.subList(1, 2), 30 * SECOND);
    disconnect(lastStandby, CLIENT_HOSTS, 30 * SECOND);
    List<RetryingClient> clients =
        List.of(
            new RetryingClient(workload, 0, 400 * MILLISECOND, false),
            new RetryingClient(workload, 1, 400 * MILLISECOND, false));
    List<Reply> replies = new ArrayList<>();
    for (int count = 0; count < 6000; count++) {
      for (RetryingClient client : clients) {
        client.sendRead(
            "getFileInfo", GetFileInfoRequestProto.newBuilder().setSrc("/"), replies::add);
      }
      environment.runFor(800 * MICROSECOND);
    }
    runUntil(() -> replies.size() == 12_000);

    assertThat(replies).allMatch(reply -> reply.error() == null);
    assertThat(workload.findServer(standby).getForwarding().getReceivedCallCount())
        .isGreaterThan(1500);
    assertThat(standby.isActive()).isTrue();
    assertThat(standby.getStatus().epoch()).isEqualTo(epoch + 1);
  }

  @Test
  void activeThatReceivesOnlyForwardedCallsHandsOver() {
    disconnect(active, CLIENT_HOSTS, 30 * SECOND);
    environment.runFor(5 * SECOND);
    assertThat(workload.findServer(active).getForwarding().getReceivedCallCount()).isPositive();
    assertThat(active.isActive()).isFalse();
  }

  private void delayPackets(Node source) {
    cluster
        .getNetwork()
        .delayHost(source.getId(), 300 * MILLISECOND, environment.getTimeNanos() + 30 * SECOND);
  }

  private void disconnect(NamespaceNode server, List<String> hosts, long durationNanos) {
    for (String host : hosts) {
      cluster
          .getNetwork()
          .blockRoute(host, server.getId(), environment.getTimeNanos() + durationNanos);
    }
  }

  private void assertNeverReady(NamespaceNode server, long durationNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 5 * MILLISECOND) {
      assertThat(isReady(server)).as("elapsedNanos=%d", elapsedNanos).isFalse();
      environment.runFor(5 * MILLISECOND);
    }
  }

  private void runUntil(BooleanSupplier condition) {
    cluster.runUntil(() -> condition.getAsBoolean() ? null : "the condition is not reached");
  }

  private boolean isReady(NamespaceNode server) {
    return workload.findServer(server) != null && getReadiness(server) instanceof Readiness.Ready;
  }

  private Readiness getReadiness(NamespaceNode server) {
    return workload.findServer(server).getReadiness();
  }
}
