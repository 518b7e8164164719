package io.qjfs.systemtests.faults;

import static io.qjfs.harness.ClusterNetwork.CLIENTS;
import static io.qjfs.harness.ClusterNetwork.STORAGE;
import static io.qjfs.harness.DiskFaults.EIO;
import static io.qjfs.harness.DiskFaults.NO_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.faults.DiskDamage;
import io.qjfs.harness.Polling;
import io.qjfs.journal.storage.SegmentFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Scenarios of known defects in Apache HDFS. */
@Order(1) // LongFailureTest runs concurrently with the first classes.
class HdfsRegressionTest extends SharedClusterFixture {
  /** HDFS-17710. Only jn3 stores the last edits, and the next epoch is recovered without it. */
  @Test
  void standbyDoesNotApplyEditsThatOnlyAMinorityStored() {
    setDiskFaults(List.of("jn1", "jn2"), Duration.ZERO, NO_ERROR, EIO);
    assertNoChangeIsAcknowledged(System.nanoTime());
    assertThat(readStatusField(standby, "/namespace/appliedTxid"))
        .isLessThanOrEqualTo(readStatusField(active, "/namespace/appliedTxid"));

    cluster.freezeNode(active);
    cluster.freezeNode("jn3");
    setDiskFaults(List.of("jn1", "jn2"), Duration.ZERO, NO_ERROR, NO_ERROR);
    Polling.sleepFor(OBSERVATION_PERIOD);
  }

  /** HDFS-14557. */
  @Test
  void journalServerStartsWithAPreallocatedSegmentThatHasNoHeader() throws IOException {
    cluster.getNetwork().partitionNode("jn1", cluster.getNamespaceIds());
    workload.waitForChanges(100);
    long nextTxid = readStatusField("jn1", "/journal/syncedTxid") + 1;
    cluster.killNodes(List.of("jn1"));
    Path lastSegment =
        DiskDamage.listFiles(getDataDirectory("jn1"), DiskDamage.SEGMENT_PREFIX).getLast();
    Files.write(
        lastSegment.resolveSibling(SegmentFormat.getFileName(nextTxid)),
        new byte[cluster.getConfig().journal().segmentBytes()]);
  }

  /** HDFS-16689, HDFS-3906 and HDFS-13145. */
  @Test
  void standbyTakesOverWithOneJournalServerLaggingAndAnotherSlow() {
    cluster.getNetwork().partitionNode("jn1", cluster.getNamespaceIds());
    workload.waitForChanges(2000);
    delaySyncs(List.of("jn2"), Duration.ofMillis(200));
    cluster.killNodes(List.of(active, "jn3"));
    cluster.getNetwork().resetConnections("jn1");
    cluster.getNetwork().unblockTraffic();
    workload.waitForChanges(10);
  }

  /** HDFS-14655. */
  @Test
  void threadsAndSocketsStayBoundedWhileAJournalServerIsFrozen() {
    cluster.freezeNode("jn1");
    int initialCount = countThreadsAndDescriptors(active);
    workload.waitForChanges(3000);
    assertThat(countThreadsAndDescriptors(active)).isLessThan(initialCount + 100);
  }

  /** HDFS-13977. The edits of the burst are larger than the largest batch. */
  @Test
  void batchesStayBoundedWhenSyncsStallDuringABurst() throws IOException {
    delaySyncs(cluster.getJournalIds(), OBSERVATION_PERIOD);
    try (var creator = new DirectoryCreator(cluster.getConfig(), 1500)) {
      String suffix = ("/" + "n".repeat(250)).repeat(30);
      var burst =
          CompletableFuture.runAsync(
              () -> creator.createDirectories(0, 3000, index -> "/burst/" + index + suffix));
      Polling.sleepFor(OBSERVATION_PERIOD);
      delaySyncs(cluster.getJournalIds(), Duration.ZERO);
      burst.join();
    }
    try (var fileSystem = cluster.getProcesses().openFileSystem()) {
      var path = new org.apache.hadoop.fs.Path("/burst");
      assertThat(fileSystem.getContentSummary(path).getDirectoryCount()).isEqualTo(1 + 3000 * 31);
      fileSystem.delete(path, true);
    }
  }

  /** HDFS-6229 and HDFS-6357. */
  @Test
  void changesWhoseRepliesWereLostAreAppliedOnce() {
    cluster.getNetwork().blockTraffic(active, CLIENTS);
    Polling.sleepFor(Duration.ofMillis(300));
    cluster.freezeNode(active);
    cluster.getNetwork().resetConnections(CLIENTS);
    workload.waitForChanges(500);
  }

  /** HDFS-2742. */
  @Test
  void standbyReceivesReportsLongAfterTheirEdits() {
    delayStandbyInputsAndFailOver(List.of(STORAGE));
  }

  /** HDFS-14941. */
  @Test
  void standbyReceivesReportsLongBeforeTheirEdits() {
    delayStandbyInputsAndFailOver(cluster.getJournalIds());
  }

  /** HDFS-4816. */
  @Test
  void standbyTakesOverDuringACheckpointTransfer() {
    cluster.getNetwork().partitionNode(active, List.of(standby));
    long txid = readStatusField(standby, "/namespace/appliedTxid");
    waitUnderLoad(
        "a new checkpoint", () -> readStatusField(standby, "/lastCheckpoint/txid") > txid);
    cluster.freezeNode(active);
    workload.waitForChanges(100);
  }

  /** HDFS-12323. */
  @Test
  void onlyNamespaceServerResumesAfterAPauseLongerThanItsTimeouts() {
    cluster.freezeNode(standby);
    cluster.freezeNode(active);
    Polling.sleepFor(Duration.ofSeconds(3));
    cluster.resumeNode(active);
    workload.waitForChanges(100);
  }

  private void delayStandbyInputsAndFailOver(List<String> senders) {
    senders.forEach(sender -> cluster.getNetwork().blockTraffic(sender, standby));
    workload.waitForChanges(500);
    cluster.getNetwork().unblockTraffic();
    cluster.waitUntilHealthy();
    cluster.freezeNode(active);
    workload.waitForChanges(100);
  }

  private static int countThreadsAndDescriptors(String id) {
    File process = new File("/proc/" + cluster.getProcesses().getPid(id));
    return new File(process, "task").list().length + new File(process, "fd").list().length;
  }
}
