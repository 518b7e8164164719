package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AuditDurabilityTest {
  @Test
  void logsEveryAcknowledgedChangeOnceDespiteKills(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    List<String> acknowledgedPaths = new ArrayList<>();
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1")
            .setConfig("journal.lease-timeout", "2s")
            .start()) {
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

      List<String> loggedPaths = new ArrayList<>();
      for (String id : List.of("ns1", "ns2")) {
        try (Stream<Path> files = Files.list(cluster.getDataDirectory(id).resolve("audit"))) {
          for (Path file : files.toList()) {
            for (String line : Files.readAllLines(file)) {
              loggedPaths.add(Json.MAPPER.readTree(line).path("source").asString(""));
            }
          }
        }
      }
      assertThat(loggedPaths)
          .filteredOn(path -> path.startsWith("/audited/"))
          .containsExactlyInAnyOrderElementsOf(acknowledgedPaths);
    }
  }
}
