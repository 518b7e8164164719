package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.journal.storage.RollbackCopies;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.environment.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced claims after jn1 and jn2 have lost their disks, while jn3 holds the only log. */
class ForcedClaimScenarioTest extends ScenarioTestBase {
  ForcedClaimScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  /** Returns the edits, which ns1 no longer has. The isolated ns2 has applied them. */
  private List<String> loseMajority(int editCount) {
    List<String> edits = commitEdits(ns1, editCount);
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
    loseMajority(30);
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
    List<String> edits = loseMajority(30);
    reconnect(ns1, jn3);
    runMillis(3000);
    jn3.stallDiskUntil(environment.getTimeNanos() + SECOND);
    assertThat(forceClaim(ns1, "jn3")).isTrue();
    runMillis(900);
    assertThat(ns1.isActive()).isFalse();
    runUntil(ns1::isActive);
    assertThat(ns1.appliedEdits).isEqualTo(edits);
  }

  /** Forces a claim, and kills jn1 when it first sends or receives a {@code messageType}. */
  private List<String> interruptForcedClaim(Class<?> messageType) {
    List<String> edits = loseMajority(300);
    reconnect(ns1, jn3);
    runMillis(3000);
    interceptMessage(jn1, messageType::isInstance, _ -> environment.schedule(0, jn1::kill));
    assertThat(forceClaim(ns1)).isTrue();
    runUntil(() -> jn1.getProcess() == null);
    runMillis(100);
    return edits;
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Message.Promise.class,
        Message.OpenStream.class,
        Message.StoreAdmissions.class,
        Message.Admit.class
      })
  void forcedClaimSurvivesTheRestartOfAMember(Class<?> messageType) {
    List<String> edits = interruptForcedClaim(messageType);
    jn1.start();
    runMillis(2000);

    assertThat(ns1.isActive()).isTrue();
    assertThat(ns1.appliedEdits).isEqualTo(edits);
  }

  @Test
  void interruptedForcedClaimIsNotRepeatedWithoutTheBestLog() {
    // Otherwise ns1 would hold the edits of that log itself.
    dropMessages(Message.Edits.class::isInstance);
    interruptForcedClaim(Message.Promise.class);
    rebootWithEmptyDisk(jn3);
    jn1.start();
    runMillis(30_000);

    assertThat(jn3.getStatus().promisedEpoch()).isZero();
  }

  @Test
  void interruptedForcedClaimDoesNotApplyToALaterFailure() {
    interruptForcedClaim(Message.Promise.class);
    disconnect(ns1, jn1, jn2, jn3);
    jn1.start();
    reconnect(ns2, jn1, jn2, jn3);
    runMillis(3000);
    assertThat(forceClaim(ns2)).isTrue();
    runUntil(ns2::isActive);
    commitEdits(ns2, 3);
    ns2.node.kill();

    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    reconnect(ns1, jn1, jn2, jn3);
    runMillis(30_000);

    assertThat(ns1.isActive()).isFalse();
  }

  @Test
  void refusesWhileAServerThatIsNotExcludedHasNotConnected() {
    loseMajority(30);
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
    assertThat(ns2.rollback.history().getPositionAt(1))
        .isEqualTo(new LogPosition(ns1.activeEpoch, 1));
    assertThat(ns2.appliedEdits).hasSize(30).isEqualTo(lostEdits);
  }

  /** With 9 lost edits, the standby stands exactly at the end of the adopted log. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void returningStandbyNoticesThatTheAdoptedLogReplacesItsEpoch(int lostEditCount) {
    commitEdits(ns1, 3);
    disconnect(ns1, jn1, jn2);
    disconnect(ns2, jn3);
    IntStream.range(0, 10).forEach(index -> ns1.appendEdit("uncommitted " + index));
    runMillis(100);
    ns1.node.kill();
    runUntil(ns2::isActive);
    commitEdits(ns2, lostEditCount);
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
    assertThat(ns2.appliedEdits).hasSize(3 + lostEditCount);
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

  static IntStream getPurgeDelaysMicros() {
    return IntStream.range(0, 20).map(index -> 50 * index);
  }

  @ParameterizedTest
  @MethodSource("getPurgeDelaysMicros")
  void purgeDuringARollbackDeletesNoSegmentOfTheNewLog(int delayMicros) {
    commitEdits(ns1, 200);
    forceClaimWithoutTheLog();
    commitEdits(ns1, 240);
    ns1.node.callClient(client -> client.purge(180));
    reconnect(ns2, jn3);
    runMillis(3000);
    Runnable purge = () -> ns2.node.callClient(client -> client.purge(230));
    interceptMessage(
        jn3,
        Message.OpenStream.class::isInstance,
        _ -> environment.schedule(delayMicros * MICROSECOND, purge));
    reconnect(ns1, jn3);
    waitUntilJn3HasCaughtUp();
    assertJn3StoresOnlyTheNewLog();
  }

  @Test
  void purgedSegmentsWhoseDeletionFailedDoNotJoinTheNewLog() throws IOException {
    forceClaimWithoutTheLog();
    commitEdits(ns1, 3);
    SimulatedDisk disk = jn3.getDisk();
    List<String> names =
        disk.listFiles().stream().filter(name -> name.startsWith("segment")).toList();
    for (String name : names) {
      disk.linkFile(name, "link-" + name);
    }
    reconnect(ns2, jn3);
    ns2.node.callClient(client -> client.purge(30));
    runUntil(() -> jn3.getStatus().purgedTxid() > 0);
    runMillis(100);
    for (String name : names) {
      disk.renameFile("link-" + name, name);
    }
    reconnect(ns1, jn3);
    waitUntilJn3HasCaughtUp();
    assertJn3StoresOnlyTheNewLog();
  }

  /** After a restart, jn3 does not know that the edits of its last segment were committed. */
  @ParameterizedTest
  @CsvSource({"30, false", "1, true", "0, true"})
  void returningServerDropsAPurgePointThatALostCheckpointPermitted(
      int lostEditCount, boolean restarts) {
    commitEdits(ns1, 30);
    runMillis(100);
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    LogPosition survivingEnd = jn1.getStatus().getLogEnd();
    ns1.node.callClient(client -> client.purge(20));
    loseMajority(lostEditCount);
    assertThat(jn3.getStatus().purgedTxid()).isPositive();
    if (restarts) {
      jn3.kill();
      jn3.start();
    }
    jn1.replaceDisk(oldDisk);
    jn1.start();
    runMillis(3000);
    invariants.durability().permitLossAfter(survivingEnd);
    assertThat(forceClaim(ns1, "jn3")).isTrue();
    runUntil(ns1::isActive);

    reconnect(ns1, jn3);
    waitUntilJn3HasCaughtUp();
    for (JournalNode server : List.of(jn2, jn1)) {
      rebootWithEmptyDisk(server);
      runUntil(server::isVoter);
    }
    List<String> edits = List.copyOf(ns1.appliedEdits);
    ns1.node.kill();
    ns1.node.start();
    runMillis(3000);

    assertThat(ns1.appliedEdits).hasSize(30).isEqualTo(edits);
    assertJn3StoresOnlyTheNewLog();
  }

  private void assertJn3StoresOnlyTheNewLog() {
    assertThat(readBatchEnds(jn3)).isEqualTo(readBatchEnds(jn1)).isNotEmpty();
  }

  private static List<LogPosition> readBatchEnds(JournalNode server) {
    List<LogPosition> batchEnds = new ArrayList<>();
    try {
      SegmentInspector.inspect(
          server.getDisk(),
          batch -> batchEnds.add(new LogPosition(batch.getEpoch(), batch.getLastTxid())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return batchEnds;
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
