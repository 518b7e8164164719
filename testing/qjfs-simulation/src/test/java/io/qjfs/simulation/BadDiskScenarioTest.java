package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.environment.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Read errors and hung syncs on a journal server. */
class BadDiskScenarioTest extends ScenarioTestBase {
  BadDiskScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  @ParameterizedTest
  @ValueSource(strings = {"state-0", "state-1", "segment-"})
  void serverRecoversFromAnUnreadableFile(String prefix) {
    commitEdits(ns1, 30);
    SimulatedDisk disk = jn1.getDisk().copyDurable();
    disk.setUnreadable(
        disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList().getLast(), true);
    jn1.replaceDisk(disk);
    jn1.start();
    runUntil(jn1::isVoter);
    assertThat(getEventCount(JournalEvent.DISK_FAILED)).isPositive();
    jn2.kill();
    commitEdits(ns1, 1);
  }

  @Test
  void logSurvivesAnOutageOfTheWholeDisk() {
    commitEdits(ns1, 30);
    runMillis(100);
    long syncedTxid = jn1.getStatus().syncedTxid();
    cluster.getNodes().forEach(Node::kill);
    SimulatedDisk disk = jn1.getDisk();
    disk.listFiles().forEach(name -> disk.setUnreadable(name, true));
    jn1.start();
    runMillis(30_000);
    assertThat(jn1.getStatus()).isNull();
    disk.listFiles().forEach(name -> disk.setUnreadable(name, false));
    runUntil(jn1::isVoter);
    assertThat(jn1.getStatus().syncedTxid()).isEqualTo(syncedTxid);
  }

  @Test
  void syncLatencyIncludesAHungSync() {
    jn1.stallDiskUntil(environment.getTimeNanos() + 60 * SECOND);
    commitEdits(ns1, 1);
    runMillis(10_000);
    assertThat(jn1.getStatus().syncLatencyMicros()).isGreaterThan(9_000_000);
    assertThat(jn2.getStatus().syncLatencyMicros()).isLessThan(50_000);
  }
}
