package io.qjfs.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbook's upgrade under load from the previous release, built from archived source. */
@Tag("rolling-upgrade")
@Timeout(900)
class RollingUpgradeTest {
  private static final Path OPEN_FILE = new Path("/open");
  private static final String NEW_LAUNCHER = LocalCluster.findQjfsScript().toString();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  java.nio.file.Path directory;

  @ParameterizedTest
  @ValueSource(strings = "0.3.0")
  void noCallFailsAndEveryByteStaysReadable(String release) throws Exception {
    String oldLauncher = buildRelease(release);
    try (LocalCluster cluster =
            LocalCluster.newBuilder(directory)
                .setLauncher(List.of(oldLauncher, "cluster"))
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
          upgradeServer(cluster, id, oldLauncher);
          load.waitForProgress();
        }
      }
      runCommand(NEW_LAUNCHER, "admin", "failover");
      load.stopAndVerify();
      writeFile(fileSystem, "upgraded");
      assertContent(fileSystem, OPEN_FILE, String.join("", serverIds));
      for (String id : serverIds) {
        assertContent(fileSystem, new Path("/" + id), id);
      }
    }
  }

  /** Returns the path of the release's {@code bin/qjfs}. */
  private static String buildRelease(String release) {
    String installation =
        java.nio.file.Path.of("target/qjfs-" + release).toAbsolutePath().toString();
    Commands.runCommand(
            List.of("src/test/resources/releases/build-release", release, installation), Map.of())
        .getOutputOrThrow();
    return installation + "/bin/qjfs";
  }

  /** One journal server also gets an empty disk, which the previous release's active must fill. */
  private void upgradeServer(LocalCluster cluster, String id, String oldLauncher) {
    cluster.terminateNode(id);
    if (id.equals("jn2")) {
      cluster.wipeNode(id);
    }
    runCommand(NEW_LAUNCHER, "cluster", "start-node", id);
    runCommand(NEW_LAUNCHER, "admin", "status", "--wait=120");
    // Machines that are not upgraded yet have the old command.
    runCommand(oldLauncher, "admin", "status", "--wait=120");
    runCommand(NEW_LAUNCHER, "admin", "checkpoint");
    runCommand(NEW_LAUNCHER, "admin", "verify");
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

  private void runCommand(String... command) {
    List<String> commandLine = new ArrayList<>(List.of(command));
    commandLine.add("--dir=" + directory);
    Commands.runCommand(commandLine, Map.of()).getOutputOrThrow();
  }
}
