package io.qjfs.systemtests.operations;

import static io.qjfs.systemtests.operations.StockClientLoad.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.Signal;
import io.qjfs.systemtests.ProgressTimeout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.tools.DFSAdmin;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the files of a cluster under load, and then kills its active. */
@ProgressTimeout(seconds = 300)
class ReloadTest {
  @TempDir private Path directory;
  private LocalCluster cluster;
  private Path configFile;

  @Test
  void appliesChangedFilesWithoutARestart() throws Exception {
    try (LocalCluster started =
            LocalCluster.newBuilder(directory.resolve("cluster"))
                .addArguments("--data-nodes", "1")
                .start();
        DistributedFileSystem fileSystem = started.openFileSystem();
        var load = new StockClientLoad(started.openFileSystem())) {
      cluster = started;
      configFile = cluster.getDirectory().resolve("qjfs.yaml");
      cluster.waitUntilHealthy();
      checkProxyUsersAndGroups();
      editConfig("storage.topology={127.0.0.1: /east/7}");
      runDfsAdmin("-refreshSuperUserGroupsConfiguration");
      waitForRack(fileSystem, "/east/7");
      checkBadFileAndRestartKeys();
      checkHangup(fileSystem);

      // Every connection of the restarted server needs the new authority on both sides.
      String activeId = cluster.waitForActive();
      cluster.killJvm(activeId);
      waitForRack(fileSystem, "/west/1");
      cluster.startNode(activeId);
      cluster.waitUntilHealthy();
      load.stopAndVerify();
    }
  }

  private void checkProxyUsersAndGroups() throws Exception {
    var root = new org.apache.hadoop.fs.Path("/");
    UserGroupInformation proxied =
        UserGroupInformation.createProxyUser(
            "alice", UserGroupInformation.createRemoteUser("hive"));
    Configuration configuration = cluster.loadClientConfiguration();
    configuration.setInt("dfs.client.failover.max.attempts", 2);
    try (FileSystem alice =
        proxied.doAs(
            (PrivilegedExceptionAction<FileSystem>) () -> FileSystem.newInstance(configuration))) {
      assertThatThrownBy(() -> alice.getFileStatus(root)).hasMessageContaining("not impersonate");
      editConfig(
          "security.proxy-users={hive: {groups: [staff], networks: [127.0.0.1]}}",
          "security.user-groups={alice: [staff]}");
      runDfsAdmin("-refreshUserToGroupsMappings");
      assertThat(alice.getFileStatus(root).isDirectory()).isTrue();

      editConfig("security.proxy-users={}");
      runDfsAdmin("-refreshSuperUserGroupsConfiguration");
      Polling.waitUntil(
          "the end of the open connection", TIMEOUT, () -> fails(() -> alice.getFileStatus(root)));
    }
    int exitCode =
        UserGroupInformation.createRemoteUser("alice")
            .doAs(
                (PrivilegedExceptionAction<Integer>)
                    () -> callDfsAdmin("-refreshUserToGroupsMappings"));
    assertThat(exitCode).isNotZero();
  }

  private void checkBadFileAndRestartKeys() throws Exception {
    String validYaml = Files.readString(configFile);
    Path validFile = Files.writeString(configFile.resolveSibling("valid.yaml"), validYaml);
    Files.writeString(configFile, validYaml.replace("/east/7", "/bad") + "\ntopology: {}\n");
    assertThat(callDfsAdmin("-refreshNodes")).isNotZero();
    Commands.Result refused =
        LocalCluster.runQjfs("admin", "reload", "--config", validFile.toString());
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.output())
        .contains("jn1: The reload has changed nothing", "topology: unknown key");

    Files.writeString(configFile, validYaml);
    editConfig("namespace.default-replication=2");
    NamespaceServerConfig server = ClusterConfig.load(configFile).getNamespaceServer("ns1");
    String address = server.host() + ":" + server.clientPort();
    runDfsAdmin("-reconfig", "namenode", address, "start");
    assertThat(runTool("dfsadmin", "-reconfig", "namenode", address, "status"))
        .contains("namespace.default-replication", "needs a restart")
        .doesNotContain("storage.topology");
    assertThat(runTool("admin status"))
        .contains("ns1 needs a restart for namespace.default-replication");
    Files.writeString(configFile, validYaml);
  }

  private void checkHangup(DistributedFileSystem fileSystem) throws Exception {
    Path excludeFile = Files.writeString(directory.resolve("exclude"), "127.0.0.1\r\n");
    editConfig(
        "storage.topology={127.0.0.1: /west/1}",
        "storage.exclude-file=" + excludeFile,
        "tls.directory=renewed");
    ClusterConfig config = ClusterConfig.load(configFile);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(100), false);
    List<ProcessHandle> processes =
        config.getServers().stream()
            .map(server -> ProcessHandle.of(cluster.getPid(server.id())).orElseThrow())
            .flatMap(process -> Stream.concat(Stream.of(process), process.children()))
            .toList();
    processes.forEach(process -> Signal.HUP.sendTo(process.pid()));
    waitForRack(fileSystem, "/west/1");
    Polling.waitUntil("an excluded node", TIMEOUT, () -> !getNode(fileSystem).isInService());
    runTool("admin status", "--wait", "120");
    assertThat(processes).allMatch(ProcessHandle::isAlive);

    Files.writeString(excludeFile, "");
    runDfsAdmin("-refreshNodes");
    assertThat(getNode(fileSystem).isInService()).isTrue();
    checkSlowRefresh(excludeFile);
  }

  /** Each read of the named pipe takes twice the client's timeout. */
  private void checkSlowRefresh(Path excludeFile) throws Exception {
    Files.delete(excludeFile);
    Commands.runCommand(List.of("mkfifo", excludeFile.toString()), Map.of()).getOutputOrThrow();
    String script = "while :; do exec 3>\"$0\"; sleep 2; exec 3>&-; sleep 1; done";
    Process writer = new ProcessBuilder("sh", "-c", script, excludeFile.toString()).start();
    try {
      runDfsAdmin("-refreshNodes");
    } finally {
      writer.destroyForcibly().waitFor();
    }
    Files.delete(excludeFile);
    Files.createFile(excludeFile);
  }

  private static boolean fails(Callable<?> call) throws Exception {
    try {
      call.call();
      return false;
    } catch (IOException e) {
      return String.valueOf(e.getMessage()).contains("not impersonate");
    }
  }

  private static DatanodeInfo getNode(DistributedFileSystem fileSystem) throws IOException {
    return fileSystem.getDataNodeStats()[0];
  }

  private static void waitForRack(DistributedFileSystem fileSystem, String rack) {
    Polling.waitUntil(
        "the rack " + rack,
        TIMEOUT,
        () ->
            Stream.of(fileSystem.getDataNodeStats())
                .anyMatch(node -> node.getNetworkLocation().equals(rack)));
  }

  private void editConfig(String... overrides) throws IOException {
    Files.writeString(
        configFile, ClusterConfig.applyOverrides(Files.readString(configFile), List.of(overrides)));
  }

  private int callDfsAdmin(String... arguments) throws Exception {
    Configuration configuration = cluster.loadClientConfiguration();
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    var admin = new DFSAdmin(configuration);
    try {
      return admin.run(arguments);
    } finally {
      admin.close();
    }
  }

  private void runDfsAdmin(String... arguments) throws Exception {
    assertThat(callDfsAdmin(arguments)).as("dfsadmin %s", List.of(arguments)).isZero();
  }

  private String runTool(String command, String... arguments) {
    return LocalCluster.runQjfs(
            Stream.of(
                    command.split(" ", -1),
                    new String[] {"--dir", cluster.getDirectory().toString()},
                    arguments)
                .flatMap(Stream::of)
                .toArray(String[]::new))
        .getOutputOrThrow();
  }
}
