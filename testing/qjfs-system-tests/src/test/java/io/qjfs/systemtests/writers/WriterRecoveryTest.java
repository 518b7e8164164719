package io.qjfs.systemtests.writers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovery of files that are open on Apache DataNodes while the active is killed. */
class WriterRecoveryTest {
  @TempDir private static java.nio.file.Path directory;
  @AutoClose private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes", "3")
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig("namespace.lease-soft-limit", "5s")
            .setConfig("namespace.lease-hard-limit", "12s")
            .start();
  }

  @BeforeEach
  void restartKilledNodes() {
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
  }

  @Test
  void newActiveRecoversRenamedFileOfDeadWriter() throws IOException {
    Path renamed = new Path("/renamed/log");
    try (var writer = cluster.openFileSystem()) {
      var output = writer.create(new Path("/original/log"));
      output.writeBytes("flushed");
      output.hflush();
      writer.getClient().closeAllFilesBeingWritten(true);
    }
    try (var fileSystem = cluster.openFileSystem()) {
      fileSystem.rename(new Path("/original"), renamed.getParent());

      cluster.killNode(cluster.waitForActive());

      Polling.waitUntil(
          "lease recovery", Duration.ofMinutes(2), () -> fileSystem.isFileClosed(renamed));
      assertThat(readFile(fileSystem, renamed)).isEqualTo("flushed");
    }
  }

  @Test
  void writerReplacesDeadDataNodeThroughNewActive() throws IOException {
    Path path = new Path("/pipeline");
    var configuration = cluster.loadClientConfiguration();
    configuration.set("dfs.client.block.write.replace-datanode-on-failure.policy", "ALWAYS");
    try (var fileSystem =
        StockClients.openFileSystem(configuration, System.getProperty("user.name"))) {
      try (var renewer = Executors.newSingleThreadScheduledExecutor();
          var output = fileSystem.create(path, (short) 2)) {
        // The client itself renews every 30 s, which exceeds this cluster's lease limits.
        Callable<Boolean> renewal = fileSystem.getClient()::renewLease;
        renewer.scheduleWithFixedDelay(
            () -> new FutureTask<>(renewal).run(), 0, 1, TimeUnit.SECONDS);
        var stream = (DFSOutputStream) output.getWrappedStream();
        output.writeBytes("before,");
        output.hflush();
        var failedNode = stream.getPipeline()[0];
        String failedId =
            cluster.getStatus().nodes().stream()
                .filter(node -> node.address().equals(failedNode.getXferAddr()))
                .findFirst()
                .orElseThrow()
                .id();

        cluster.killNodes(List.of(failedId, cluster.waitForActive()));

        output.writeBytes("after");
        output.hflush();
        assertThat(stream.getPipeline()).hasSize(2).doesNotContain(failedNode);
      }
      assertThat(readFile(fileSystem, path)).isEqualTo("before,after");
    }
  }

  private static String readFile(DistributedFileSystem fileSystem, Path path) throws IOException {
    try (var input = fileSystem.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
