package io.qjfs.systemtests.datanodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Formats a cluster again under the same {@code cluster-id}, while old disks still exist. */
@Timeout(600)
class ReformatTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final org.apache.hadoop.fs.Path FILE = new org.apache.hadoop.fs.Path("/file");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private LocalCluster cluster;

  @Test
  void disksOfTheEarlierFormatAreRefusedAndKeepTheirData() throws IOException {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=1")
            .setConfig("cluster-id", "genomics")
            .setConfig("storage.heartbeat-interval", "250ms")
            .start();
    try (FileSystem fileSystem = cluster.openFileSystem();
        var output = fileSystem.create(FILE, (short) 1)) {
      output.write("old bytes".getBytes(UTF_8));
    }
    runCommand("admin", "checkpoint", "--id=ns2").getOutputOrThrow();
    cluster.stopAllNodes();

    // ns2 and the DataNode keep their disks. ns1 then loses its own, and must download a
    // checkpoint.
    for (String id : List.of("ns1", "jn1")) {
      Files.move(cluster.getDataDirectory(id), getSavedDirectory(id));
    }
    runCommand("format", "--id=ns1", "--id=jn1").getOutputOrThrow();
    List.of("jn1", "ns1", "dn1").forEach(cluster::startNode);
    Polling.waitUntil(
        "the DataNode's refusal",
        TIMEOUT,
        () -> cluster.readLog("dn1").contains("Incompatible clusterIDs"));
    cluster.killNode("dn1");
    Polling.waitUntil(
        "a checkpoint copy on jn1",
        TIMEOUT,
        () -> Files.exists(cluster.getDataDirectory("jn1").resolve("checkpoints/checkpoint-0")));
    cluster.startNode("ns2");
    waitForStatusText("jn1 refuses ns2, because their data is from different formats");
    cluster.killNode("ns1");
    cluster.wipeNode("ns1");
    cluster.startNode("ns1");
    assertThat(cluster.waitForActive()).isEqualTo("ns1");
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      assertThat(fileSystem.exists(FILE)).isFalse();
    }
    runCommand("admin", "checkpoint", "--id=ns1").getOutputOrThrow();
    assertFormatRefusedByRunningNamespaceServer();
    cluster.stopAllNodes();

    for (String id : List.of("ns1", "jn1")) {
      cluster.wipeNode(id);
      Files.move(getSavedDirectory(id), cluster.getDataDirectory(id));
    }
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    try (FileSystem fileSystem = cluster.openFileSystem();
        var input = fileSystem.open(FILE)) {
      assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo("old bytes");
    }
    assertLongerMemberListIgnored();
  }

  private void assertFormatRefusedByRunningNamespaceServer() {
    cluster.killNodes(List.of("ns1", "jn1"));
    cluster.wipeNode("ns1");
    assertThat(runCommand("format", "--id=ns1").errorOutput())
        .contains("in use: ns2 holds its data");
  }

  private void assertLongerMemberListIgnored() throws IOException {
    Path configFile = directory.resolve("qjfs.yaml");
    int port = ClusterConfig.load(configFile).getJournalServer("jn1").httpPort();
    StringBuilder servers = new StringBuilder("journal-servers:");
    for (String id : List.of("jn2", "jn3")) {
      servers.append(
          "\n- {id: %s, host: 127.0.0.1, data-directory: %s/data, journal-port: %d, admin-port: %d, http-port: %d}"
              .formatted(id, id, port + 1, port + 2, port + 3));
      port += 3;
    }
    cluster.terminateNode("ns2");
    Files.writeString(
        configFile, Files.readString(configFile).replace("journal-servers:", servers));
    cluster.startNode("ns2");
    waitForStatusText("jn2 is no member of the journal");
    // jn1 alone would be no majority of the configured servers.
    cluster.killNode("ns1");
    cluster.waitForState("ns2", "active");
  }

  private Path getSavedDirectory(String id) {
    return cluster.getDataDirectory(id).resolveSibling("saved");
  }

  private void waitForStatusText(String expected) {
    Polling.waitForValue(
        expected,
        TIMEOUT,
        () -> runCommand("admin", "status").output(),
        output -> output.contains(expected));
  }

  private Commands.Result runCommand(String... arguments) {
    return LocalCluster.runQjfs(
        Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
            .toArray(String[]::new));
  }
}
