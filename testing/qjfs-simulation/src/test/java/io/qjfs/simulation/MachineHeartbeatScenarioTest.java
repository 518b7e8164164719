package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.simulation.cluster.NamespaceNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The timeouts of a lease whose holder sends machine heartbeats. */
class MachineHeartbeatScenarioTest extends ScenarioTestBase {
  MachineHeartbeatScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  @BeforeEach
  void startHeartbeats() {
    cluster.getNamespaceNodes().forEach(NamespaceNode::startMachineHeartbeats);
    runMillis(100);
  }

  private long getTimeAfter(long millis) {
    return environment.getTimeNanos() + millis * MILLISECOND;
  }

  private void pauseActiveProcess(long millis) {
    ns1.node.getProcess().pauseUntil(getTimeAfter(millis));
  }

  private void checkLeaseIsKept() {
    runMillis(3000);
    assertThat(getEventCount(JournalEvent.LEASE_EXPIRED)).isZero();
    assertThat(ns1.activeEpoch).isEqualTo(1);
  }

  @Test
  void lostMachineIsReplacedAfterTheMachineTimeout() {
    List<String> edits = commitEdits(ns1, 20);
    ns1.node.cutPower();
    runMillis(310);
    assertThat(ns2.isActive()).isFalse();
    runMillis(40);
    assertThat(ns2.isActive()).isTrue();
    assertThat(ns2.appliedEdits).isEqualTo(edits);
  }

  @Test
  void silenceThatASuccessorEndsIsNoNearMiss() {
    disconnect(ns1, jn1, jn2);
    runMillis(60);
    ns1.node.cutPower();
    runUntil(ns2::isActive);
    runMillis(100);
    assertThat(getEventCount(JournalEvent.LEASE_EXPIRED)).isEqualTo(2);
    assertThat(cluster.getCounters().getMaxMachineSilenceNanos()).isLessThan(40_000_000);
  }

  @Test
  void standbyWithoutMachineHeartbeatsIsAWitnessToo() {
    ns2.node.pauseWatchdogUntil(Long.MAX_VALUE);
    runMillis(1000);
    ns1.node.cutPower();
    runMillis(350);
    assertThat(ns2.isActive()).isTrue();
  }

  @Test
  void repeatedShortPausesOfTheMachineKeepTheLease() {
    for (int count = 0; count < 10; count++) {
      pauseActiveProcess(300);
      ns1.node.pauseWatchdogUntil(getTimeAfter(300));
      runMillis(377);
    }
    checkLeaseIsKept();
  }

  @Test
  void lossBurstKeepsTheLeaseWhileTcpWaitsToRetransmit() {
    disconnect(ns1, jn1, jn2, jn3);
    ns1.appendEdit("retransmitted");
    runMillis(130);
    reconnect(ns1, jn1, jn2, jn3);
    checkLeaseIsKept();
    assertThat(cluster.getCounters().getMaxLeaseSilenceNanos()).isGreaterThan(190_000_000);
  }

  @Test
  void outageOfTheWholeNetworkKeepsTheLease() {
    List.of(ns1, ns2).forEach(server -> disconnect(server, jn1, jn2, jn3));
    runMillis(550);
    List.of(ns1, ns2).forEach(server -> reconnect(server, jn1, jn2, jn3));
    checkLeaseIsKept();
  }

  @Test
  void pausedProcessOnARunningMachineHasTheExtendedTimeout() {
    pauseActiveProcess(900);
    checkLeaseIsKept();
    pauseActiveProcess(5000);
    runMillis(1020);
    assertThat(ns2.isActive()).isTrue();
  }

  @Test
  void holderWhoseMachineHeartbeatsHaveEndedHasTheLeaseTimeout() {
    ns1.node.pauseWatchdogUntil(Long.MAX_VALUE);
    runMillis(200);
    pauseActiveProcess(300);
    checkLeaseIsKept();
    ns1.node.cutPower();
    runMillis(420);
    assertThat(ns2.isActive()).isTrue();
  }
}
