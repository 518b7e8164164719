package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.environment.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
      world.runFor(100 * World.MICROSECOND);
    }
  }

  private void checkReadIsRefused() {
    var read = ns2.readOnStandby();
    runMillis(250);
    assertThat(read.resultNow()).isEmpty();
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
    for (ScriptedServer server : List.of(ns2, ns1, ns1)) {
      server.node.callClient(client -> client.publishReport(false, List.of()));
      runMillis(10);
    }
    for (int index = 0; index < 10; index++) {
      commitEdit("edit " + index);
      var read = ns2.readOnStandby();
      runMillis(1);
      assertThat(read.resultNow()).contains(ns1.appliedEdits);
    }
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
    checkReadIsRefused();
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
    checkReadIsRefused();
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
    checkReadIsRefused();
  }

  @Test
  void standbyThatDoesNotApplyItsEditsRefuses() {
    ns2.reportsAppliedEdits = false;
    commitEdits(ns1, 1);
    runMillis(100);
    checkReadIsRefused();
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
