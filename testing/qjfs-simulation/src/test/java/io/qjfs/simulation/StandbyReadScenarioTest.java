package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.PeerReport;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads on the standby ns2. */
class StandbyReadScenarioTest extends ScenarioTestBase {
  StandbyReadScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  @BeforeEach
  void applyFirstEdits() {
    ns2.reportsAppliedEdits = true;
    commitEdits(ns1, 3);
    runMillis(100);
  }

  /** Returns within 100 microseconds of the commit. */
  private void commitEdit(String edit) {
    ns1.appendEdit(edit);
    while (!ns1.appliedEdits.contains(edit)) {
      environment.runFor(100 * MICROSECOND);
    }
  }

  @Test
  void showsACommitThatIsNotYetAnnounced() {
    commitEdit("latest");
    var read = ns2.readOnStandby();
    runUntil(read::isDone);
    assertThat(read.resultNow()).contains(ns1.appliedEdits);
  }

  @Test
  void writerAnnouncesCommitsAtOnceWhileAStandbyServesReads() {
    var _ = ns2.readOnStandby();
    publishReports();
    for (int index = 0; index < 10; index++) {
      commitEdit("edit " + index);
      var read = ns2.readOnStandby();
      runMillis(1);
      assertThat(read.resultNow()).contains(ns1.appliedEdits);
    }
  }

  private void publishReports() {
    for (ScriptedServer server : List.of(ns2, ns1, ns1)) {
      server.node.callClient(client -> client.publishReport(false, List.of()));
      runMillis(10);
    }
  }

  /** A peer of version 4 neither offers nor answers a version, and cannot decode the flag. */
  @ParameterizedTest
  @ValueSource(strings = {"ns1", "ns2", "jn1", "jn1 jn2 jn3"})
  void servesReadsBesideServersOfProtocolVersion4(String oldIds) {
    List<String> flagReceiverIds = new ArrayList<>();
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            String receiverId = connection.getReceiver().getId();
            if (message instanceof Message.Version
                && (oldIds.contains(receiverId)
                    || oldIds.contains(connection.getSender().getId()))) {
              connection.setNextCopyCount(0);
            } else if (hasReadFlag(message)) {
              flagReceiverIds.add(receiverId);
            }
          }
        });
    for (JournalNode server : cluster.getJournalNodes()) {
      server.kill();
      server.start();
      runMillis(1000);
    }

    var _ = ns2.readOnStandby();
    publishReports();
    commitEdit("latest");
    var read = ns2.readOnStandby();
    runUntil(read::isDone);

    assertThat(read.resultNow()).contains(ns1.appliedEdits);
    assertThat(flagReceiverIds).noneMatch(oldIds::contains);
    assertThat(flagReceiverIds.contains("ns1")).isEqualTo(oldIds.equals("jn1"));
  }

  private static boolean hasReadFlag(Message message) {
    return (message instanceof Message.Publish publish && publish.report().servesReads())
        || (message instanceof Message.Published published
            && published.reports().stream().anyMatch(PeerReport::servesReads));
  }

  @Test
  void refusesUntilAForcedClaimAndThenShowsItsEdits() {
    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    runMillis(3000);
    checkStandbyReadIsRefused();

    assertThat(forceClaim(ns1)).isTrue();
    runUntil(ns1::isActive);
    runMillis(1000);
    commitEdit("after the forced claim");
    var read = ns2.readOnStandby();
    runUntil(read::isDone);
    assertThat(read.resultNow()).contains(ns1.appliedEdits);
  }

  @Test
  void refusesAfterTheJournalIsRestoredWithoutIt() {
    cluster.clearObservers();
    ns1.node.kill();
    cluster.getJournalNodes().forEach(server -> server.reformatDisk(2));
    cluster.getJournalNodes().forEach(Node::start);
    ns1.checkpointTxid = 2;
    ns1.node.setCheckpointJournalId(JournalId.createUnassigned(2, 1));
    ns1.node.start();
    ns1.setEligible(true);
    runUntil(ns1::isActive);
    commitEdit("after the restore");
    runMillis(1000);

    checkStandbyReadIsRefused();
  }

  @Test
  void usesTheBestLogOfTheMajority() {
    disconnect(ns1, jn3);
    disconnect(ns2, jn1);
    commitEdit("on jn1 and jn2");
    var read = ns2.readOnStandby();
    runUntil(read::isDone);
    assertThat(read.resultNow()).contains(ns1.appliedEdits);
  }

  @Test
  void isolatedStandbyRefusesAtOnceUntilItIsBack() {
    disconnect(ns1, jn3);
    disconnect(ns2, jn1, jn2);
    commitEdit("on jn1 and jn2");
    checkStandbyReadIsRefused();
    var second = ns2.readOnStandby();
    runMillis(1);
    assertThat(second.resultNow()).isEmpty();

    reconnect(ns2, jn1, jn2);
    runMillis(1000);
    var third = ns2.readOnStandby();
    runMillis(2);
    assertThat(third.resultNow()).contains(ns1.appliedEdits);
  }

  @Test
  void recoveringServerCompletesNoMajority() {
    disconnect(ns1, jn3);
    disconnect(ns2, jn1, jn2);
    commitEdit("on jn1 and jn2");
    disconnect(ns1, jn2);
    rebootWithEmptyDisk(jn2);
    reconnect(ns2, jn2);
    runMillis(3000);
    checkStandbyReadIsRefused();
  }

  @Test
  void replacedDiskCompletesNoMajority() {
    disconnect(ns2, jn1, jn3);
    jn3.switchMachine();
    jn3.start();
    runUntil(jn3::isVoter);
    disconnect(ns1, jn2);
    commitEdit("on jn1 and the new jn3");
    disconnect(ns1, jn3);
    jn3.switchMachine();
    jn3.start();
    reconnect(ns2, jn3);
    runMillis(3000);
    checkStandbyReadIsRefused();
  }

  @Test
  void standbyThatDoesNotApplyItsEditsRefuses() {
    ns2.reportsAppliedEdits = false;
    commitEdits(ns1, 1);
    runMillis(100);
    checkStandbyReadIsRefused();
  }

  @Test
  void needsNoActiveIfTheLogEndIsCommitted() {
    ns2.setEligible(false);
    ns1.node.kill();
    runMillis(5000);
    var read = ns2.readOnStandby();
    runMillis(2);
    assertThat(read.resultNow()).contains(ns1.appliedEdits);
  }

  @Test
  void waitsForTheNextEpochIfTheLogEndIsUncommitted() {
    ns2.setEligible(false);
    interceptMessage(jn1, Message.Synced.class::isInstance, _ -> ns1.node.cutPower());
    ns1.appendEdit("uncommitted");
    runMillis(10);
    var read = ns2.readOnStandby();
    runMillis(1000);
    assertThat(read).isNotDone();

    ns1.node.start();
    ns1.setEligible(true);
    runUntil(read::isDone);
    assertThat(read.resultNow().orElseThrow()).endsWith("uncommitted");
  }
}
