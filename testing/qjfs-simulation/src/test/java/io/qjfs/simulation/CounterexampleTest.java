package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.environment.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Schedules with which the bounded model refuted variants of the protocol. Timeouts are long, so
 * that deposed writers and stalled candidates stay in their roles.
 */
class CounterexampleTest extends ScenarioTestBase {
  CounterexampleTest() {
    super(Duration.ofMinutes(5));
  }

  private static boolean isEpochStart(Message message) {
    return message instanceof Message.Append append && !append.batch().getPayload().hasRemaining();
  }

  private void storeEditOnJn1Only() {
    disconnect(ns1, jn2, jn3);
    for (JournalNode server : List.of(jn2, jn3)) {
      interceptMessage(server, Message.Append.class::isInstance, link -> link.setNextCopyCount(0));
    }
    ns1.appendEdit("unacknowledged");
    runMillis(10);
  }

  @Test
  void claimFailsIfAMemberForgetsItsPromiseBeforeTheLastOne() {
    disconnect(ns1, jn2, jn3);
    disconnect(ns2, jn1);
    interceptMessage(jn3, Message.NewEpoch.class::isInstance, _ -> disconnect(ns2, jn3));
    runMillis(600);
    assertThat(jn2.getStatus().promisedEpoch()).isEqualTo(2);

    disconnect(ns2, jn2);
    rebootWithEmptyDisk(jn2);
    reconnect(ns1, jn2, jn3);
    runUntil(jn2::isVoter);
    disconnect(ns1, jn3);
    runMillis(600);
    reconnect(ns2, jn3);
    runMillis(600);
    assertThat(jn3.getStatus().promisedEpoch()).isEqualTo(2);

    commitEdits(ns1, 1);
    assertThat(ns2.node.getStatus().role()).isEqualTo(JournalStatus.Role.CANDIDATE);
  }

  /** Without a new admission, no other server's promise shows that the disk was replaced. */
  @Test
  void claimAdoptsNoLogUntilEveryMemberHasConfirmed() {
    disconnect(ns1, jn2, jn3);
    disconnect(ns2, jn1);
    interceptMessage(jn3, Message.NewEpoch.class::isInstance, _ -> disconnect(ns2, jn3));
    runMillis(600);
    assertThat(jn2.getStatus().promisedEpoch()).isEqualTo(2);

    disconnect(ns2, jn2);
    rebootWithEmptyDisk(jn2);
    reconnect(ns2, jn3);
    runMillis(600);

    assertThat(jn3.getStatus().promisedEpoch()).isEqualTo(2);
    assertThat(ns2.node.getStatus().role()).isEqualTo(JournalStatus.Role.CANDIDATE);
  }

  @Test
  void deposedWriterCannotAdmitAServerThatForgotItsPromise() {
    disconnect(ns1, jn2, jn3);
    disconnect(ns2, jn1);
    runUntil(ns2::isActive);
    disconnect(ns2, jn2);
    rebootWithEmptyDisk(jn2);
    reconnect(ns1, jn2);
    runMillis(1000);

    ns1.appendEdit("fenced");
    ns1.requestConfirmation(1);
    runMillis(1000);
    assertThat(jn2.getStatus().leaseHolderId()).isEqualTo("ns1");
    assertThat(jn2.isVoter()).isFalse();
    assertThat(ns1.appliedEdits).isEmpty();
    assertThat(ns1.confirmedSequence).isZero();
  }

  @Test
  void recoveredEditOnAMajorityIsNotCommittedWithoutTheEpochStartRecord() {
    storeEditOnJn1Only();
    disconnect(ns2, jn1);
    interceptMessage(jn2, CounterexampleTest::isEpochStart, link -> link.setNextCopyCount(0));
    ns1.node.kill();
    runUntil(() -> jn3.getStatus().lastLogEpoch() == 2);
    ns2.node.kill();

    // Epoch 3 copies the edit to jn2, but its epoch-start record reaches only jn1.
    interceptMessage(jn2, CounterexampleTest::isEpochStart, link -> link.setNextCopyCount(0));
    reconnect(ns1, jn2);
    ns1.node.start();
    ns1.setEligible(true);
    runMillis(2000);
    assertThat(jn2.getStatus().syncedTxid()).isEqualTo(2);
    ns1.node.kill();

    // The log of jn3 outranks that of jn2, so epoch 4 discards the edit.
    ns2.node.start();
    ns2.setEligible(true);
    runUntil(ns2::isActive);
    assertThat(ns2.appliedEdits).isEmpty();
    assertThat(ns1.appliedEdits).isEmpty();
  }

  @Test
  void logWithTheHigherEpochOutranksALongerOne() {
    storeEditOnJn1Only();
    IntStream.range(0, 5).forEach(index -> ns1.appendEdit("unacknowledged " + index));
    runMillis(10);
    disconnect(ns2, jn1);
    ns1.node.kill();
    runUntil(ns2::isActive);
    List<String> edits = commitEdits(ns2, 1);
    ns2.node.kill();

    reconnect(ns1, jn2);
    ns1.node.start();
    ns1.setEligible(true);
    runUntil(ns1::isActive);
    assertThat(ns1.appliedEdits).isEqualTo(edits);
  }

  @Test
  void markRejectsAnOldDiskWithTheSamePromiseAndLength() {
    storeEditOnJn1Only();
    AtomicReference<SimulatedDisk> oldDisk = new AtomicReference<>();
    interceptMessage(
        jn1,
        Message.Promise.class::isInstance,
        link -> {
          oldDisk.set(jn1.getDisk().copyDurable());
          link.setNextCopyCount(0);
        });
    ns1.node.kill();
    runUntil(() -> jn1.getStatus().lastLogEpoch() == 2);

    jn1.replaceDisk(oldDisk.get());
    jn1.start();
    runUntil(jn1::isVoter);
    assertThat(getEventCount(JournalEvent.STARTED_BEHIND_MARK)).isEqualTo(1);
  }

  @Test
  void recoveringServerDoesNotVoteAfterAProcessRestart() {
    disconnect(ns1, jn3);
    jn2.cutPower();
    jn2.start();
    ns1.appendEdit("stored while recovering");
    runMillis(1000);
    assertThat(jn2.getStatus().syncedTxid()).isEqualTo(2);

    jn2.kill();
    jn2.start();
    runMillis(1000);
    assertThat(jn2.isVoter()).isFalse();
  }

  @Test
  void admissionWaitsForTheLastAssignedTxid() {
    for (JournalNode server : List.of(jn1, jn3)) {
      interceptMessage(server, Message.Append.class::isInstance, link -> link.setNextCopyCount(0));
    }
    ns1.appendEdit("acknowledged by jn2 only");
    runMillis(10);

    rebootWithEmptyDisk(jn2);
    interceptMessage(
        jn2,
        message -> message instanceof Message.Append && !isEpochStart(message),
        link -> link.setNextCopyCount(0));
    runMillis(1000);
    assertThat(jn2.getStatus().syncedTxid()).isEqualTo(ns1.node.getStatus().commitTxid());
    assertThat(jn2.isVoter()).isFalse();
  }

  @Test
  void roundSentBeforeARequestDoesNotConfirmIt() {
    // A takeover would close the connections on which the answers arrive.
    ns2.setEligible(false);
    ns1.requestConfirmation(1);
    interceptMessage(
        jn1,
        Message.Confirm.class::isInstance,
        _ -> {
          for (JournalNode server : cluster.getJournalNodes()) {
            cluster.getNetwork().blockRoute(server.getId(), "ns1", Long.MAX_VALUE);
          }
        });
    runMillis(5);
    disconnect(ns1, jn1, jn2, jn3);
    ns1.requestConfirmation(2);
    runMillis(5);
    for (JournalNode server : cluster.getJournalNodes()) {
      cluster.getNetwork().unblockRoute(server.getId(), "ns1");
    }
    runMillis(1000);
    assertThat(ns1.confirmedSequence).isEqualTo(1);
  }
}
