package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.storage.RollbackCopies;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.environment.World;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Forced claims after jn1 and jn2 have lost their disks, while jn3 holds the only log. */
class ForcedClaimScenarioTest extends ScenarioTestBase {
  ForcedClaimScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  /** Returns the edits, which ns1 no longer has. The isolated ns2 has applied them. */
  private List<String> loseMajority() {
    List<String> edits = commitEdits(ns1, 30);
    runMillis(100);
    disconnect(ns2, jn1, jn2, jn3);
    disconnect(ns1, jn3);
    ns1.node.kill();
    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    ns1.node.setCheckpointJournalId(ns2.node.getJournalId());
    ns1.node.start();
    ns1.setEligible(true);
    runMillis(3000);
    return edits;
  }

  private void forceClaimWithoutTheLog() {
    loseMajority();
    invariants.durability().permitLossAfter(LogPosition.ORIGIN);
    assertThat(forceClaim(ns1, "jn3")).isTrue();
    runUntil(ns1::isActive);
  }

  private void waitUntilJn3HasCaughtUp() {
    runUntil(
        () -> jn3.isVoter() && jn3.getStatus().getLogEnd().equals(jn1.getStatus().getLogEnd()));
    runMillis(100);
  }

  @Test
  void adoptsTheLogOfAServerThatIsSlowToPromise() {
    List<String> edits = loseMajority();
    reconnect(ns1, jn3);
    runMillis(3000);
    jn3.stallDiskUntil(world.getTimeNanos() + World.SECOND);
    assertThat(forceClaim(ns1, "jn3")).isTrue();
    runMillis(900);
    assertThat(ns1.isActive()).isFalse();
    runUntil(ns1::isActive);
    assertThat(ns1.appliedEdits).isEqualTo(edits);
  }

  @Test
  void refusesWhileAServerThatIsNotExcludedHasNotConnected() {
    loseMajority();
    assertThat(forceClaim(ns1)).isFalse();
    runMillis(3000);
    assertThat(jn1.getStatus().promisedEpoch()).isZero();
  }

  @Test
  void refusesToContinueFromAStateThatIsInNoCheckpoint() {
    commitEdits(ns1, 10);
    cluster.getJournalNodes().forEach(this::rebootWithEmptyDisk);
    runMillis(10_000);
    ns1.node.callClient(client -> client.forceClaim(Set.of(), 5));
    runMillis(3000);
    assertThat(ns1.isActive()).isFalse();
  }

  static IntStream getOperationCounts() {
    return IntStream.rangeClosed(1, 25);
  }

  @ParameterizedTest
  @MethodSource("getOperationCounts")
  void returningJournalServerKeepsACopyDespiteAPowerLoss(int operationCount) {
    forceClaimWithoutTheLog();
    commitEdits(ns1, 5);
    jn3.getDisk().scheduleCrash(operationCount, jn3::cutPower);
    reconnect(ns1, jn3);
    runUntil(() -> jn3.getProcess() == null);
    assertThat(jn3.hasDamagedSegment()).isFalse();
    jn3.start();
    waitUntilJn3HasCaughtUp();
    assertThat(jn3.getDisk().listFiles())
        .anyMatch(name -> name.startsWith(RollbackCopies.NAME_PREFIX));
  }

  static IntStream getNewEditCounts() {
    return IntStream.of(0, 30, 40);
  }

  @ParameterizedTest
  @MethodSource("getNewEditCounts")
  void returningStandbyAppliesNothingToItsRolledBackState(int editCount) {
    forceClaimWithoutTheLog();
    List<String> lostEdits = List.copyOf(ns2.appliedEdits);
    commitEdits(ns1, editCount);
    reconnect(ns2, jn1, jn2, jn3);
    runUntil(() -> ns2.rollback != null);
    assertThat(ns2.rollback).isEqualTo(new LogPosition(ns1.activeEpoch, 1));
    assertThat(ns2.appliedEdits).hasSize(30).isEqualTo(lostEdits);
  }

  @Test
  void returningStandbyNoticesThatItsEpochWasLostBelowTheEndOfTheAdoptedLog() {
    commitEdits(ns1, 3);
    disconnect(ns1, jn1, jn2);
    disconnect(ns2, jn3);
    IntStream.range(0, 10).forEach(index -> ns1.appendEdit("uncommitted " + index));
    runMillis(100);
    ns1.node.kill();
    runUntil(ns2::isActive);
    commitEdits(ns2, 2);
    disconnect(ns2, jn1, jn2);
    invariants.durability().permitLossAfter(jn3.getStatus().getLogEnd());
    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    reconnect(ns1, jn1, jn2);
    ns1.node.start();
    ns1.setEligible(true);
    runMillis(3000);
    assertThat(forceClaim(ns1)).isTrue();
    runUntil(ns1::isActive);
    reconnect(ns2, jn1, jn2, jn3);
    runUntil(() -> ns2.rollback != null);
    assertThat(ns1.appliedEdits).hasSize(13);
    assertThat(ns2.appliedEdits).hasSize(5);
  }

  @Test
  void returningStandbyCannotPurgeTheNewLog() {
    forceClaimWithoutTheLog();
    ns2.node.callClient(client -> client.purge(30));
    commitEdits(ns1, 40);
    reconnect(ns2, jn1, jn2);
    runUntil(() -> ns2.rollback != null);
    assertThat(getEventCount(JournalEvent.SEGMENTS_PURGED)).isZero();
  }

  @Test
  void standbyIgnoresTheLostEditsOfAReturningJournalServer() {
    forceClaimWithoutTheLog();
    List<String> edits = commitEdits(ns1, 3);
    ns2.node.kill();
    reconnect(ns2, jn1, jn2);
    ns2.node.start();
    runUntil(() -> ns2.appliedEdits.equals(edits));
    reconnect(ns2, jn3);
    runMillis(5000);
    assertThat(ns2.appliedEdits).isEqualTo(edits);
    assertThat(ns2.node.getStatus().commitTxid()).isEqualTo(4);
  }

  @Test
  void successorStaysInTheNewIncarnationIfTheForcedServerDiesBeforeItCommits() {
    commitEdits(ns1, 10);
    cluster.getJournalNodes().forEach(Node::cutPower);
    List.of(jn1, jn2).forEach(Node::start);
    runMillis(10_000);
    ns1.node.callClient(client -> client.reportUsedIncarnation(100_000_000));
    interceptMessage(jn1, Message.Confirmed.class::isInstance, _ -> ns1.node.kill());
    assertThat(forceClaim(ns1, "jn3")).isTrue();
    runUntil(() -> ns1.node.getProcess() == null);
    jn3.start();
    runUntil(ns2::isActive);
    assertThat(Epochs.getIncarnation(ns2.activeEpoch))
        .isGreaterThanOrEqualTo(100_000_000 + Epochs.MIN_STRIDE);
  }

  @Test
  void activeEndsItsIncarnationWithoutLosingAnEdit() {
    commitEdits(ns1, 10);
    ns1.node.callClient(client -> client.endIncarnation(1));
    runUntil(() -> Epochs.getIncarnation(ns1.activeEpoch) > 0);
    long epoch = ns1.activeEpoch;
    commitEdits(ns1, 10);
    runMillis(3000);
    assertThat(ns1.activeEpoch).isEqualTo(epoch);
    assertThat(ns2.appliedEdits).hasSize(20).isEqualTo(ns1.appliedEdits);
  }
}
