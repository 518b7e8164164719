package io.qjfs.systemtests.operations;

import static io.qjfs.systemtests.InstalledPrograms.assumeInstalled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarFile;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator sees of a running cluster. */
@Timeout(300)
class MonitoringTest {
  /** Hadoop's three jars hold the generated messages; none of their dependencies is needed. */
  private static final String SERVER_JAR_PATTERN =
      "(qjfs-(common|journal|checkpoint|store|rpc|blocks|namespace|server)"
          + "|hadoop-(common|hdfs|hdfs-client|shaded-protobuf_\\w+)|netty-[a-z-]+"
          + "|(jackson|jctools|logback|prometheus|slf4j|snakeyaml)-[\\w-]+|bc\\w+-jdk18on"
          + "|agrona|HdrHistogram|jspecify|picocli|uplot)"
          + "-[\\d.]+(Final)?(-linux-\\w+)?\\.jar";

  private static final Path RULE_DIRECTORY = Path.of("../../distribution/prometheus");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path temporaryDirectory;

  private static LocalCluster cluster;
  private static ClusterConfig config;
  private static String directoryOption;

  @BeforeAll
  static void startCluster() {
    Path directory = temporaryDirectory.resolve("a cluster");
    // The long lease prevents unplanned failovers on an overloaded test machine.
    cluster =
        LocalCluster.newBuilder(directory)
            .setConfig("journal.lease-timeout", "2s")
            .setConfig("cluster-id", "monitoring-test")
            .addArguments("--generate-scale=0.00001")
            .setConfig("storage.heartbeat-interval", "200ms")
            .start();
    config = ClusterConfig.load(directory.resolve("qjfs.yaml"));
    directoryOption = "--dir=" + directory;
  }

  @AfterAll
  static void stopClusterWithFrozenNode() {
    cluster.freezeNode("jn1");
    cluster.close();
    assertThat(cluster.getStatus().nodes())
        .allMatch(node -> node.state().equals("down") && node.json().get("pid").isNull());
    assertThat(config.journal().markDirectory()).doesNotExist();
  }

  @BeforeEach
  void waitUntilHealthy() {
    cluster.waitUntilHealthy();
  }

  private static String getUrl(String id, String path) {
    return "http://127.0.0.1:" + config.getServer(id).httpPort() + path;
  }

  private static HttpResponse<String> sendRequest(String method, String id, String path)
      throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(getUrl(id, path)))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static String runProgram(String... command) {
    return Commands.runCommand(List.of(command), Map.of()).getOutputOrThrow();
  }

  @Test
  void explainsWhyFailoverIsImpossible() {
    assertThat(
            LocalCluster.runQjfs("admin", "status", directoryOption, "--wait=120")
                .getOutputOrThrow())
        .startsWith("Clients are being served by ns")
        .contains("\nFailover is possible now", "8 live");
    String standbyId = cluster.waitForStandby();
    cluster.freezeNode(standbyId);
    try {
      assertThat(cluster.getStatus().getNode(standbyId).state()).isEqualTo("unreachable");
      Commands.Result result = LocalCluster.runQjfs("admin", "status", directoryOption, "--json");
      assertThat(result.exitCode()).isEqualTo(ExitCodes.CHECK_FAILED);
      assertThat(Json.MAPPER.readTree(result.output()).at("/readiness/obstacles").toString())
          .contains(standbyId + " is unreachable");
    } finally {
      cluster.resumeNode(standbyId);
    }
  }

  @Test
  void servesReadOnlyHealthEndpoints() throws Exception {
    assertThat(sendRequest("GET", "ns1", "/health").statusCode()).isEqualTo(200);
    assertThat(sendRequest("GET", "jn1", "/ready").body()).isEqualTo("up\n");
    assertThat(sendRequest("POST", "ns1", "/status.json").statusCode()).isEqualTo(405);
    assertThat(sendRequest("GET", "ns1", "/v1/failover").statusCode()).isEqualTo(404);
  }

  @Test
  void exportsEveryMetricThatAlertsUse() throws Exception {
    String metrics =
        sendRequest("GET", "ns1", "/metrics").body() + sendRequest("GET", "jn1", "/metrics").body();
    String rules = Files.readString(RULE_DIRECTORY.resolve("alerts.yaml"));
    assertThat(metrics)
        .contains(
            Pattern.compile("qjfs_\\w+")
                .matcher(rules)
                .results()
                .map(name -> name.group() + "{")
                .toList());
    assertThat(Files.readString(Path.of("../../docs/manual/runbook.md")))
        .contains(
            Pattern.compile("Qjfs\\w+").matcher(rules).results().map(MatchResult::group).toList());
  }

  @Test
  void passesPromtoolChecks() throws Exception {
    assumeInstalled("promtool");
    runProgram("promtool", "test", "rules", RULE_DIRECTORY.resolve("alerts-test.yaml").toString());
    for (String id : List.of(cluster.waitForActive(), "jn1")) {
      Path file =
          Files.writeString(
              temporaryDirectory.resolve("metrics"), sendRequest("GET", id, "/metrics").body());
      runProgram("sh", "-c", "promtool check metrics < \"$0\"", file.toString());
    }
  }

  @Test
  void topNamesTheBusiestUserAndMethod() throws IOException {
    var top =
        CompletableFuture.supplyAsync(
            () -> LocalCluster.runQjfs("admin", "top", directoryOption, "--seconds=1"));
    try (FileSystem fileSystem = cluster.openFileSystem("carol")) {
      while (!top.isDone()) {
        fileSystem.getFileStatus(new org.apache.hadoop.fs.Path("/"));
      }
    }

    assertThat(top.join().getOutputOrThrow())
        .containsPattern("LATENCY\ncarol +getFileInfo +\\S+ +100.0%");
  }

  @Test
  void topAndTheMetricsNameTheJobOfACallerContext() throws Exception {
    var top =
        CompletableFuture.supplyAsync(
            () -> LocalCluster.runQjfs("admin", "top", directoryOption, "--seconds=1"));
    try (FileSystem fileSystem = cluster.openFileSystem("dave")) {
      for (int task = 0; !top.isDone(); task++) {
        CallerContext.setCurrent(
            new CallerContext.Builder("SPARK_TASK_\"a\"\n_JId_0_TId_" + task).build());
        fileSystem.getFileStatus(new org.apache.hadoop.fs.Path("/"));
      }
    } finally {
      CallerContext.setCurrent(null);
    }

    assertThat(top.join().getOutputOrThrow())
        .containsPattern("LATENCY\ndave +SPARK_TASK_\"a\"\\? +\\S+ +100.0%");
    String activeId = cluster.waitForActive();
    String metrics =
        Polling.waitForValue(
            "the user's rate",
            StockClientLoad.TIMEOUT,
            () -> sendRequest("GET", activeId, "/metrics").body(),
            text -> text.contains("user=\"dave\""));
    assertThat(metrics)
        .contains("context=\"SPARK_TASK_\\\"a\\\"\\n\"", "qjfs_pending_deletion_replicas{")
        .containsPattern("qjfs_method_calls_total.*method=\"getFileInfo\"");
  }

  @Test
  void servesTheBeansOfANameNode() throws Exception {
    String activeId = cluster.waitForActive();
    String prefix = "/jmx?qry=Hadoop:service=NameNode,name=";
    assertThat(getBeans(activeId, prefix + "NameNodeStatus").at("/0/State").asString())
        .isEqualTo("active");
    assertThat(
            getBeans(cluster.waitForStandby(), prefix + "FSNamesystem*").findValues("tag.HAState"))
        .map(JsonNode::asString)
        .containsExactly("standby");
    JsonNode info =
        getBeans(activeId, "/jmx?get=Hadoop:service=NameNode,name=NameNodeInfo::LiveNodes");
    assertThat(info.get(0).propertyNames()).containsExactly("name", "LiveNodes");
    assertThat(Json.MAPPER.readTree(info.at("/0/LiveNodes").asString()).findValues("adminState"))
        .hasSize(8);
    assertThat(getBeans(activeId, "/jmx").findValues("VolumeFailuresTotal")).hasSize(2);
    assertThat(getBeans(activeId, prefix + "ECBlockGroupsState").get(0).propertyNames())
        .contains("LowRedundancyECBlockGroups", "MissingECBlockGroups", "CorruptECBlockGroups");
    assertThat(getBeans(activeId, prefix + "Unknown")).isEmpty();
    assertThat(sendRequest("GET", activeId, "/jmx?qry=no-colon").statusCode()).isEqualTo(400);
  }

  private static JsonNode getBeans(String id, String path) throws Exception {
    return Json.MAPPER.readTree(sendRequest("GET", id, path).body()).get("beans");
  }

  @Test
  void inventoryListsTheCurrentNamespaceOfAStandby() throws IOException {
    Path file = temporaryDirectory.resolve("inventory.csv");
    try (FileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/just-created"));
      LocalCluster.runQjfs("inventory", directoryOption, "--output=" + file).getOutputOrThrow();

      assertThat(Files.readAllLines(file))
          .hasSize(
              1
                  + (int)
                      fileSystem
                          .getContentSummary(new org.apache.hadoop.fs.Path("/"))
                          .getFileAndDirectoryCount())
          .anyMatch(line -> line.startsWith("\"/just-created\",\"true\""));
    }
    LocalCluster.runQjfs("inventory", directoryOption, "--output=" + file + ".parquet")
        .getOutputOrThrow();
  }

  @Test
  void auditsChangesAndDeniedReadsOnly() throws Exception {
    var path = new org.apache.hadoop.fs.Path("/confidential");
    try (FileSystem superuser = cluster.openFileSystem();
        FileSystem otherUser = cluster.openFileSystem("bob")) {
      superuser.mkdirs(path, new FsPermission("700"));
      superuser.getFileStatus(path);
      assertThatThrownBy(() -> otherUser.listStatus(path))
          .isInstanceOf(AccessControlException.class);
    }
    String id = cluster.waitForActive();
    Path file = cluster.getDataDirectory(id).resolve("audit/audit-" + id + "-0000000001.jsonl");
    String entries =
        Polling.waitForValue(
            "the audit entry",
            StockClientLoad.TIMEOUT,
            () -> Files.readString(file),
            text -> text.contains("bob") && text.endsWith("\n"));
    assertThat(entries)
        .containsPattern("mkdirs.*/confidential")
        .containsPattern("bob.*getListing.*AccessControlException.*/confidential")
        .doesNotContain("getFileInfo");
    assertThat(sendRequest("GET", id, "/status.json").body())
        .contains("readiness")
        .doesNotContain("confidential");
  }

  @Test
  void runsHadoopTools() {
    assertThat(LocalCluster.runQjfs("dfs", directoryOption, "-ls", "-h", "/").getOutputOrThrow())
        .contains("drwx");
    assertThat(LocalCluster.runQjfs("dfsadmin", directoryOption, "-report").getOutputOrThrow())
        .contains("Live datanodes (8)");
    assertThat(
            LocalCluster.runQjfs("haadmin", directoryOption, "-getAllServiceState")
                .getOutputOrThrow())
        .contains("active", "standby");
  }

  @Test
  void refusesSecondProcessOnDataDirectory() {
    assertThat(LocalCluster.runQjfs("journal-server", directoryOption, "--id=jn1").errorOutput())
        .contains("locked by another process");
  }

  @Test
  void runsFromUnpackedTarballThroughSymbolicLink() throws IOException {
    String release = LocalCluster.runQjfs("--version").getOutputOrThrow().strip().replace(' ', '-');
    Path tarball = Path.of("../../qjfs-cli/target", release + ".tar.gz");
    assumeTrue(Files.exists(tarball), "-Dquick builds no tarball");
    Path installation = Files.createDirectory(temporaryDirectory.resolve("an installation"));
    runProgram(
        "tar", "-xf", tarball.toString(), "--strip-components=1", "-C", installation.toString());
    Path link =
        Files.createSymbolicLink(
            temporaryDirectory.resolve("qjfs"), installation.resolve("bin/qjfs"));
    assertThat(runProgram(link.toString(), "admin", "verify", directoryOption)).contains("ok");
    assertThat(runProgram(link.toString(), "dfs", directoryOption, "-ls", "/")).contains("Found");
    assertThat(runProgram(link.toString(), "cluster", "status", directoryOption))
        .contains("active");

    try (JarFile serverJar = new JarFile(installation.resolve("lib/qjfs-cli.jar").toFile())) {
      assertThat(serverJar.getManifest().getMainAttributes().getValue("Class-Path").split(" "))
          .as("the class path of servers")
          .allMatch(name -> Files.exists(installation.resolve("lib", name)))
          .allSatisfy(name -> assertThat(name).matches(SERVER_JAR_PATTERN));
    }
  }
}
