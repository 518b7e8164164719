package io.qjfs.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's upgrade under load, from the unpacked release that QJFS_PREVIOUS_RELEASE names. */
@EnabledIfEnvironmentVariable(named = "QJFS_PREVIOUS_RELEASE", matches = ".+")
@Timeout(900)
class RollingUpgradeTest {
  private static final Path OPEN_FILE = new Path("/open");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  java.nio.file.Path directory;

  @Test
  void noCallFailsAndEveryByteStaysReadable() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.newBuilder(directory)
                .setLauncher(
                    List.of(System.getenv("QJFS_PREVIOUS_RELEASE") + "/bin/qjfs", "cluster"))
                .addArguments("--data-nodes=2")
                .setConfig("checkpoint.interval-edits", 2000)
                .setConfig("checkpoint.retained-edits", 0)
                .setConfig("journal.segment-bytes", 65536)
                .start();
        FileSystem fileSystem = cluster.openFileSystem();
        StockClientLoad load = new StockClientLoad(cluster.openFileSystem())) {
      List<String> serverIds =
          List.of("jn1", "jn2", "jn3", cluster.waitForStandby(), cluster.waitForActive());
      try (var openOutput = fileSystem.create(OPEN_FILE, (short) 2)) {
        for (String id : serverIds) {
          openOutput.write(id.getBytes(UTF_8));
          openOutput.hsync();
          writeFile(fileSystem, id);
          upgradeServer(cluster, id);
          load.waitForProgress();
        }
      }
      runCommand("admin", "failover");
      load.stopAndVerify();
      writeFile(fileSystem, "upgraded");
      assertContent(fileSystem, OPEN_FILE, String.join("", serverIds));
      for (String id : serverIds) {
        assertContent(fileSystem, new Path("/" + id), id);
      }
    }
  }

  /** One journal server also gets an empty disk, which the previous release's active must fill. */
  private void upgradeServer(LocalCluster cluster, String id) {
    cluster.terminateNode(id);
    if (id.equals("jn2")) {
      cluster.wipeNode(id);
    }
    runCommand("cluster", "start-node", id);
    runCommand("admin", "status", "--wait=120");
    runCommand("admin", "checkpoint");
    runCommand("admin", "verify");
  }

  private static void writeFile(FileSystem fileSystem, String name) throws IOException {
    try (var output = fileSystem.create(new Path("/" + name), (short) 2)) {
      output.write(name.getBytes(UTF_8));
    }
  }

  private static void assertContent(FileSystem fileSystem, Path path, String expected)
      throws IOException {
    try (var input = fileSystem.open(path)) {
      assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo(expected);
    }
  }

  private void runCommand(String... arguments) {
    LocalCluster.runQjfs(
            Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
                .toArray(String[]::new))
        .getOutputOrThrow();
  }
}
