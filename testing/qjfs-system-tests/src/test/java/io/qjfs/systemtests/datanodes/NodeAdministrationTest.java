package io.qjfs.systemtests.datanodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo.AdminStates;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.tools.DFSck;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Hadoop's administration tools against three Apache DataNodes. */
@Timeout(300)
class NodeAdministrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final byte[] DATA = "content".getBytes(UTF_8);

  @TempDir private java.nio.file.Path directory;
  private LocalCluster cluster;
  private DistributedFileSystem fileSystem;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        LocalCluster.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", "--data-nodes", "3")
            .setConfig("storage.heartbeat-interval", "250ms")
            .setConfig("storage.stale-timeout", "3s")
            .setConfig("storage.dead-timeout", "5s")
            .setConfig("storage.transfer-timeout", "10s")
            .setConfig("storage.exclude-file", directory.resolve("exclude"))
            .start();
    fileSystem = cluster.openFileSystem();
    Polling.waitUntil(
        "three live nodes", TIMEOUT, () -> listNodes(DatanodeReportType.LIVE).size() == 3);
  }

  @AfterEach
  void stopCluster() throws IOException {
    try (LocalCluster _ = cluster) {
      fileSystem.close();
    }
  }

  @Test
  void retiresANodeAcrossAFailoverAndARestart() throws Exception {
    cluster.waitForStandby();
    DatanodeInfo retired;
    try (FSDataOutputStream stream = fileSystem.create(new Path("/single"), (short) 1)) {
      stream.write(DATA);
      stream.hflush();
      retired = getHolder();
      assertThatThrownBy(fileSystem::refreshNodes).hasMessageContaining("storage.exclude-file");
      Files.writeString(directory.resolve("exclude"), retired.getXferAddr());
      runTool("dfsadmin", "-refreshNodes").getOutputOrThrow();
      cluster.killNode(cluster.waitForActive());
      assertThat(
              runTool("dfsadmin", "-listOpenFiles", "-blockingDecommission", "-path", "/")
                  .getOutputOrThrow())
          .contains("/single");
      assertThat(runFsck(0, "/", "-openforwrite")).containsPattern("/single .*OPENFORWRITE");
      assertThat(listNodes(DatanodeReportType.DECOMMISSIONING)).containsExactly(retired);
    }
    waitForState(retired, AdminStates.DECOMMISSIONED);
    assertThat(runTool("fsck", "/", "-files", "-blocks", "-racks").getOutputOrThrow())
        .contains("Live_repl=1", "/default-rack/" + retired.getXferAddr() + " (DECOMMISSIONED)");

    cluster.killNodes(List.of(findNodeId(retired), cluster.waitForActive()));
    cluster.startNode("ns1");
    cluster.startNode("ns2");
    cluster.waitForStandby();
    Polling.waitUntil(
        "one dead node",
        TIMEOUT,
        () -> listNodes(DatanodeReportType.DEAD).equals(List.of(retired)));
    assertThat(runTool("dfsadmin", "-report", "-dead").getOutputOrThrow())
        .contains("Decommission Status : Decommissioned");
    try (FSDataInputStream input = fileSystem.open(new Path("/single"))) {
      assertThat(input.readAllBytes()).isEqualTo(DATA);
    }
    refreshNodes("");
    assertThat(listNodes(DatanodeReportType.ALL)).hasSize(2).doesNotContain(retired);

    checkMaintenance();
    checkRefusals();
    checkMissingBlock();
  }

  private void checkMaintenance() throws Exception {
    DatanodeInfo holder = getHolder();
    String template =
        "[{\"hostName\": \"%s\", \"port\": %d, \"adminState\": \"IN_MAINTENANCE\","
            + " \"maintenanceExpireTimeInMS\": %d}]";
    refreshNodes(template.formatted(holder.getIpAddr(), holder.getXferPort(), Long.MAX_VALUE));
    waitForState(holder, AdminStates.IN_MAINTENANCE);
    assertThat(listNodes(DatanodeReportType.IN_MAINTENANCE)).containsExactly(holder);
    assertThat(getHolder()).isNotEqualTo(holder);
    refreshNodes(
        template.formatted(
            holder.getIpAddr(), holder.getXferPort(), System.currentTimeMillis() + 1000));
    waitForState(holder, AdminStates.NORMAL);
  }

  private void checkRefusals() throws Exception {
    assertThat(runFsck(-1, "/", "-delete")).contains("does not support the fsck option -delete");
    fileSystem.setPermission(new Path("/single"), new FsPermission("600"));
    UserGroupInformation alice = UserGroupInformation.createRemoteUser("alice");
    assertThat(KerberosRealm.runAs(alice, () -> runFsck(-1, "/")))
        .contains("Permission denied: user=alice");
    assertThat(KerberosRealm.runAs(alice, () -> runFsck(-1, "/", "-list-corruptfileblocks")))
        .contains("Permission denied");
    java.nio.file.Path auditDirectory =
        cluster.getDataDirectory(cluster.waitForActive()).resolve("audit");
    Polling.waitUntil(
        "an audit entry", TIMEOUT, () -> containsText(auditDirectory, "\"method\":\"fsck\""));
  }

  private void checkMissingBlock() throws Exception {
    assertThat(runFsck(0, "/", "-list-corruptfileblocks")).contains("has 0 CORRUPT blocks");
    for (DatanodeInfo node : listNodes(DatanodeReportType.LIVE)) {
      cluster.killNode(findNodeId(node));
    }
    Polling.waitUntil("no live node", TIMEOUT, () -> listNodes(DatanodeReportType.LIVE).isEmpty());
    Polling.waitUntil(
        "a corrupt file", TIMEOUT, () -> fileSystem.listCorruptFileBlocks(new Path("/")).hasNext());
    assertThat(runFsck(1, "/")).contains("/single: MISSING 1 blocks");
    assertThat(runFsck(-1, "/", "-list-corruptfileblocks"))
        .contains("\t/single\n", "has 1 CORRUPT blocks");
  }

  private DatanodeInfo getHolder() throws IOException {
    return fileSystem.getClient().getLocatedBlocks("/single", 0).get(0).getLocations()[0];
  }

  private List<DatanodeInfo> listNodes(DatanodeReportType type) throws IOException {
    return List.of(fileSystem.getDataNodeStats(type));
  }

  private void refreshNodes(String fileContent) throws IOException {
    Files.writeString(directory.resolve("exclude"), fileContent);
    fileSystem.refreshNodes();
  }

  private void waitForState(DatanodeInfo node, AdminStates state) {
    Polling.waitUntil(
        node + " is " + state,
        TIMEOUT,
        () ->
            listNodes(DatanodeReportType.ALL).stream()
                .anyMatch(each -> each.equals(node) && each.getAdminState() == state));
  }

  private String findNodeId(DatanodeInfo node) throws IOException {
    for (String id : LocalCluster.createIds("dn", 3)) {
      if (containsText(cluster.getDataDirectory(id), "datanodeUuid=" + node.getDatanodeUuid())) {
        return id;
      }
    }
    throw new AssertionError("No data directory belongs to node=" + node);
  }

  /** Searches the audit logs and VERSION files below {@code root}. */
  private static boolean containsText(java.nio.file.Path root, String text) throws IOException {
    try (var files =
        Files.find(
            root,
            3,
            (file, attributes) ->
                attributes.isRegularFile() && file.toString().matches(".*/(VERSION|audit/.*)"))) {
      for (var file : files.toList()) {
        if (Files.readString(file).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }

  private Commands.Result runTool(String tool, String... arguments) {
    return LocalCluster.runQjfs(
        Stream.concat(
                Stream.of(tool, "--dir", cluster.getDirectory().toString()), Stream.of(arguments))
            .toArray(String[]::new));
  }

  private String runFsck(int expectedExitCode, String... arguments) throws IOException {
    var output = new ByteArrayOutputStream();
    Configuration configuration = cluster.loadClientConfiguration();
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    int exitCode = new DFSck(configuration, new PrintStream(output, true, UTF_8)).run(arguments);
    assertThat(exitCode).as("%s", output.toString(UTF_8)).isEqualTo(expectedExitCode);
    return output.toString(UTF_8);
  }
}
