package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.Commands;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AuditDurabilityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void logsEveryAcknowledgedChangeOnceDespiteKills(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    List<String> acknowledgedPaths = new ArrayList<>();
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory).setConfig("journal.lease-timeout", "2s").start()) {
      // A call that times out is retried, and each reply has an entry. Only a kill may end an
      // attempt.
      Configuration configuration = cluster.loadClientConfiguration();
      configuration.setInt("ipc.ping.interval", 120_000);
      for (int killIndex = 0; killIndex < 3; killIndex++) {
        String id = cluster.waitForActive();
        ProcessHandle process = ProcessHandle.of(cluster.getPid(id)).orElseThrow();
        try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
          for (int index = 0; index < 200; index++) {
            String path = "/audited/" + acknowledgedPaths.size();
            fileSystem.mkdirs(new org.apache.hadoop.fs.Path(path));
            acknowledgedPaths.add(path);
          }
          // Sends SIGKILL within microseconds of the last reply.
          process.destroyForcibly();
        }
        cluster.waitForExit(id);
        cluster.startNode(id);
      }
      cluster.waitUntilHealthy();
      cluster.stopAllNodes();

      assertThat(readLoggedPaths(cluster, "ns1", "ns2"))
          .filteredOn(path -> path.startsWith("/audited/"))
          .containsExactlyInAnyOrderElementsOf(acknowledgedPaths);
    }
  }

  @Test
  void logsCommittedChangesThatAKilledActiveHasNotAnswered(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    assumeTrue(DiskFaults.isSupported(), "Disk faults need a C compiler");
    String name = "unanswered-change";
    try (LocalCluster cluster =
        TestClusters.newBuilder(directory)
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--storage-nodes=0")
            .enableDiskFaults()
            .start()) {
      Configuration configuration = cluster.loadClientConfiguration();
      configuration.setInt("ipc.ping.interval", 120_000);
      configuration.setInt("dfs.client.failover.max.attempts", 0);
      configuration.setInt("dfs.client.retry.max.attempts", 0);
      try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
        fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/answered"));
        cluster.getDiskFaults().blockSyncs(cluster.getPid("jn1"));
        var call =
            new FutureTask<>(() -> fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/" + name)));
        Thread.startVirtualThread(call);
        List<String> search =
            List.of("grep", "-qr", name, cluster.getDataDirectory("jn1").toString());
        Polling.waitUntil(
            "the edit in the journal",
            TIMEOUT,
            () -> Commands.runCommand(search, Map.of()).exitCode() == 0);
        cluster.killNode("ns1");
        assertThat(call).failsWithin(TIMEOUT);
      }
      cluster.getDiskFaults().setSyncDelay(cluster.getPid("jn1"), Duration.ZERO);
      cluster.startNode("ns1");
      cluster.waitForActive();
      try (FileSystem fileSystem = cluster.openFileSystem()) {
        assertThat(fileSystem.exists(new org.apache.hadoop.fs.Path("/" + name))).isTrue();
        fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/later"));
      }
      cluster.stopAllNodes();
      assertThat(readLoggedPaths(cluster, "ns1"))
          .containsExactly("/answered", "/" + name, "/later");
    }
  }

  private static List<String> readLoggedPaths(LocalCluster cluster, String... ids)
      throws IOException {
    List<String> loggedPaths = new ArrayList<>();
    for (String id : ids) {
      try (Stream<Path> files = Files.list(cluster.getDataDirectory(id).resolve("audit"))) {
        for (Path file : files.toList()) {
          for (String line : Files.readAllLines(file)) {
            loggedPaths.add(Json.MAPPER.readTree(line).path("source").asString(""));
          }
        }
      }
    }
    return loggedPaths;
  }
}
