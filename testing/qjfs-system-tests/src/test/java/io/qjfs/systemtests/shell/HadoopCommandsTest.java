package io.qjfs.systemtests.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.HadoopTools;
import io.qjfs.systemtests.TestClusters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.hdfs.tools.DFSAdmin;
import org.apache.hadoop.hdfs.tools.DFSHAAdmin;
import org.apache.hadoop.hdfs.tools.GetGroups;
import org.apache.hadoop.hdfs.tools.snapshot.LsSnapshot;
import org.apache.hadoop.hdfs.tools.snapshot.SnapshotDiff;
import org.apache.hadoop.util.Tool;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Every {@code hdfs dfs} command, the snapshot tools, and {@code hdfs dfsadmin}. */
@Isolated("Hadoop's tools print to System.out")
class HadoopCommandsTest {
  private static final String CONTENT = "first line\nsecond line\n";

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;
  private static Configuration configuration;
  private static Path localFile;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestClusters.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", "--data-nodes", "1")
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig("namespace.trash-interval", "60m")
            // The other tests with Apache DataNodes use the default.
            .setConfig("namespace.close-waits-for-report", "false")
            .setConfig("security.user-groups.alice", "[staff, analysts]")
            .start();
    cluster.waitUntilHealthy();
    configuration = loadToolConfiguration();
    configuration.setInt("dfs.replication", 1);
    // The cache key is the nameservice URI, which the clusters of other tests share.
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    localFile = Files.writeString(directory.resolve("input.txt"), CONTENT);
  }

  @Test
  void copiesAndPrintsData() throws Exception {
    Path movedFile = Files.writeString(directory.resolve("moved.txt"), CONTENT);
    runShell("-mkdir /data");
    runShell("-put " + localFile + " /data/a");
    runShell("-copyFromLocal -l " + localFile + " /data/b");
    runShell("-moveFromLocal " + movedFile + " /data/c");
    runShell("-cp -ptopax /data/a /data/d");

    for (String command :
        List.of("-cat /data/a", "-text /data/b", "-head /data/c", "-tail /data/d")) {
      assertThat(runShell(command)).isEqualTo(CONTENT);
    }
    assertThat(runShell("-checksum /data/d").split("\t")[2])
        .isEqualTo(runShell("-checksum /data/a").split("\t")[2]);
    for (String command : List.of("get", "copyToLocal")) {
      runShell("-" + command + " /data/a " + directory.resolve(command));
      assertThat(directory.resolve(command)).hasContent(CONTENT);
    }
    runShell("-getmerge /data " + directory.resolve("merged"));
    assertThat(directory.resolve("merged")).hasContent(CONTENT.repeat(4));
  }

  @Test
  void appendsConcatenatesAndTruncates() throws Exception {
    runShell("-appendToFile " + localFile + " /edit/a");
    runShell("-cp /edit/a /edit/b");
    runShell("-cp /edit/a /edit/c");
    runShell("-appendToFile " + localFile + " /edit/a");
    runShell("-appendToFile -n " + localFile + " /edit/a");
    runShell("-concat /edit/a /edit/b /edit/c");
    assertThat(runShell("-cat /edit/*")).isEqualTo(CONTENT.repeat(5));

    runShell("-truncate -w 5 /edit/a");

    assertThat(runShell("-cat /edit/*")).isEqualTo("first");
  }

  @Test
  void keepsAndComparesSnapshots() throws Exception {
    for (String name : List.of("appended", "deleted", "moved", "truncated")) {
      runShell("-appendToFile " + localFile + " /kept/" + name);
    }
    runAdmin("-allowSnapshot /kept");
    runShell("-createSnapshot /kept draft");
    runShell("-renameSnapshot /kept draft first");
    runShell("-appendToFile " + localFile + " /kept/appended");
    runShell("-rm -skipTrash /kept/deleted");
    runShell("-mv /kept/moved /kept/renamed");
    runShell("-truncate -w 5 /kept/truncated");
    runShell("-createSnapshot /kept second");

    assertThat(runShell("-cat /kept/.snapshot/first/*")).isEqualTo(CONTENT.repeat(4));
    assertThat(runShell("-cat /kept/*")).isEqualTo(CONTENT.repeat(3) + "first");
    assertThat(runShell("-checksum /kept/.snapshot/first/appended").split("\t")[2])
        .isEqualTo(runShell("-checksum /kept/renamed").split("\t")[2]);
    for (String later : List.of("second", ".")) {
      assertThat(runTool(new SnapshotDiff(), "/kept first " + later, 0).lines().skip(1))
          .containsExactly(
              "M\t.",
              "-\t./deleted",
              "R\t./moved -> ./renamed",
              "M\t./appended",
              "M\t./truncated",
              "");
    }
    assertThat(runTool(new LsSnapshot(), "/kept", 0))
        .contains("/kept/.snapshot/first", "/kept/.snapshot/second");
    assertThat(runFailingShell("-rm -r -skipTrash /kept")).contains("already has snapshots");
    runShell("-deleteSnapshot /kept first");
    runShell("-deleteSnapshot /kept second");
    runAdmin("-disallowSnapshot /kept");
  }

  @Test
  void listsMovesAndRemoves() throws Exception {
    runShell("-mkdir -p /tree/a/b /tree/empty");
    runShell("-put " + localFile + " /tree/a/b/file");
    runShell("-touchz /tree/zero");
    runShell("-mv /tree/a/b /tree/zero /tree/empty");
    runShell("-rmdir /tree/a");

    assertThat(runShell("-ls -R -C /tree").lines())
        .containsExactly("/tree/empty", "/tree/empty/b", "/tree/empty/b/file", "/tree/empty/zero");
    assertThat(runShell("-find /tree -name f*")).isEqualTo("/tree/empty/b/file\n");
    assertThat(runShell("-count /tree")).isEqualToNormalizingWhitespace("3 2 23 /tree");
    assertThat(runShell("-du -s /tree")).isEqualToNormalizingWhitespace("23 23 /tree");
    assertThat(runShell("-df /")).containsPattern("hdfs://\\S+ +[1-9]");
    runShell("-test -z /tree/empty/zero");
    assertThat(runFailingShell("-rmdir /tree")).contains("not empty");
    runShell("-rm -r -skipTrash /tree");
    runFailingShell("-test -e /tree");
  }

  @Test
  void changesAttributes() throws Exception {
    runShell("-put " + localFile + " /attributes");
    runShell("-chmod 640 /attributes");
    runShell("-chown alice /attributes");
    runShell("-chgrp staff /attributes");
    runShell("-setrep 2 /attributes");
    runShell("-touch -m -t 20200615:120000 /attributes");
    assertThat(runShell("-stat %a,%u,%g,%r,%y /attributes"))
        .startsWith("640,alice,staff,2,2020-06-1");

    runShell("-setfacl -m user:bob:rw- /attributes");
    assertThat(runShell("-getfacl /attributes"))
        .contains("user::rw-\nuser:bob:rw-\ngroup::r--\nmask::rw-\nother::---");
    assertThat(runShell("-ls /attributes")).startsWith("-rw-rw----+");
    runShell("-setfacl -b /attributes");
    assertThat(runShell("-ls /attributes")).startsWith("-rw-r----- ");

    runShell("-setfattr -n user.sample -v NA12878 /attributes");
    assertThat(runShell("-getfattr -d /attributes")).contains("user.sample=\"NA12878\"");
    runShell("-setfattr -x user.sample /attributes");
    assertThat(runShell("-getfattr -d /attributes")).doesNotContain("user.sample");
  }

  @Test
  void movesToTrashAndExpunges() throws Exception {
    String trashPath = "/user/" + System.getProperty("user.name") + "/.Trash/Current/obsolete";
    runShell("-put " + localFile + " /obsolete");

    runShell("-rm /obsolete");

    assertThat(runShell("-cat " + trashPath)).isEqualTo(CONTENT);
    runShell("-expunge -immediate");
    runFailingShell("-test -e " + trashPath);
  }

  @Test
  void setsEnforcesAndClearsQuotas() throws Exception {
    runShell("-mkdir /quota");
    runAdmin("-setQuota 2 /quota");
    runAdmin("-setSpaceQuota 1k /quota");
    assertThat(runShell("-count -u /quota")).isEqualToNormalizingWhitespace("2 1 1024 1024 /quota");
    assertThat(runFailingShell("-mkdir -p /quota/a/b")).contains("name quota of /quota");
    assertThat(runFailingShell("-put " + localFile + " /quota/file")).contains("space quota");

    runAdmin("-clrQuota /quota");
    runAdmin("-clrSpaceQuota /quota");

    runShell("-mkdir -p /quota/a/b");
    runShell("-put " + localFile + " /quota/file");
  }

  @Test
  void reportsStorageNodes() throws Exception {
    assertThat(runAdmin("-report"))
        .contains("Live datanodes (1)", "Missing blocks: 0")
        .containsPattern("Configured Capacity: [1-9]");
  }

  @Test
  void printsGroups() throws Exception {
    var output = new ByteArrayOutputStream();
    var tool = new GetGroups(configuration, new PrintStream(output, true, UTF_8));
    runTool(tool, "alice qjfs-missing-user root", 0);
    assertThat(output.toString(UTF_8))
        .startsWith("alice : staff analysts\nqjfs-missing-user :\nroot : root");
  }

  @Test
  void listsOpenFiles() throws Exception {
    try (FileSystem fileSystem = FileSystem.get(configuration);
        var _ = fileSystem.create(new org.apache.hadoop.fs.Path("/open/file"))) {
      assertThat(runAdmin("-listOpenFiles -path /open"))
          .containsPattern("127.0.0.1\\s+DFSClient_\\S+\\s+/open/file");
    }
    assertThat(runAdmin("-listOpenFiles")).doesNotContain("/open/file");
  }

  @Test
  void copiesRawAttributesBetweenRawPaths() throws Exception {
    runShell("-mkdir /raw");
    runShell("-put " + localFile + " /raw/a");
    runShell("-setfattr -n raw.key -v value /.reserved/raw/raw/a");

    runShell("-cp /.reserved/raw/raw/a /.reserved/raw/raw/b");

    assertThat(runShell("-cat /raw/b")).isEqualTo(CONTENT);
    assertThat(runShell("-getfattr -d /.reserved/raw/raw/b")).contains("raw.key");
    assertThat(runShell("-getfattr -d /raw/b")).doesNotContain("raw.key");
    assertThat(runShell("-ls -C /.reserved/raw/raw/*")).hasLineCount(2);
  }

  @Test
  void safeModeSurvivesFailoverAndAllowsSaveNamespace() throws Exception {
    String active = cluster.waitUntilHealthy().active();
    assertThat(runAdmin("-safemode enter")).contains("Safe mode is ON");
    assertThat(runAdmin("-saveNamespace").lines())
        .hasSize(2)
        .allMatch(line -> line.startsWith("Save namespace successful"));

    cluster.killNode(active);

    assertThat(runFailingShell("-mkdir /safe")).contains("safe mode");
    runShell("-ls /");
    cluster.startNode(active);
    cluster.waitUntilHealthy();
    // A standby answers from its own state, and counts as ready while it is slightly behind.
    Polling.waitUntil(
        "the standby's replay",
        Duration.ofSeconds(30),
        () -> !runAdmin("-safemode get").contains("OFF"));
    assertThat(runAdmin("-safemode get").lines())
        .hasSize(2)
        .allMatch(line -> line.startsWith("Safe mode is ON"));
    runAdmin("-safemode leave");
    runShell("-mkdir /safe");
  }

  @Test
  void haadminFailsOverWithTheGeneratedFiles() throws Exception {
    String active = cluster.waitUntilHealthy().active();
    String standby = cluster.waitForStandby();
    runTool(new DFSHAAdmin(), "-failover " + active + " " + standby, 0);
    assertThat(cluster.waitUntilHealthy().active()).isEqualTo(standby);
  }

  private static String runShell(String arguments) throws Exception {
    return runTool(new FsShell(), arguments, 0);
  }

  private static String runFailingShell(String arguments) throws Exception {
    return runTool(new FsShell(), arguments, 1);
  }

  private static String runAdmin(String arguments) throws Exception {
    return runTool(new DFSAdmin(), arguments, 0);
  }

  /** Returns the standard output of a successful command, or the error output of a failed one. */
  private static String runTool(Tool tool, String arguments, int expectedExitCode)
      throws Exception {
    Commands.Result result = HadoopTools.runTool(configuration, tool, arguments);
    assertThat(result.exitCode()).as("%s: %s", arguments, result).isEqualTo(expectedExitCode);
    return expectedExitCode == 0 ? result.output() : result.errorOutput();
  }

  /** Like separate processes, commands must not share a connection to a server that has died. */
  private static Configuration loadToolConfiguration() {
    Configuration configuration = cluster.loadClientConfiguration();
    configuration.setInt("ipc.client.connection.maxidletime", 100);
    return configuration;
  }
}
