package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.Commands;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.JournalProcessStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One bad disk blocks neither loading nor purging, and no server stores a foreign checkpoint. */
@Timeout(300)
class CheckpointDiskFaultTest {
  private static final int DIRECTORY_COUNT = 300;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;
  private static ClusterConfig config;
  private static AdminClient client;
  private static int batchCount;

  @BeforeAll
  static void startCluster() throws IOException {
    assumeTrue(DiskFaults.isSupported(), "cc is not on the PATH");
    // The long lease prevents unplanned failovers on an overloaded test machine.
    cluster =
        LocalCluster.newBuilder(directory)
            .enableDiskFaults()
            .addArguments("--storage-nodes=0")
            .setConfig("journal.lease-timeout", "2s")
            .setConfig("checkpoint.retained-edits", 0)
            .setConfig("journal.segment-bytes", 65536)
            .start();
    config = ClusterConfig.load(directory.resolve("qjfs.yaml"));
    client = new AdminClient(TlsIdentity.load(config, "ns1"));
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void waitUntilReady() {
    LocalCluster.runQjfs("admin", "status", "--wait=120", "--dir=" + directory).getOutputOrThrow();
  }

  private static CheckpointInfo writeCheckpoint(String id, Duration timeout) throws IOException {
    return new AdminClient(TlsIdentity.load(config, ClusterConfig.ADMIN_NAME))
        .call(
            config.getServer(id).getAdminAddress(),
            AdminApi.CHECKPOINT_PATH,
            CheckpointInfo.class,
            timeout);
  }

  private static List<JournalServerStatus> getLogs() {
    return ServerReport.getStatuses(
            new ClusterReporter(config, client).collectReport().journalServers())
        .stream()
        .map(JournalProcessStatus::journal)
        .toList();
  }

  /** Fills more than a segment, and returns a txid in the first one. */
  private static long fillSegment() throws IOException {
    long firstTxid =
        getLogs().stream().mapToLong(JournalServerStatus::syncedTxid).max().orElseThrow() + 1;
    batchCount++;
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      for (int index = 0; index < DIRECTORY_COUNT; index++) {
        fileSystem.mkdirs(
            new org.apache.hadoop.fs.Path(
                "/%d/%s%d".formatted(batchCount, "d".repeat(240), index)));
      }
    }
    return firstTxid;
  }

  private static void waitForPurge(long txid) {
    Polling.waitUntil(
        "the purge of txid=" + txid,
        StockClientLoad.TIMEOUT,
        () -> getLogs().stream().filter(log -> log.purgedTxid() >= txid).count() == 3);
  }

  private static Path getFile(String id, CheckpointInfo checkpoint) {
    return cluster.getDataDirectory(id).resolve("checkpoints/checkpoint-" + checkpoint.txid());
  }

  @Test
  void journalIsPurgedWhileTheDiskOfTheActiveHangs() throws IOException {
    String activeId = cluster.waitForActive();
    String standbyId = cluster.waitForStandby();
    long txid = fillSegment();
    cluster.getDiskFaults().setSyncDelay(cluster.getPid(activeId), Duration.ofMinutes(30));
    try {
      assertThatThrownBy(() -> writeCheckpoint(activeId, Duration.ofSeconds(2)))
          .hasMessageContaining("timed out");
      writeCheckpoint(standbyId, StockClientLoad.TIMEOUT);
      waitForPurge(txid);
    } finally {
      cluster.killNode(activeId);
      cluster.startNode(activeId);
    }
  }

  @Test
  void serversLoadAlthoughOneCopyIsUnreadable() throws IOException {
    cluster.killNode("ns2");
    long txid = fillSegment();
    CheckpointInfo checkpoint = writeCheckpoint("ns1", StockClientLoad.TIMEOUT);
    waitForPurge(txid);
    cluster.killNode("ns1");
    // The link prevents the reuse of the inode.
    Path badFile = Files.createLink(directory.resolve("bad-file"), getFile("ns1", checkpoint));
    cluster.startNode("ns1");
    cluster.getDiskFaults().setUnreadableFile(cluster.getPid("ns1"), badFile);
    cluster.startNode("ns2");
    waitUntilReady();
    Polling.waitUntil(
        "the read error",
        StockClientLoad.TIMEOUT,
        () -> cluster.readLog("ns1").contains("Cannot read checkpoint"));
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      assertThat(fileSystem.listStatus(new org.apache.hadoop.fs.Path("/" + batchCount)))
          .hasSize(DIRECTORY_COUNT);
    }
  }

  @Test
  void standbyWithAFullDiskLoadsADownload() throws IOException {
    String standbyId = cluster.waitForStandby();
    cluster.killNode(standbyId);
    long txid = fillSegment();
    String activeId = cluster.waitForActive();
    CheckpointInfo checkpoint = writeCheckpoint(activeId, StockClientLoad.TIMEOUT);
    waitForPurge(txid);
    // Otherwise the standby would copy the active's memory.
    cluster.killNode(activeId);
    cluster.startNode(standbyId);
    cluster.getDiskFaults().setWriteError(cluster.getPid(standbyId), DiskFaults.ENOSPC);
    try {
      Polling.waitUntil(
          "the load",
          StockClientLoad.TIMEOUT,
          () ->
              cluster
                  .readLog(standbyId)
                  .contains("Loaded the checkpoint: txid=" + checkpoint.txid()));
    } finally {
      cluster.getDiskFaults().setWriteError(cluster.getPid(standbyId), DiskFaults.NO_ERROR);
      cluster.startNode(activeId);
    }
    Polling.waitUntil(
        "the copy", StockClientLoad.TIMEOUT, () -> Files.exists(getFile(standbyId, checkpoint)));
  }

  @Test
  void standbyWithAFullDiskBecomesReadyFromACopyOfTheActive() throws IOException {
    String standbyId = cluster.waitForStandby();
    cluster.killNode(standbyId);
    long txid = fillSegment();
    writeCheckpoint(cluster.waitForActive(), StockClientLoad.TIMEOUT);
    waitForPurge(txid);
    int logLength = cluster.readLog(standbyId).length();
    cluster.startNode(standbyId);
    cluster.getDiskFaults().setWriteError(cluster.getPid(standbyId), DiskFaults.ENOSPC);
    try {
      cluster.waitForState(standbyId, "standby");
      assertThat(cluster.readLog(standbyId).substring(logLength)).contains("Finished the copy");
    } finally {
      cluster.getDiskFaults().setWriteError(cluster.getPid(standbyId), DiskFaults.NO_ERROR);
    }
  }

  @Test
  void idleJournalServerReportsAHungDisk() {
    cluster.getDiskFaults().setSyncDelay(cluster.getPid("jn3"), Duration.ofMinutes(30));
    try {
      cluster.waitForState("jn3", "disk-error");
      Commands.Result result =
          LocalCluster.runQjfs("admin", "status", "--wait=1", "--dir=" + directory);
      assertThat(result.exitCode()).isEqualTo(ExitCodes.CHECK_FAILED);
      assertThat(result.output()).contains("jn3 has a disk error");
    } finally {
      cluster.killNode("jn3");
      cluster.startNode("jn3");
    }
  }

  @Test
  void newNamespaceServerStoresNoCheckpointOfAnotherJournal(@TempDir Path scratchDirectory)
      throws IOException {
    try (LocalCluster fresh =
        LocalCluster.newBuilder(scratchDirectory.resolve("cluster"))
            .addArguments("--storage-nodes=0", "--namespace-servers=1")
            .start()) {
      ClusterConfig freshConfig = ClusterConfig.load(fresh.getDirectory().resolve("qjfs.yaml"));
      TlsIdentity identity = TlsIdentity.load(freshConfig, "ns1");
      var repository =
          CheckpointRepository.open(scratchDirectory.resolve("foreign"), freshConfig.clusterId());
      var transfer = new CheckpointTransfer(repository, new AdminClient(identity));
      InetSocketAddress target = freshConfig.getServer("ns1").getAdminAddress();
      // The first checkpoint has no nonce, so its header is compatible with every format.
      CheckpointInfo first = transfer.listCheckpoints(target).getFirst();
      JournalId foreignId = first.identity().journalId().assignNonce(new SplittableRandom(1));
      try (AdminServer source =
              AdminServer.start(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), identity);
          CheckpointWriter writer =
              repository.createWriter(
                  600, first.identity().withJournalId(foreignId), DiskPriority.FOREGROUND)) {
        transfer.addHandlers(source, 1);
        CheckpointInfo foreign = writer.commit(1);
        assertThatThrownBy(() -> transfer.replicateCheckpoint(foreign, source.getAddress(), target))
            .hasMessageContaining("does not belong");
      }
      assertThat(transfer.listCheckpoints(target)).containsExactly(first);
    }
  }
}
