package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.storage.RollbackCopies;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced claim on jn1, jn2 and ns1 that is unaware of the incarnation of jn3 and ns2. */
class ForgottenIncarnationScenarioTest extends ScenarioTestBase {
  private static final long HIGH_INCARNATION = 100_000_000;

  ForgottenIncarnationScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  /** Returns the edits that were acknowledged after the forced claim. */
  private List<String> forgetIncarnation(boolean isForgottenHigher) {
    startIncarnation(isForgottenHigher);
    return forceClaimOnEmptyDisks(isForgottenHigher);
  }

  private void startIncarnation(boolean isForgottenHigher) {
    commitEdits(ns1, 3);
    ns1.node.callClient(
        client -> {
          client.reportUsedIncarnation(isForgottenHigher ? HIGH_INCARNATION : 0);
          client.endIncarnation(1);
        });
    runUntil(() -> Epochs.getIncarnation(ns1.activeEpoch) > 0);
    commitEdits(ns1, 10);
    runMillis(100);
  }

  private List<String> forceClaimOnEmptyDisks(boolean isForgottenHigher) {
    disconnect(ns2, jn1, jn2, jn3);
    disconnect(ns1, jn3);
    ns1.node.kill();
    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    cluster.forgetIncarnations();
    ns1.node.setCheckpointJournalId(ns2.node.getJournalId());
    restartNs1();
    runMillis(3000);
    ns1.node.callClient(
        client -> client.reportUsedIncarnation(isForgottenHigher ? 0 : HIGH_INCARNATION));
    assertThat(forceClaim(ns1, "jn3")).isTrue();
    runUntil(ns1::isActive);
    return commitEdits(ns1, 5);
  }

  private void restartNs1() {
    ns1.node.kill();
    ns1.node.start();
    ns1.setEligible(true);
  }

  private void checkJn3Rejoins(List<String> expectedEdits) {
    runUntil(
        () -> ns1.isActive() && jn3.isVoter() && jn3.getStatus().lastLogEpoch() == ns1.activeEpoch);
    assertThat(jn3.getDisk().listFiles())
        .anyMatch(name -> name.startsWith(RollbackCopies.NAME_PREFIX));

    jn1.kill();
    restartNs1();
    runUntil(ns1::isActive);
    assertThat(ns1.appliedEdits).isEqualTo(expectedEdits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void activeRollsBackTheReturningLog(boolean isForgottenHigher) {
    List<String> edits = forgetIncarnation(isForgottenHigher);
    reconnect(ns1, jn3);
    checkJn3Rejoins(edits);
  }

  @Test
  void returningLogLosesAClaimOnAllServers() {
    List<String> edits = forgetIncarnation(true);
    cluster.getJournalNodes().forEach(Node::cutPower);
    restartNs1();
    reconnect(ns1, jn3);
    cluster.getJournalNodes().forEach(Node::start);
    checkJn3Rejoins(edits);
  }

  static IntStream getOperationCounts() {
    return IntStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("getOperationCounts")
  void returningLogLosesDespiteAPowerLossInItsRollback(int operationCount) {
    List<String> edits = forgetIncarnation(true);
    jn3.getDisk().scheduleCrash(operationCount, jn3::cutPower);
    // The next epoch-start record would outrank the returning log in any lineage.
    for (JournalNode server : List.of(jn1, jn2)) {
      interceptMessage(server, Message.Append.class::isInstance, link -> link.setNextCopyCount(0));
    }
    reconnect(ns1, jn3);
    runUntil(() -> jn3.getProcess() == null);
    ns1.node.kill();
    cluster.getJournalNodes().forEach(Node::cutPower);
    cluster.getJournalNodes().forEach(Node::start);
    restartNs1();
    checkJn3Rejoins(edits);
  }

  @Test
  void returningPromiseDoesNotPullTheActiveIntoItsIncarnation() {
    interceptMessage(
        jn3,
        Message.Promise.class::isInstance,
        _ -> {
          disconnect(ns1, jn3);
          environment.schedule(0, jn3::kill);
        });
    List<String> edits = forgetIncarnation(true);
    jn3.start();
    runMillis(100);
    long forgottenIncarnation = Epochs.getIncarnation(jn3.getStatus().promisedEpoch());
    assertThat(forgottenIncarnation).isGreaterThan(HIGH_INCARNATION);
    assertThat(jn3.getStatus().lastLogEpoch()).isEqualTo(1);

    reconnect(ns1, jn3);
    checkJn3Rejoins(edits);
    assertThat(Epochs.getIncarnation(ns1.activeEpoch)).isGreaterThan(forgottenIncarnation);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votersOfTwoLineagesAreNoQuorum(boolean isForgottenHigher) {
    List<String> edits = forgetIncarnation(isForgottenHigher);
    jn1.kill();
    restartNs1();
    reconnect(ns1, jn3);
    runMillis(5000);
    assertThat(ns1.isActive()).isFalse();
    assertThat(ns1.node.getStatus().claimObstacle()).contains("unaware of each other");
    assertThat(forceClaim(ns1, "jn1")).isFalse();

    jn1.start();
    checkJn3Rejoins(edits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returningStandbyIsToldThatItsStateIsLost(boolean isForgottenHigher) {
    forgetIncarnation(isForgottenHigher);
    reconnect(ns2, jn1, jn2, jn3);
    runUntil(() -> ns2.rollback != null);
    assertThat(ns2.appliedEdits).hasSize(13);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returningStandbyServesNoReadFromItsLostState(boolean isForgottenHigher) {
    ns2.reportsAppliedEdits = true;
    forgetIncarnation(isForgottenHigher);
    // Without the answers that report the rollback, the standby goes on tailing.
    dropMessages(Message.RolledBack.class::isInstance);
    reconnect(ns2, jn1, jn2, jn3);
    runMillis(3000);

    assertThat(ns2.rollback).isNull();
    checkStandbyReadIsRefused();
  }

  @Test
  void returningStandbyIsToldAfterARebootOfAllServers() {
    forgetIncarnation(true);
    ns1.node.kill();
    cluster.getJournalNodes().forEach(Node::cutPower);
    cluster.getJournalNodes().forEach(Node::start);
    reconnect(ns2, jn1, jn2, jn3);
    runUntil(() -> ns2.rollback != null);
    assertThat(ns2.isActive()).isFalse();
  }

  @Test
  void returningStandbyIsToldEvenIfItsTxidIsPurged() {
    forgetIncarnation(true);
    commitEdits(ns1, 50);
    ns1.node.callClient(client -> client.purge(50));
    runUntil(() -> Math.min(jn1.getStatus().purgedTxid(), jn2.getStatus().purgedTxid()) > 20);
    reconnect(ns2, jn1, jn2);
    runUntil(() -> ns2.rollback != null);
    assertThat(ns2.purgedTxid).isZero();
  }

  @Test
  void pausedActiveOfTheForgottenIncarnationReplacesNoLog() {
    startIncarnation(true);
    ns1.node.callClient(client -> client.handOver(null));
    runUntil(ns2::isActive);
    ns2.node.getProcess().pauseUntil(environment.getTimeNanos() + 10 * SECOND);
    List<String> edits = forceClaimOnEmptyDisks(true);
    reconnect(ns2, jn1, jn2);
    runUntil(() -> ns2.rollback != null);
    reconnect(ns1, jn3);
    checkJn3Rejoins(edits);
  }

  @Test
  void delayedStreamOfTheForgottenIncarnationReplacesNoLog() {
    startIncarnation(true);
    AtomicReference<Message> delayed = new AtomicReference<>();
    interceptMessage(
        jn1,
        message -> message instanceof Message.OpenStream && delayed.compareAndSet(null, message),
        _ -> {});
    ns1.node.callClient(client -> client.handOver(null));
    runUntil(ns2::isActive);
    forceClaimOnEmptyDisks(true);
    interceptMessage(jn1, Message.Tail.class::isInstance, link -> link.send(delayed.get()));
    reconnect(ns2, jn1, jn2);
    runUntil(() -> getEventCount(JournalEvent.PROTOCOL_VIOLATION) > 0);
    assertThat(jn1.getStatus().promisedEpoch()).isEqualTo(ns1.activeEpoch);
  }

  @Test
  void currentStandbyIgnoresTheReturningLog() {
    forgetIncarnation(true);
    ns2.node.kill();
    reconnect(ns2, jn1, jn2, jn3);
    ns2.node.start();
    runMillis(3000);
    commitEdits(ns1, 20);
    runMillis(1000);
    assertThat(ns2.rollback).isNull();
    assertThat(ns2.appliedEdits).isEqualTo(ns1.appliedEdits);
  }

  /** No running server has seen the forced claim. */
  @ExpectedFailure("an active of the abandoned incarnation")
  void majorityOfTheAbandonedIncarnationElectsNoActive() {
    startIncarnation(true);
    jn1.switchMachine();
    forceClaimOnEmptyDisks(true);
    cluster.clearObservers();
    List.of(ns1.node, jn2).forEach(Node::kill);

    jn1.switchMachine();
    jn1.start();
    reconnect(ns2, jn1, jn3);
    runMillis(10_000);

    assertThat(ns2.isActive()).as("an active of the abandoned incarnation").isFalse();
  }
}
