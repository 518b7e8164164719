package io.qjfs.systemtests.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
    assertThat(failover.required("digestsEqual").asBoolean()).isTrue();
    assertThat(results.get(5).required("liveHeapBytes").asLong()).isPositive();
    assertThat(results.get(5).required("loadInodesPerSecond").asDouble()).isPositive();
    assertThat(results.get(6).required("replayedEdits").asLong()).isGreaterThanOrEqualTo(1800);
  }

  @Test
  void loadsARunningClusterAndDetectsADifferentNamespace(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--generate-scale", SCALE, "--generate-seed", "1")
            .start()) {
      String clientOption = "--client-config=" + directory.resolve("client");
      String configOption = "--config=" + directory.resolve("qjfs.yaml");
      String simulatorOption =
          "--simulator="
              + cluster.getStatus().getNodes(ClusterStatus.STORAGE_ROLE).getFirst().address();
      runBench("steady", "--seed=1", clientOption, configOption, simulatorOption)
          .getOutputOrThrow();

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

  private static Commands.Result runBench(String... arguments) {
    return LocalCluster.runQjfs(
        Stream.concat(SHORT_RUN.stream(), Stream.of(arguments)).toArray(String[]::new));
  }

  private static List<JsonNode> parseResults(Commands.Result run) {
    return run.output().lines().map(JsonMapper.shared()::readTree).toList();
  }
}
