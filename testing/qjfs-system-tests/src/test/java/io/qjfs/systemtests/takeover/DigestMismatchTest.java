package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.server.JournalServerProcess;
import io.qjfs.server.NamespaceServer;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestMismatchTest {
  @Test
  void divergedStandbyRebuildsOnceAndThenNeedsAnOperator(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = TestClusters.newBuilder(directory).start();
        FileSystem fileSystem = cluster.openFileSystem()) {
      String activeId = cluster.waitForActive();
      String standbyId = cluster.waitForStandby();
      cluster.killNode(standbyId);
      cluster.wipeNode(standbyId);
      // The root of this checkpoint has another owner, so a rebuild cannot repair the state.
      NamespaceServer.format(
          ClusterConfig.load(
              directory.resolve(ConfigOptions.FILE_NAME), List.of("namespace.superuser=other")),
          standbyId);
      assignJournalId(cluster, standbyId);

      var createdPath = new org.apache.hadoop.fs.Path("/created");
      assertThat(fileSystem.mkdirs(createdPath)).isTrue();
      // With a running active, the standby would copy that instead of loading its checkpoint.
      cluster.killNode(activeId);
      cluster.startNode(standbyId);

      Polling.waitUntil(
          "the second mismatch",
          Duration.ofMinutes(2),
          () -> cluster.readLog(standbyId).contains("only an operator can promote"));
      assertThat(cluster.readLog(standbyId)).containsOnlyOnce("rebuilding");

      cluster.waitForState(standbyId, "diverged");

      LocalCluster.runQjfs(
              "admin",
              "force-claim",
              "--dir=" + directory,
              "--id=" + standbyId,
              "--accept-data-loss")
          .getOutputOrThrow();
      assertThat(cluster.waitForActive()).isEqualTo(standbyId);
      assertThat(fileSystem.exists(createdPath)).isTrue();
    }
  }

  /** Without the cluster's journal ID, a checkpoint with another origin would be refused. */
  private static void assignJournalId(LocalCluster cluster, String id) throws IOException {
    Path journalDirectory =
        cluster.getDataDirectory("jn1").resolve(JournalServerProcess.JOURNAL_DIRECTORY);
    var identity =
        new ClusterIdentity(
            SegmentInspector.inspect(journalDirectory).state().identity().journalId(), null);
    String clusterId =
        ClusterConfig.load(cluster.getDirectory().resolve(ConfigOptions.FILE_NAME)).clusterId();
    CheckpointRepository repository =
        CheckpointRepository.open(cluster.getDataDirectory(id).resolve("checkpoints"), clusterId);
    Path formatted = Files.move(repository.getPath(0), cluster.getDirectory().resolve("formatted"));
    try (CheckpointReader reader = CheckpointReader.open(formatted);
        CheckpointWriter writer = repository.createWriter(0, identity, DiskPriority.FOREGROUND)) {
      reader.readChunks(writer, 1, ProgressListener.NONE);
      writer.commit(reader.getInfo().digest());
    }
  }
}
