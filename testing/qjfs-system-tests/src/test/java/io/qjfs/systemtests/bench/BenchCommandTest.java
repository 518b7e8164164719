package io.qjfs.systemtests.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.Signal;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchCommandTest {
  private static final String SCALE = "0.00001";
  private static final List<String> SHORT_RUN =
      List.of(
          "bench",
          "--json",
          "--scale=" + SCALE,
          "--load=0.005",
          "--seconds=1",
          "--warmup-seconds=0.2");

  @Test
  void failedScenarioDoesNotHideTheOthers(@TempDir Path directory) {
    // The second heavy-operations fails, because the first has deleted the subtree.
    Commands.Result run =
        runBench(
            "heavy-operations",
            "heavy-operations",
            "failover-kill",
            "report-storm",
            "methods",
            "footprint",
            "edit-replay",
            "--scenario-seconds=edit-replay=0.2",
            "--cluster-option=--set=resources.client-threads=1",
            "--dir=" + directory.resolve("cluster"));
    List<JsonNode> results = parseResults(run);
    assertThat(results)
        .as("%s", run)
        .extracting(result -> result.has("error"))
        .containsExactly(false, true, false, false, false, false, false);
    assertThat(run.exitCode()).isEqualTo(3);
    for (JsonNode result : results) {
      assertThat(result.required("wrongAnswers").asLong()).as("%s", run).isZero();
      assertThat(result.required("failedCalls").asLong()).as("%s", run).isZero();
    }
    JsonNode failover = results.get(2);
    assertThat(failover.required("failovers").asInt()).isPositive();
    assertThat(failover.required("stallMs").asDouble()).isPositive();
    assertThat(failover.required("defaultTimeoutStallMs").asDouble()).isPositive();
    assertThat(failover.required("checkpointAgeEdits").asLong()).isGreaterThanOrEqualTo(100);
    assertThat(failover.required("digestsEqual").asBoolean()).isTrue();
    assertPhases(failover);
    assertThat(run.errorOutput()).containsPattern("\\| takeover +\\|");
    assertThat(results.get(5).required("liveHeapBytes").asLong()).isPositive();
    assertThat(results.get(5).required("loadInodesPerSecond").asDouble()).isPositive();
    assertThat(results.get(6).required("replayedEdits").asLong()).isGreaterThanOrEqualTo(1800);
  }

  private static void assertPhases(JsonNode failover) {
    assertThat(failover.requiredAt("/clientsServedMs/count").asInt()).isPositive();
    JsonNode knownSeconds = failover.required("storageNodesKnownSeconds");
    assertThat(knownSeconds.required("count")).isEqualTo(failover.required("storageNodes"));
    assertThat(knownSeconds.required("half").asDouble()).isPositive();
    assertThat(failover.required("warmSeconds").asDouble())
        .isPositive()
        .isLessThanOrEqualTo(failover.required("rejoinSeconds").asDouble());
    assertThat(failover.required("phases").valueStream())
        .extracting(phase -> phase.required("name").asString())
        .startsWith("before", "takeover", "fault")
        .hasSizeGreaterThan(3);
    String returningServer = "/processes/" + failover.required("formerActive").asString();
    assertThat(failover.required("phases").valueStream().skip(3))
        .anyMatch(phase -> phase.requiredAt(returningServer + "/userCores").asDouble() > 0);
  }

  @Test
  void stopsWhenANodeHasDied(@TempDir Path directory) throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    CompletableFuture<Commands.Result> bench =
        CompletableFuture.supplyAsync(
            () ->
                runBench(
                    "steady",
                    "--site=fresh",
                    "--scenario-seconds=steady=600",
                    "--set=audit.directory=" + directory.resolve("audit"),
                    "--dir=" + clusterDirectory));
    Polling.waitUntil(
        "the driver's first change",
        Duration.ofMinutes(5),
        () -> {
          try (Stream<Path> files = Files.walk(directory.resolve("audit"))) {
            return files.anyMatch(
                file -> Files.isRegularFile(file) && file.toFile().length() > 9999);
          }
        });

    Signal.KILL.sendTo(
        Long.parseLong(Files.readString(clusterDirectory.resolve("jn1/pid")).strip()));

    Commands.Result run = bench.join();
    assertThat(run.exitCode()).as("%s", run).isEqualTo(3);
    assertThat(run.errorOutput()).contains("The run stops. Node jn1 has exited");
    assertThat(run.output()).isEmpty();
  }

  @Test
  void failsAfterAFalseFailoverOrADroppedAuditEntry(@TempDir Path directory) throws IOException {
    Path auditDirectory =
        Files.createSymbolicLink(
            directory.resolve("audit"), Files.createDirectory(directory.resolve("audit-files")));
    CompletableFuture<Commands.Result> bench =
        CompletableFuture.supplyAsync(
            () ->
                runBench(
                    "steady",
                    "--site=fresh",
                    "--set=audit.directory=" + auditDirectory,
                    "--set=audit.max-file-bytes=10000",
                    "--dir=" + directory.resolve("cluster")));
    try {
      Polling.waitForValue(
          "the rotation of an audit file",
          Duration.ofMinutes(5),
          () -> auditDirectory.toFile().list((_, name) -> !name.endsWith("0001.jsonl")),
          names -> names != null && names.length > 0);
      long driverPid =
          ProcessHandle.current()
              .children()
              .filter(
                  child ->
                      child.info().commandLine().orElse("").contains(auditDirectory.toString()))
              .findAny()
              .orElseThrow()
              .pid();
      // The run must not end before both faults have occurred.
      Signal.STOP.sendTo(driverPid);
      try {
        // The servers cannot create further audit files.
        Files.move(
            Files.createFile(directory.resolve("file")),
            auditDirectory,
            StandardCopyOption.ATOMIC_MOVE);
        overflowAuditBuffer(directory.resolve("cluster/client"));
        Polling.waitForValue(
            "a handover",
            Duration.ofMinutes(5),
            () ->
                LocalCluster.runQjfs(
                    "admin", "failover", "--config=" + directory.resolve("cluster/qjfs.yaml")),
            result -> result.exitCode() == 0);
      } finally {
        Signal.CONT.sendTo(driverPid);
      }
    } finally {
      bench.join();
    }

    Commands.Result run = bench.join();
    assertThat(run.exitCode()).as("%s", run).isEqualTo(3);
    assertThat(run.errorOutput())
        .contains("False failovers fail the run", "Dropped audit entries fail the run")
        .doesNotContain("Wrong answer", "Failed call");
    assertThat(parseResults(run).getFirst().has("error")).as("%s", run).isFalse();
  }

  @Test
  void loadsARunningClusterAndDetectsADifferentNamespace(@TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--generate-scale", SCALE, "--generate-seed", "1")
            .start()) {
      String clientOption = "--client-config=" + directory.resolve("client");
      String configOption = "--config=" + directory.resolve("qjfs.yaml");
      String simulatorOption =
          "--simulator="
              + cluster.getStatus().getNodes(ClusterStatus.STORAGE_ROLE).getFirst().address();
      String output =
          runBench("steady", "--seed=1", clientOption, configOption, simulatorOption)
              .getOutputOrThrow();
      // The faults that an operator injects are unknown to the benchmark.
      assertThat(output).contains("\"failovers\"").doesNotContain("falseFailovers");

      assertRestrictedProjects(cluster);

      Commands.Result run = runBench("steady", "--seed=2", clientOption, simulatorOption);
      assertThat(run.exitCode()).as("%s", run).isEqualTo(3);
      assertThat(parseResults(run).getFirst().required("wrongAnswers").asLong()).isPositive();
    }
  }

  @Test
  void rejectsInvalidOptionsBeforeItStartsACluster() {
    Commands.Result run = runBench("steady", "--connections=0");
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.errorOutput()).contains("--connections must be a positive number");
  }

  /** Makes changes whose entries exceed the audit buffer, which has 1 MiB for such small files. */
  private static void overflowAuditBuffer(Path clientDirectory) throws IOException {
    try (DistributedFileSystem fileSystem =
        StockClients.openFileSystem(
            StockClients.loadConfiguration(clientDirectory), System.getProperty("user.name"))) {
      var path = new org.apache.hadoop.fs.Path(("/" + "x".repeat(99)).repeat(70));
      for (int count = 0; count < 300; count++) {
        fileSystem.delete(path, false);
      }
    }
  }

  /** The benchmark's users may read everything, so this tries a user outside their groups. */
  private static void assertRestrictedProjects(LocalCluster cluster) throws IOException {
    int deniedCount = 0;
    try (DistributedFileSystem fileSystem = cluster.openFileSystem("visitor")) {
      for (FileStatus project : fileSystem.globStatus(new org.apache.hadoop.fs.Path("/*/*"))) {
        try {
          fileSystem.listStatus(project.getPath());
        } catch (AccessControlException e) {
          deniedCount++;
        }
      }
    }
    assertThat(deniedCount).isEqualTo(20);
  }

  private static Commands.Result runBench(String... arguments) {
    return LocalCluster.runQjfs(
        Stream.concat(SHORT_RUN.stream(), Stream.of(arguments)).toArray(String[]::new));
  }

  private static List<JsonNode> parseResults(Commands.Result run) {
    return run.output().lines().map(JsonMapper.shared()::readTree).toList();
  }
}
