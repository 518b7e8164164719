package io.qjfs.systemtests.faults;

import static io.qjfs.faulttests.faults.DiskDamage.CHECKPOINT_PREFIX;
import static io.qjfs.faulttests.faults.DiskDamage.SEGMENT_PREFIX;
import static io.qjfs.harness.ClusterNetwork.STORAGE;
import static io.qjfs.harness.DiskFaults.EIO;
import static io.qjfs.harness.DiskFaults.ENOSPC;
import static io.qjfs.harness.DiskFaults.NO_ERROR;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.faults.DiskDamage;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Damage and crashes from which the cluster recovers without an operator. */
@Order(1) // LongFailureTest runs concurrently with the first classes.
class SelfHealingTest extends SharedClusterFixture {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void journalServerWithAnEmptyDiskDoesNotVoteUntilItHasCaughtUp() throws Throwable {
    assertDamagedServerDoesNotVote(() -> cluster.wipeDisk("jn1"));
  }

  @Test
  void journalServerWithAnOldDiskDoesNotVoteUntilItHasCaughtUp() throws Throwable {
    cluster.saveDisk("jn1");
    cluster.startNode("jn1");
    cluster.waitUntilHealthy();
    assertDamagedServerDoesNotVote(() -> cluster.restoreDisk("jn1"));

    long rebootNanos = System.nanoTime();
    cluster.rebootNodes(List.of("jn1"));
    cluster.restoreDisk("jn1");
    startJournalServerAndAssertNoQuorum(rebootNanos);
  }

  @Test
  void journalServerRepairsATornTailAndAFlippedBit() throws IOException {
    waitUnderLoad("two segments", () -> readStatusField("jn1", "/journal/segmentCount") > 1);
    cluster.killNodes(List.of("jn1", active));
    DiskDamage.tearTail(getDataDirectory("jn1"), random);
    DiskDamage.flipBit(
        DiskDamage.listFiles(getDataDirectory("jn1"), SEGMENT_PREFIX).getFirst(), random);
    cluster.removeFaults();
    cluster.waitUntilHealthy();
    Polling.waitUntil(
        "the repair", TIMEOUT, () -> readStatusField("jn1", "/journal/damagedSegmentCount") == 0);

    cluster.getNetwork().partitionNode("jn2", cluster.getNamespaceIds());
    workload.waitForChanges(100);
  }

  @Test
  void standbyReturnsAfterItsEditsArePurgedAndThenWithAnOldDisk() throws IOException {
    cluster.saveDisk(standby);
    long missedTxid = readStatusField(active, "/namespace/appliedTxid") + 1;
    for (String id : cluster.getJournalIds()) {
      waitForPurge(id, missedTxid);
    }
    cluster.startNode(standby);
    cluster.waitUntilHealthy();

    cluster.restoreDisk(standby);
    assertStandbyTakesOverAlone();
  }

  @Test
  void standbyWithAnEmptyDiskTakesOver() {
    waitForPurge("jn1", 1);
    cluster.wipeDisk(standby);
    assertStandbyTakesOverAlone();
  }

  @Test
  void standbyReplacesCheckpointsWithFlippedBits() throws IOException {
    waitForPurge("jn1", 1);
    cluster.killNodes(List.of(standby));
    List<Path> checkpoints = DiskDamage.listFiles(getDataDirectory(standby), CHECKPOINT_PREFIX);
    assertThat(checkpoints).isNotEmpty();
    for (Path checkpoint : checkpoints) {
      DiskDamage.flipBit(checkpoint, random);
    }
  }

  @Test
  void failedSyncsAreNeverAcknowledged() {
    setDiskFaults(List.of("jn1", "jn2", standby), Duration.ZERO, EIO, NO_ERROR);
    assertNoChangeIsAcknowledged(System.nanoTime());
  }

  @Test
  void serverThatStartsOnAFailingDiskWaitsForIt() {
    cluster.wipeDisk("jn1");
    cluster.startNode("jn1");
    setDiskFaults(List.of("jn1"), Duration.ZERO, EIO, NO_ERROR);
    // The status answers if the server has opened its directory before the fault began.
    Polling.waitUntil(
        "the first sync",
        TIMEOUT,
        () ->
            cluster.getProcesses().readLog("jn1").contains("Waiting for the disk")
                || probe.getStatus("jn1").has("id"));
  }

  @Test
  void changesProgressWhenCommitsTakeLongerThanTheClientTimeout() {
    delaySyncs(cluster.getJournalIds(), Duration.ofMillis(1200));
    workload.waitForChanges(1);
  }

  @Test
  void fullDisksRefuseChangesUntilSpaceReturns() {
    setDiskFaults(List.of("jn1", active, standby), Duration.ZERO, NO_ERROR, ENOSPC);
    workload.waitForChanges(2000);
    setDiskFaults(List.of("jn2"), Duration.ZERO, NO_ERROR, ENOSPC);
    assertNoChangeIsAcknowledged(System.nanoTime());

    cluster.removeFaults();
    waitForPurge("jn1", readStatusField(active, "/namespace/appliedTxid"));
  }

  @Test
  void everyProcessDiesDuringACheckpointAndRebootsDuringRecovery() throws IOException {
    delaySyncs(cluster.getNamespaceIds(), Duration.ofSeconds(2));
    Polling.waitUntil(
        "an unfinished checkpoint",
        TIMEOUT,
        () ->
            DiskDamage.listFiles(getDataDirectory(standby), CHECKPOINT_PREFIX).stream()
                .anyMatch(file -> file.toString().endsWith(".tmp")));
    long epoch = readStatusField("jn3", "/journal/promisedEpoch");
    killAllNodesAndStartStorage();

    cluster.removeFaults();
    delaySyncs(cluster.getJournalIds(), Duration.ofMillis(300));
    Polling.waitUntil(
        "a new promise", TIMEOUT, () -> readStatusField("jn3", "/journal/promisedEpoch") > epoch);
    cluster.rebootNodes(cluster.getServerIds());
    cluster.getServerIds().forEach(cluster::startNode);
  }

  @Test
  void everyProcessDiesDuringAPurge() {
    // jn1 purges first; jn3 is still syncing its new purge point.
    delaySyncs(List.of("jn3"), Duration.ofMillis(300));
    waitForPurge("jn1", readStatusField("jn1", "/journal/purgedTxid") + 1);
    killAllNodesAndStartStorage();
    cluster.getNodeIds().reversed().forEach(cluster::startNode);
  }

  @Test
  void journalServersRestartOneAfterAnother() throws IOException {
    cluster.terminateNode("jn1");
    restartStoppedNodes();
    cluster.killNodes(List.of("jn2"));
    restartStoppedNodes();
    cluster.rebootNodes(List.of("jn3"));
    restartStoppedNodes();
  }

  @Test
  void standbyConnectsOnceThePeerNamesResolve() throws IOException {
    cluster.killNodes(List.of(standby));
    // With jdk.net.hosts.file, the JVM resolves names from that file only.
    Path nodeDirectory = getDataDirectory(standby).getParent();
    Path hostsFile = Files.writeString(nodeDirectory.resolve("hosts"), "127.0.0.1 localhost\n");
    Files.writeString(
        nodeDirectory.resolve("environment.properties"),
        "QJFS_OPTS=-Dsun.net.inetaddr.negative.ttl=1 -Djdk.net.hosts.file=" + hostsFile);
    Files.writeString(
        nodeDirectory.resolve("overrides"),
        "journal-servers.jn1.host=jn1.test\njournal-servers.jn2.host=jn2.test\n",
        APPEND);
    cluster.startNode(standby);
    readStatusField(standby, "/namespace/appliedTxid");
    cluster.freezeNode(active);
    assertNoChangeIsAcknowledged(System.nanoTime());

    Files.writeString(hostsFile, "127.0.0.1 jn1.test jn2.test\n", APPEND);
    workload.waitForChanges(100);
  }

  /** Leaves jn2, which is down, as the only journal server with the latest acknowledged changes. */
  private void assertDamagedServerDoesNotVote(Executable damageJn1) throws Throwable {
    cluster.getNetwork().partitionNode("jn3", cluster.getNamespaceIds());
    workload.waitForChanges(200);
    cluster.killNodes(List.of("jn1", "jn2"));
    long killNanos = System.nanoTime();
    damageJn1.execute();
    cluster.getNetwork().resetConnections("jn3");
    cluster.getNetwork().unblockTraffic();
    startJournalServerAndAssertNoQuorum(killNanos);
  }

  private void startJournalServerAndAssertNoQuorum(long sinceNanos) throws IOException {
    cluster.startNode("jn1");
    readStatusField("jn1", "/journal/syncedTxid");
    assertNoChangeIsAcknowledged(sinceNanos);
    assertThat(probe.getStatus("jn1").requiredAt("/journal/voter").asBoolean())
        .as("jn1 votes")
        .isFalse();
  }

  private void assertStandbyTakesOverAlone() {
    cluster.startNode(standby);
    cluster.waitUntilHealthy();
    cluster.freezeNode(active);
    workload.waitForChanges(100);
  }

  /** An active waits only 9 s for storage nodes before it returns blocks without locations. */
  private static void killAllNodesAndStartStorage() {
    cluster.killNodes(cluster.getNodeIds());
    cluster.startNode(STORAGE);
    cluster.getProcesses().waitForState(STORAGE, "up");
  }

  private void restartStoppedNodes() {
    workload.waitForChanges(100);
    cluster.removeFaults();
    cluster.waitUntilHealthy();
  }

  private void waitForPurge(String id, long txid) {
    waitUnderLoad(
        id + " to purge txid=" + txid, () -> readStatusField(id, "/journal/purgedTxid") >= txid);
  }
}
