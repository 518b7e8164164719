package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two machines, each with an intact disk and mark, take turns as jn3. */
class ReplacedMachineScenarioTest extends ScenarioTestBase {
  ReplacedMachineScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  private void switchMachine() {
    jn3.switchMachine();
    jn3.start();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void replacedVoterCompletesNoQuorum(int switchCount) {
    disconnect(ns2, jn1, jn2, jn3);
    for (int index = 0; index < switchCount; index++) {
      commitEdits(ns1, 3);
      switchMachine();
      runUntil(jn3::isVoter);
    }
    jn2.kill();
    List<String> edits = commitEdits(ns1, 3);
    List.of(ns1.node, jn1).forEach(Node::kill);
    switchMachine();
    jn2.start();
    reconnect(ns2, jn1, jn2, jn3);
    runMillis(10_000);
    assertThat(ns2.isActive()).isFalse();
    assertThat(ns2.node.getStatus().claimObstacle()).contains("all must be running");

    jn1.start();
    runUntil(() -> ns2.isActive() && jn3.isVoter());
    assertThat(ns2.appliedEdits).containsAll(edits);
  }

  @Test
  void claimOnAllServersAdmitsNoneBeforeAllHaveStoredThat() {
    ns2.setEligible(false);
    ns1.node.kill();
    jn1.cutPower();
    jn1.start();
    switchMachine();
    interceptMessage(jn2, Message.OpenStream.class::isInstance, _ -> disconnect(ns1, jn2));
    ns1.node.start();
    ns1.setEligible(true);
    runMillis(10_000);
    assertThat(jn3.getStatus().lastLogEpoch()).isEqualTo(2);
    assertThat(jn3.isVoter()).isFalse();

    reconnect(ns1, jn2);
    runUntil(() -> ns1.isActive() && jn3.isVoter());
  }
}
