package io.qjfs.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.FeatureLevel;
import io.qjfs.common.admin.Json;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.AclEntry;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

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
        writeFilesWithNewEncodings(fileSystem);
        for (String id : serverIds) {
          openOutput.write(id.getBytes(UTF_8));
          openOutput.hsync();
          writeFile(fileSystem, id);
          assertBaseLevel(serverIds.subList(serverIds.indexOf(id), serverIds.size()));
          upgradeServer(cluster, id, oldLauncher);
          load.waitForProgress();
          if (id.equals(serverIds.get(3))) {
            loadNewCheckpointWithOldRelease(cluster, serverIds.getLast(), oldLauncher);
          }
        }
      }
      cluster.waitForStatus(
          "the latest feature level",
          _ -> readFeatureLevel().path("level").asInt() == FeatureLevel.LATEST.getNumber());
      runCommand(NEW_LAUNCHER, "admin", "checkpoint");
      runCommand(NEW_LAUNCHER, "admin", "failover");
      load.stopAndVerify();
      writeFile(fileSystem, "upgraded");
      assertContent(fileSystem, OPEN_FILE, String.join("", serverIds));
      for (String id : serverIds) {
        assertContent(fileSystem, new Path("/" + id), id);
      }
      assertDowngradeIsRefused(cluster, oldLauncher);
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

  private void assertBaseLevel(List<String> oldServerIds) {
    JsonNode featureLevel = readFeatureLevel();
    assertThat(featureLevel.path("level").asInt()).isZero();
    if (featureLevel.path("latestLevel").asInt() > 0) {
      assertThat(featureLevel.path("pendingServerIds").valueStream().map(JsonNode::asString))
          .containsExactlyInAnyOrderElementsOf(oldServerIds);
    }
  }

  private JsonNode readFeatureLevel() {
    return Json.MAPPER
        .readTree(runCommand(NEW_LAUNCHER, "admin", "status", "--wait=120", "--json"))
        .required("featureLevel");
  }

  /** Chunk version 3 has shared ACLs, upper-case templates and stamp codes. */
  private static void writeFilesWithNewEncodings(FileSystem fileSystem) throws IOException {
    for (int index = 0; index < 10; index++) {
      String name = "SAMPLE-AB%dX".formatted(index);
      writeFile(fileSystem, name);
      Path path = new Path("/" + name);
      fileSystem.modifyAclEntries(path, AclEntry.parseAclSpec("user:alice:rw-", true));
      try (var output = fileSystem.append(path)) {
        output.write(index);
      }
    }
  }

  /** The new release writes the newest checkpoint as the active, and the old one loads it. */
  private void loadNewCheckpointWithOldRelease(
      LocalCluster cluster, String oldServerId, String oldLauncher) {
    cluster.terminateNode(oldServerId);
    cluster.wipeNode(oldServerId);
    cluster.waitForActive();
    long txid =
        Json.MAPPER
            .readTree(runCommand(NEW_LAUNCHER, "admin", "checkpoint", "--json"))
            .findValue("txid")
            .asLong();
    runCommand(oldLauncher, "cluster", "start-node", oldServerId);
    runCommand(NEW_LAUNCHER, "admin", "status", "--wait=120");
    runCommand(NEW_LAUNCHER, "admin", "verify");
    assertThat(
            Pattern.compile("Loaded the checkpoint: txid=(\\d+)")
                .matcher(cluster.readLog(oldServerId))
                .results()
                .map(match -> Long.parseLong(match.group(1))))
        .last(InstanceOfAssertFactories.LONG)
        .isGreaterThanOrEqualTo(txid);
  }

  private void assertDowngradeIsRefused(LocalCluster cluster, String oldLauncher) {
    String id = cluster.waitForStandby();
    cluster.terminateNode(id);
    Commands.runCommand(
        List.of(oldLauncher, "cluster", "start-node", id, "--dir=" + directory), Map.of());
    cluster.waitForStatus(
        "the refusal of the old release",
        _ -> cluster.readLog(id).matches("(?s).*(Unsupported chunk format|opcode=36).*"));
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

  private String runCommand(String... command) {
    List<String> commandLine = new ArrayList<>(List.of(command));
    commandLine.add("--dir=" + directory);
    return Commands.runCommand(commandLine, Map.of()).getOutputOrThrow();
  }
}
