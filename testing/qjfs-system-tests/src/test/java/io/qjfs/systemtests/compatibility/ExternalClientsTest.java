package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.InstalledPrograms.assumeInstalled;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.util.VersionInfo;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified programs from other projects, across failovers where they support one. */
@Timeout(900)
class ExternalClientsTest {
  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", "--namespace-servers", "3", "--data-nodes", "1")
            .setConfig("storage.heartbeat-interval", "1s")
            .start();
  }

  @BeforeEach
  void restartKilledServers() {
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
  }

  @Test
  void haadminReportsStatesAndFailsOver() {
    String active = cluster.waitForActive();
    String standby = cluster.waitForStandby();
    assertThat(runHaadmin("-getServiceState " + active)).isEqualTo("active");
    assertThat(runHaadmin("-getAllServiceState")).containsOnlyOnce("active").contains("standby");
    runHaadmin("-checkHealth " + standby);

    runHaadmin("-failover " + active + " " + standby);

    assertThat(runHaadmin("-getServiceState " + standby)).isEqualTo("active");
    assertThat(runHaadmin("-getServiceState " + active)).isEqualTo("standby");
  }

  private static String runHaadmin(String arguments) {
    return LocalCluster.runQjfs(
            ("haadmin --dir " + cluster.getDirectory() + " " + arguments).split(" "))
        .getOutputOrThrow()
        .strip();
  }

  @Test
  void throughputBenchmarkRunsEveryClientOperation() throws IOException {
    runThroughputBenchmark(
        "client-operations",
        "create -close -files 500",
        "mkdirs -dirs 500",
        "open -files 500",
        "fileStatus -files 500",
        "append -files 500",
        "rename -files 500",
        "delete -files 500",
        "clean");
  }

  @ExpectedFailure(
      "does not serve protocol=org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol")
  void throughputBenchmarkRunsBlockReports() {
    String operation =
        "blockReport -datanodes 4 -reports 3 -blocksPerReport 30 -blocksPerFile 2 -blockSize 1m";
    assertThatCode(() -> runThroughputBenchmark("block-reports", operation))
        .doesNotThrowAnyException();
  }

  private static void runThroughputBenchmark(String clusterName, String... operations)
      throws IOException {
    String version = VersionInfo.getVersion();
    String classpath =
        ExternalPrograms.resolveClasspath(
            directory,
            "org.apache.hadoop:hadoop-common:" + version,
            "org.apache.hadoop:hadoop-common:" + version + ":tests",
            "org.apache.hadoop:hadoop-hdfs-client:" + version,
            "org.apache.hadoop:hadoop-hdfs:" + version,
            "org.apache.hadoop:hadoop-hdfs:" + version + ":tests");
    // The blockReport operation requires that its own simulated nodes are the only ones.
    try (LocalCluster empty =
        LocalCluster.newBuilder(directory.resolve(clusterName))
            .addArguments("--journal-servers=1", "--storage-nodes", "0")
            .start()) {
      for (String operation : operations) {
        String address = empty.getStatus().getNode(empty.waitForActive()).address();
        String arguments =
            "-Dlog4j.configuration=file:src/test/resources/compatibility/log4j.properties "
                + "org.apache.hadoop.hdfs.server.namenode.NNThroughputBenchmark -fs hdfs://"
                + address
                + " -op "
                + operation;
        Commands.Result result = ExternalPrograms.runJava(empty, classpath, arguments.split(" "));
        // Worker threads only log their failures.
        assertThat(result.getOutputOrThrow() + result.errorOutput())
            .as(operation)
            .contains("Ops per sec")
            .doesNotContain("Exception");
      }
    }
  }

  @Test
  void hadoop33ClientWorksAcrossKill() throws Exception {
    String classpath =
        ExternalPrograms.resolveClasspath(
            directory,
            "org.apache.hadoop:hadoop-client-api:3.3.6",
            "org.apache.hadoop:hadoop-client-runtime:3.3.6");
    var client =
        CompletableFuture.supplyAsync(
            () ->
                ExternalPrograms.runJava(
                    cluster,
                    classpath,
                    ExternalPrograms.getSourcePath("FileLifecycleClient.java")));

    killActiveOnceCreated(cluster, "/lifecycle/10", client);

    assertThat(client.get().getOutputOrThrow()).contains("Hadoop 3.3.6 verified 100 files");
  }

  @Test
  void goClientWorksBeforeAndAfterKill() throws IOException {
    String content = "0123456789".repeat(100_000);
    Path localFile = Files.writeString(directory.resolve("input.txt"), content);
    runGoClient("mkdir -p /go/a");
    runGoClient("put " + localFile + " /go/a/file");

    cluster.killNode(cluster.waitForActive());

    assertThat(runGoClient("cat /go/a/file")).isEqualTo(content);
    runGoClient("mv /go/a/file /go/moved");
    runGoClient("chmod 640 /go/moved");
    runGoClient("chown alice:staff /go/moved");
    runGoClient("touch /go/empty");
    assertThat(runGoClient("ls -l /go"))
        .containsPattern("-rw-r----- +alice +staff +1000000 .* moved")
        .contains("empty");
    assertThat(runGoClient("du -s /go")).startsWith("1000000");
    assertThat(runGoClient("checksum /go/moved")).containsPattern("^[0-9a-f]{32} ");
    assertThat(runGoClient("df")).contains("Available");
    runGoClient("truncate 0 /go/moved");
    assertThat(runGoClient("cat /go/moved")).isEmpty();
    runGoClient("rm -r /go");
    assertThat(runGoClient("ls /").lines()).doesNotContain("go");
  }

  /** The Go client has no timeout, so each call would wait until the server resumes. */
  @Test
  void goClientPassesEachFrozenServer() {
    for (String id : LocalCluster.createIds("ns", 3)) {
      long initialCount = countResets(id);
      cluster.freezeJvm(id);
      try {
        // As after a kill, this client does not repeat a call whose connection is reset.
        Polling.waitUntil(
            "the resets", Duration.ofMinutes(1), () -> countResets(id) > initialCount);
        runGoClient("mkdir /frozen-" + id);
        assertThat(runGoClient("ls /").lines()).contains("frozen-" + id);
      } finally {
        cluster.resumeNode(id);
      }
      cluster.waitUntilHealthy();
    }
  }

  private static long countResets(String id) {
    return cluster.readLog(id).lines().filter(line -> line.contains("resetCount")).count();
  }

  /** Runs Debian's hdfs-cli, whose executable is named hdfs. */
  private static String runGoClient(String arguments) {
    String executable = System.getProperty("qjfs.goClient", "/usr/bin/hdfs");
    assumeInstalled(executable);
    return Commands.runCommand(
            List.of((executable + " " + arguments).split(" ")), getGoEnvironment())
        .getOutputOrThrow();
  }

  private static Map<String, String> getGoEnvironment() {
    return Map.of("HADOOP_CONF_DIR", cluster.getDirectory().resolve("client").toString());
  }

  /** The Go library appends without a new generation stamp, and flushes without an fsync call. */
  @Test
  void newActiveRecoversTheFlushedAppendOfTheGoLibrary() throws IOException {
    String path = "/go-library";
    String content = createContent(10_000);
    Path localFile = Files.writeString(directory.resolve("appended.txt"), content);
    Path executable = ExternalPrograms.buildGoProgram(directory, "appender.go");
    var builder = new ProcessBuilder(executable.toString(), localFile.toString(), path);
    builder.environment().putAll(getGoEnvironment());
    Process appender = builder.redirectErrorStream(true).start();
    try (var fileSystem = cluster.openFileSystem()) {
      assertThat(appender.inputReader().readLine()).isEqualTo("flushed");
      Polling.waitUntil(
          "the flushed bytes",
          Duration.ofMinutes(2),
          () -> readFile(fileSystem.getClient(), path).length == 3 * content.length());
    } finally {
      appender.destroyForcibly();
    }

    assertRecoveryAfterKill(path, content.repeat(3));
  }

  /** HBase's log writer never adds a second block, so its block exceeds the block size. */
  @Test
  void newActiveRecoversEverySyncedByteOfAnHbaseLog() throws IOException {
    // This build of HBase is compiled against Hadoop 2.
    String classpath =
        ExternalPrograms.resolveClasspath(
            directory,
            "org.apache.hadoop:hadoop-client:2.10.2",
            "org.apache.hbase:hbase-asyncfs:2.6.3");
    String path = "/hbase/log";
    String content = createContent(150_000);
    Path localFile = Files.writeString(directory.resolve("log.txt"), content);
    ExternalPrograms.runJava(
            cluster,
            classpath,
            ExternalPrograms.getSourcePath("LogWriter.java"),
            localFile.toString(),
            path,
            Integer.toString(1 << 20))
        .getOutputOrThrow();

    assertRecoveryAfterKill(path, content);
  }

  /** Returns distinct lines of 10 bytes. */
  private static String createContent(int lineCount) {
    return IntStream.range(0, lineCount)
        .mapToObj("%09d\n"::formatted)
        .collect(Collectors.joining());
  }

  private static void assertRecoveryAfterKill(String path, String expected) throws IOException {
    cluster.killNode(cluster.waitForActive());
    try (var fileSystem = cluster.openFileSystem()) {
      DFSClient client = fileSystem.getClient();
      client.getNamenode().recoverLease(path, client.getClientName());
      Polling.waitUntil("lease recovery", Duration.ofMinutes(2), () -> client.isFileClosed(path));
      assertThat(client.getFileInfo(path).getLen()).isEqualTo(expected.length());
      assertThat(Arrays.mismatch(readFile(client, path), expected.getBytes(UTF_8)))
          .as("first wrong offset")
          .isEqualTo(-1);
    }
  }

  private static byte[] readFile(DFSClient client, String path) throws IOException {
    try (var input = client.open(path)) {
      return input.readAllBytes();
    }
  }

  @Test
  void sparkCommitsPartitionedParquetAcrossTwoKills() throws Exception {
    String classpath =
        ExternalPrograms.resolveClasspath(directory, "org.apache.spark:spark-sql_2.13:4.3.0");
    var job =
        CompletableFuture.supplyAsync(
            () ->
                ExternalPrograms.runJava(
                    cluster,
                    classpath,
                    "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                    ExternalPrograms.getSourcePath("ParquetJob.java")));

    killActiveOnceCreated(cluster, "/parquet/_temporary/0/_temporary", job);
    // The job commit creates the first partition directory, and then renames about 350 files.
    long killTimeMillis = killActiveOnceCreated(cluster, "/parquet/part=0", job);

    assertThat(job.get().getOutputOrThrow()).contains("[200000,19999900000,50]");
    try (var fileSystem = cluster.openFileSystem()) {
      assertThat(fileSystem.getClient().getFileInfo("/parquet/_SUCCESS").getModificationTime())
          .as("end of the job commit")
          .isGreaterThan(killTimeMillis);
      assertThat(fileSystem.getClient().exists("/parquet/_temporary")).isFalse();
    }
  }

  /** Returns the time of the kill. */
  static long killActiveOnceCreated(
      LocalCluster cluster, String path, CompletableFuture<Commands.Result> program)
      throws IOException {
    try (var fileSystem = cluster.openFileSystem()) {
      String active = cluster.waitForActive();
      while (!program.isDone() && !fileSystem.getClient().exists(path)) {
        Polling.sleepFor(Duration.ofMillis(5));
      }
      assertThat(program.getNow(null)).as("result before the kill").isNull();
      long killTimeMillis = System.currentTimeMillis();
      cluster.killNode(active);
      return killTimeMillis;
    }
  }
}
