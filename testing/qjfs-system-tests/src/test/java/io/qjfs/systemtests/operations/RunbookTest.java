package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.systemtests.ProgressTimeout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/manual/runbook.md. No client call may fail during planned maintenance. */
@ProgressTimeout(seconds = 600)
class RunbookTest {
  private static final org.apache.hadoop.fs.Path SAVED_PATH =
      new org.apache.hadoop.fs.Path("/saved");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private Path configFile;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--storage-nodes=0")
            .setConfig("checkpoint.retained-edits", 0)
            .setConfig("journal.segment-bytes", 65536)
            .start();
    configFile = directory.resolve("qjfs.yaml");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private Commands.Result tryCommand(String... arguments) {
    return LocalCluster.runQjfs(
        Stream.concat(Stream.of(arguments), Stream.of("--config=" + configFile))
            .toArray(String[]::new));
  }

  private String runCommand(String... arguments) {
    return tryCommand(arguments).getOutputOrThrow();
  }

  private void editConfig(UnaryOperator<String> edit) throws IOException {
    Files.writeString(configFile, edit.apply(Files.readString(configFile)));
  }

  private static void assertServerKeysLackAdministratorRights(ClusterConfig config)
      throws IOException {
    var forbiddenPaths =
        Map.of(
            "ns2",
            List.of("/force-claim", "/checkpoint", "/verify"),
            "jn1",
            List.of("/force-claim", "/failover", "/checkpoints/fetch"));
    var address = config.getServer("ns1").getAdminAddress();
    for (var entry : forbiddenPaths.entrySet()) {
      var client = new AdminClient(TlsIdentity.load(config, entry.getKey()));
      for (String path : entry.getValue()) {
        assertThatThrownBy(() -> client.call(address, path, Object.class, StockClientLoad.TIMEOUT))
            .hasFieldOrPropertyWithValue("statusCode", AdminException.FORBIDDEN);
      }
    }
  }

  private void restartServer(String id) {
    cluster.terminateNode(id);
    cluster.startNode(id);
  }

  @Test
  void replacesJournalMachineAddsStandbyAndRestartsEveryServerUnderLoad() throws Exception {
    ClusterConfig config = ClusterConfig.load(configFile);
    try (StockClientLoad load = new StockClientLoad(cluster.openFileSystem())) {
      runCommand("admin", "status", "--wait=120");
      runCommand("admin", "checkpoint");
      assertServerKeysLackAdministratorRights(config);

      // The new machine has the old one's host name, an empty disk and no mark.
      cluster.killNode("jn2");
      cluster.wipeNode("jn2");
      assertThat(tryCommand("format", "--id=jn2").errorOutput())
          .contains("already run on this machine");
      Files.delete(
          JournalServerRuntime.getMarkFile(
              config.journal().markDirectory(), config.clusterId(), "jn2"));
      assertThat(tryCommand("format", "--id=jn2").errorOutput()).contains("already in use");
      cluster.startNode("jn2");
      runCommand("admin", "status", "--wait=120");
      load.waitForProgress();

      int port = config.getNamespaceServer("ns2").httpPort() + 1;
      editConfig(
          yaml ->
              yaml.replace(
                  "journal-servers:",
                  """
                  - {id: ns3, host: 127.0.0.1, data-directory: ns3/data,
                     client-port: %d, storage-port: %d, admin-port: %d, http-port: %d}
                  journal-servers:\
                  """
                      .formatted(port, port + 1, port + 2, port + 3)));
      runCommand("certificates", "generate", "--renew", "--days=20");
      for (String id :
          List.of("jn1", "jn2", "jn3", cluster.waitForStandby(), cluster.waitForActive())) {
        restartServer(id);
        cluster.waitForStatus(id + " to be ready", status -> status.getNode(id).isReady());
        load.waitForProgress();
      }

      // Clients learn of the new server before it starts, because it may then become the active.
      runCommand("client-config", "--force", "--output=" + directory.resolve("client"));
      try (StockClientLoad updatedLoad = new StockClientLoad(cluster.openFileSystem())) {
        load.stopAndVerify();
        cluster.startNode("ns3");
        assertThat(runCommand("admin", "status", "--wait=120"))
            .contains("The certificate of jn1 expires");
        assertThat(runCommand("admin", "failover", "--to=ns3")).contains("ns3 is active");
        runCommand("admin", "verify");
        updatedLoad.stopAndVerify();
      }
    }
  }

  /** All servers share one host here, so the new address has another port. */
  @Test
  void movedNamespaceServerServesWhileTheActiveRestarts() throws Exception {
    cluster.waitUntilHealthy();
    String activeId = cluster.waitForActive();
    String movedId = cluster.waitForStandby();
    ClusterConfig config = ClusterConfig.load(configFile);
    int oldPort = config.getNamespaceServer(movedId).clientPort();
    int newPort = config.getNamespaceServer("ns2").httpPort() + 1;
    cluster.killNode(movedId);
    cluster.wipeNode(movedId);
    editConfig(yaml -> yaml.replace("client-port: " + oldPort, "client-port: " + newPort));
    runCommand("client-config", "--force", "--output=" + directory.resolve("client"));

    try (StockClientLoad load = new StockClientLoad(cluster.openFileSystem())) {
      cluster.startNode(movedId);
      runCommand("admin", "status", "--wait=120");
      cluster.terminateNode(activeId);
      load.waitForProgress();
      cluster.startNode(activeId);
      runCommand("admin", "status", "--wait=120");
      load.stopAndVerify();
    }
    assertThat(ClusterConfig.load(configFile).getNamespaceServer(movedId).clientPort())
        .isEqualTo(newPort);
  }

  @Test
  void forcesClaimAfterRebootAndRestoresBackupIntoNewCluster() throws Exception {
    cluster.waitUntilHealthy();
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.mkdirs(SAVED_PATH);
    }
    cluster.stopAllNodes();
    List.of("jn1", "jn2", "ns1").forEach(cluster::startNode);
    Commands.Result status =
        Polling.waitForValue(
            "the claim obstacle",
            StockClientLoad.TIMEOUT,
            () -> tryCommand("admin", "status"),
            result -> result.output().contains("all must be running"));
    assertThat(status.exitCode()).isEqualTo(ExitCodes.CHECK_FAILED);
    assertThat(tryCommand("admin", "force-claim", "--id=ns1").errorOutput())
        .contains("No server is active", "lost permanently", "Plan: continue after txid");
    assertThat(tryCommand("admin", "force-claim", "--id=ns1", "--accept-data-loss").errorOutput())
        .contains("Nothing was changed", "--exclude jn3", "--exclude ns2");
    assertThat(tryCommand("admin", "force-claim", "--id=ns1", "--exclude=jn3,ns2").errorOutput())
        .contains("repeat the command with --accept-data-loss");
    assertThat(cluster.getStatus().active()).isNull();
    runCommand("admin", "force-claim", "--id=ns1", "--exclude=jn3,ns2", "--accept-data-loss");
    assertThat(cluster.waitForActive()).isEqualTo("ns1");

    String backupFile =
        Json.MAPPER
            .readTree(runCommand("backup", "--json", "--output=" + directory.resolve("backup")))
            .get("file")
            .asString();
    cluster.stopAllNodes();
    assertThat(
            LocalCluster.runQjfs("inspect", "--json", cluster.getDataDirectory("jn1").toString())
                .getOutputOrThrow())
        .contains("INTACT");
    List.of("ns1", "ns2", "jn1", "jn2", "jn3").forEach(cluster::wipeNode);
    String oldClusterId = ClusterConfig.load(configFile).clusterId();
    editConfig(
        yaml ->
            yaml.replace(oldClusterId, oldClusterId + "-restored") + "tls: {directory: new-tls}\n");
    runCommand("certificates", "generate");

    byte[] content = Files.readAllBytes(Path.of(backupFile));
    String truncatedFile =
        Files.write(directory.resolve("truncated"), Arrays.copyOf(content, content.length / 2))
            .toString();
    assertThat(LocalCluster.runQjfs("inspect", truncatedFile).exitCode())
        .isEqualTo(ExitCodes.CHECK_FAILED);
    assertThat(tryCommand("restore", "--id=ns1", truncatedFile).exitCode())
        .isEqualTo(ExitCodes.FAILURE);

    runCommand("restore", "--id=ns1", "--id=ns2", "--id=jn1", "--id=jn2", "--id=jn3", backupFile);
    cluster.startAllNodes();
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      assertThat(fileSystem.rename(SAVED_PATH, SAVED_PATH.suffix("-renamed"))).isTrue();
    }
    runCommand("admin", "status", "--wait=120");
    runCommand("admin", "verify");
  }
}
