package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarted namespace servers copy their peer, while Apache DataNodes keep running. */
@Timeout(600)
class StateCopyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;
  private final List<Path> paths = new ArrayList<>();

  @Test
  void copySurvivesSecondKill() throws IOException {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=2")
            .setConfig("storage.heartbeat-interval", "1s")
            .start();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
    writeFile();
    String firstId = cluster.waitForActive();
    String secondId = cluster.waitForStandby();

    cluster.killNode(firstId);
    writeFile();
    FSDataOutputStream openStream = createFile();
    openStream.hsync();
    cluster.wipeNode(firstId);
    cluster.startNode(firstId);
    BlockStatistics blocks = waitForStatistics(firstId);
    assertThat(blocks.fullReportCount()).isZero();
    assertThat(blocks.replicaCount()).isEqualTo(2L * paths.size());

    cluster.killNode(secondId);
    openStream.close();
    writeFile();
    assertFilesIntact();

    // The only source falls silent while the other server starts, and then dies.
    cluster.freezeNode(firstId);
    cluster.startNode(secondId);
    cluster.killNode(firstId);
    assertThat(cluster.waitForActive()).isEqualTo(secondId);
    assertFilesIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverWithEmptyDiskIsReadyOnlyWithACheckpoint(boolean takesOver) throws IOException {
    Assumptions.assumeTrue(DiskFaults.isSupported(), "Disk faults need a C compiler");
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1")
            .enableDiskFaults()
            .start();
    String id = cluster.waitForStandby();
    String otherId = cluster.waitForActive();
    cluster.killNode(id);
    cluster.wipeNode(id);

    cluster.startNode(id);
    cluster.getDiskFaults().setSyncDelay(cluster.getPid(id), Duration.ofSeconds(2));
    if (takesOver) {
      waitForStatistics(id);
      cluster.getDiskFaults().setSyncDelay(cluster.getPid(id), Duration.ofSeconds(12));
      cluster.killNode(otherId);
      cluster.waitForState(id, "active");
      cluster.startNode(otherId);
    }
    LocalCluster.runQjfs("admin", "status", "--wait=120", "--dir=" + directory).getOutputOrThrow();

    assertThat(cluster.getDataDirectory(id).resolve("checkpoints"))
        .isDirectoryContaining("regex:.*/checkpoint-[0-9]+");
  }

  private FSDataOutputStream createFile() throws IOException {
    paths.add(new Path("/file" + paths.size()));
    FSDataOutputStream stream = fileSystem.create(paths.getLast(), (short) 2);
    stream.writeUTF(paths.getLast().getName());
    return stream;
  }

  private void writeFile() throws IOException {
    createFile().close();
  }

  private void assertFilesIntact() throws IOException {
    for (Path path : paths) {
      assertThat(fileSystem.getFileBlockLocations(path, 0, 1)[0].getNames()).hasSize(2);
      try (var input = fileSystem.open(path)) {
        assertThat(input.readUTF()).isEqualTo(path.getName());
      }
    }
  }

  private BlockStatistics waitForStatistics(String id) throws IOException {
    ClusterConfig config = ClusterConfig.load(directory.resolve("qjfs.yaml"));
    var client = new AdminClient(TlsIdentity.load(config, ClusterConfig.ADMIN_NAME));
    var namespace = new AtomicReference<NamespaceServerStatus.Namespace>();
    Polling.waitUntil(
        "the namespace of " + id,
        TIMEOUT,
        () -> {
          try {
            namespace.set(
                client
                    .call(
                        config.getServer(id).getAdminAddress(),
                        AdminApi.STATUS_PATH,
                        NamespaceServerStatus.class,
                        TIMEOUT)
                    .namespace());
            return namespace.get() != null;
          } catch (IOException e) {
            return false;
          }
        });
    return namespace.get().blocks();
  }
}
