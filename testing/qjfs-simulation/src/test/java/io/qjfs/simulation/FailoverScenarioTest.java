package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Takeover times, and faults that must not cause a takeover or a delay. */
class FailoverScenarioTest extends ScenarioTestBase {
  FailoverScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  private void pauseNode(Node node, long millis) {
    node.getProcess().pauseUntil(environment.getTimeNanos() + millis * MILLISECOND);
  }

  @Test
  void takeoverAfterAKillWaitsForNoTimer() {
    List<String> edits = commitEdits(ns1, 20);
    ns1.node.kill();
    runMillis(5);
    assertThat(ns2.isActive()).isTrue();
    assertThat(ns2.appliedEdits).isEqualTo(edits);
    assertThat(ns2.activeSuspected).isFalse();
  }

  @Test
  void takeoverAfterTheResetsOfAPausedActiveWaitsForNoLeaseTimeout() {
    List<String> edits = commitEdits(ns1, 20);
    pauseNode(ns1.node, 2000);
    ns1.node.getProcess().resetConnections();
    runMillis(150);
    assertThat(ns2.isActive()).isTrue();
    assertThat(ns2.appliedEdits).isEqualTo(edits);
    runMillis(2500);
    assertThat(ns1.isActive()).isFalse();
    assertThat(ns2.isActive()).isTrue();
  }

  @Test
  void journalServersRecordTheLongestSilenceThatKeptTheLease() {
    pauseNode(ns1.node, 250);
    runMillis(500);
    long silenceNanos = cluster.getCounters().getMaxLeaseSilenceNanos();
    assertThat(silenceNanos).isBetween(230_000_000L, 350_000_000L);
    pauseNode(ns1.node, 2000);
    runMillis(2500);
    assertThat(cluster.getCounters().getMaxLeaseSilenceNanos()).isEqualTo(silenceNanos);
  }

  @Test
  void handoverCommitsTheEditsInFlight() {
    ns1.appendEdit("sent");
    ns1.node.callClient(client -> client.handOver("ns2"));
    ns1.appendEdit("not sent");
    runMillis(6);
    assertThat(ns2.isActive()).isTrue();
    assertThat(ns1.appliedEdits).containsExactly("sent");
    assertThat(ns2.appliedEdits).containsExactly("sent");
  }

  @Test
  void activeTakesTheLeaseBackIfItsSuccessorDies() {
    ns2.node.cutPower();
    ns1.node.callClient(client -> client.handOver("ns2"));
    runMillis(500);
    assertThat(ns1.activeEpoch).isEqualTo(2);
  }

  @Test
  void activeThatWakesFromASuspensionChangesAndConfirmsNothing() {
    pauseNode(ns1.node, 40_000);
    ns1.node.getProcess().setClockRate(0);
    runMillis(420);
    assertThat(ns2.isActive()).isTrue();
    List<String> edits = commitEdits(ns2, 3);
    ns1.appendEdit("fenced");
    ns1.requestConfirmation(1);
    runMillis(40_000);
    assertThat(ns1.isActive()).isFalse();
    assertThat(ns1.confirmedSequence).isZero();
    assertThat(ns1.appliedEdits).isEqualTo(edits);
    assertThat(ns2.activeEpoch).isEqualTo(2);
  }

  @Test
  void pauseOfTheWholeMachineEndsNoLease() {
    cluster.getJournalNodes().forEach(server -> pauseNode(server, 30_000));
    pauseNode(ns2.node, 30_000);
    pauseNode(ns1.node, 30_100);
    runMillis(32_000);
    assertThat(ns1.activeEpoch).isEqualTo(1);
    assertThat(getEventCount(JournalEvent.LEASE_EXPIRED)).isZero();
  }

  @Test
  void standbyThatSeesOnlyAMinorityChangesNoPromise() {
    disconnect(ns1, jn3);
    disconnect(ns2, jn1, jn2);
    runMillis(10_000);
    assertThat(jn3.getStatus().promisedEpoch()).isEqualTo(1);
    assertThat(ns1.activeEpoch).isEqualTo(1);
  }

  @Test
  void stalledDiskOfOneServerDelaysNeitherCommitsNorTheStandby() {
    for (JournalNode server : cluster.getJournalNodes()) {
      server.stallDiskUntil(environment.getTimeNanos() + 200 * MILLISECOND);
      ns1.appendEdit(server.getId());
      runMillis(2);
      assertThat(ns1.appliedEdits).contains(server.getId());
      runMillis(15);
      assertThat(ns2.appliedEdits).contains(server.getId());
      runMillis(300);
    }
  }

  @Test
  void confirmRoundsDoNotWaitForSyncs() {
    cluster
        .getJournalNodes()
        .forEach(server -> server.stallDiskUntil(environment.getTimeNanos() + SECOND));
    IntStream.range(0, 500).forEach(index -> ns1.appendEdit("fills the window " + index));
    runMillis(20);
    ns1.requestConfirmation(1);
    runMillis(1);
    assertThat(ns1.confirmedSequence).isEqualTo(1);
    assertThat(ns1.appliedEdits).isEmpty();
  }

  @Test
  void standbyLeavesAFrozenSource() {
    for (JournalNode server : cluster.getJournalNodes()) {
      pauseNode(server, 1000);
      ns1.appendEdit(server.getId());
      runMillis(70);
      assertThat(ns2.appliedEdits).contains(server.getId());
      runMillis(1000);
    }
    assertThat(getEventCount(JournalEvent.TAIL_SOURCE_STALLED)).isPositive();
  }

  @Test
  void writesAreRefusedWithoutAMajorityAndResumeWithOne() {
    jn2.kill();
    jn3.kill();
    ns1.appendEdit("outcome unknown");
    runMillis(2100);
    assertThat(ns1.isActive() || ns2.isActive()).isFalse();
    assertThat(ns1.appliedEdits).isEmpty();
    assertThat(ns1.node.getStatus().claimObstacle()).contains("majority", "jn2, jn3");

    jn3.start();
    runUntil(() -> ns1.isActive() || ns2.isActive());
    commitEdits(ns1.isActive() ? ns1 : ns2, 1);
  }

  @Test
  void holderClaimsAgainAfterAFailedClaimOnAMinority() {
    failClaimOnAMinority();
    assertThat(getEventCount(JournalEvent.HOLDER_RECLAIMED)).isEqualTo(1);
    assertThat(jn3.getStatus().lastLogEpoch()).isEqualTo(ns1.activeEpoch).isEqualTo(3);
  }

  @Test
  void holderWhoseNewClaimFailsAtOnceStopsHoldingCalls() {
    ns1.setEligible(false);
    failClaimOnAMinority();
    assertThat(getEventCount(JournalEvent.HOLDER_RECLAIMED)).isEqualTo(1);
    assertThat(ns1.isActive()).isFalse();
    assertThat(ns1.activeSuspected).isFalse();
  }

  private void failClaimOnAMinority() {
    disconnect(ns1, jn2, jn3);
    interceptMessage(jn2, Message.NewEpoch.class::isInstance, link -> link.setNextCopyCount(0));
    runUntil(() -> jn3.getStatus().promisedEpoch() == 2);
    ns2.node.kill();
    reconnect(ns1, jn2, jn3);
    runMillis(500);
  }

  @Test
  void activeWithAStuckRequestPathIsReplaced() {
    ns1.node.stallSequencerUntil(environment.getTimeNanos() + 60 * SECOND);
    runMillis(5200);
    assertThat(ns2.isActive()).isTrue();
  }

  @Test
  void activeHandsOverOnlyIfClientsReachTheStandbyAlone() {
    for (int step = 0; step < 100; step++) {
      ns1.node.callClient(JournalClient::reportClientContact);
      ns2.node.callClient(JournalClient::reportRetriedCalls);
      runMillis(100);
    }
    runMillis(10_000);
    assertThat(ns1.activeEpoch).isEqualTo(1);

    ns2.node.callClient(JournalClient::reportRetriedCalls);
    runMillis(600);
    assertThat(ns2.isActive()).isTrue();
  }

  /** The operator lowers the lease timeout, and restarts the journal servers first. */
  @Test
  void activeWithALongerLeaseTimeoutThanTheJournalServersKeepsItsLease() {
    JournalOptions lowered = cluster.getOptions();
    Duration timeout = Duration.ofSeconds(20);
    var previous =
        new JournalOptions(
            Duration.ofSeconds(10),
            timeout,
            timeout,
            timeout,
            timeout,
            lowered.scrubInterval(),
            lowered.segmentBytes(),
            lowered.cacheBytes(),
            lowered.windowBytes(),
            lowered.readBytes());
    for (ScriptedServer server : List.of(ns1, ns2)) {
      server.node.kill();
      server.node.setOptions(previous);
      server.node.start();
      server.setEligible(true);
    }
    runUntil(() -> ns1.isActive() || ns2.isActive());
    runMillis(5_000);
    long epoch = Math.max(ns1.activeEpoch, ns2.activeEpoch);

    runMillis(60_000);

    assertThat(getEventCount(JournalEvent.LEASE_EXPIRED)).isZero();
    assertThat(List.of(ns1.activeEpoch, ns2.activeEpoch)).containsExactlyInAnyOrder(0L, epoch);
  }

  @Test
  void standbyDefersToAPeerThatHasJustBecomeReady() {
    ns2.node.callClient(client -> client.publishReport(false, List.of()));
    runMillis(10);
    ns1.node.callClient(client -> client.publishReport(true, List.of()));
    runMillis(10);

    ns1.node.kill();
    runMillis(100);

    assertThat(ns2.isActive()).isFalse();
    runUntil(ns2::isActive);
  }

  @Test
  void idleActiveKeepsItsRoleIfARetriedCallGoesOnToReachIt() {
    runMillis(10_000);
    ns2.node.callClient(JournalClient::reportRetriedCalls);
    runMillis(300);
    ns1.node.callClient(JournalClient::reportClientContact);
    runMillis(10_000);
    assertThat(ns1.activeEpoch).isEqualTo(1);
  }
}
