package io.qjfs.systemtests.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class FaultScenariosTest {
  private static final String SHORT_RUN = " --json --load=0.005 --warmup-seconds=0.2";

  @Test
  void delaysAndDropsThePacketsOfClientsThatUseTokens(@TempDir Path directory) {
    Commands.Result run =
        runShell(
            directory,
            "\"$QJFS\" bench gray-failure-delay machine-loss handover --authentication=token"
                + " --scale=0.00001 --site=fresh --seconds=1 --dir=\"$DIR/cluster\""
                + SHORT_RUN);
    assumeFalse(
        run.errorOutput().contains("the right to create a network namespace")
            || run.output().contains("access to /dev/net/tun"),
        "This user cannot filter packets");

    List<JsonNode> results = parseVerifiedResults(run, 3);
    assertThat(results.getFirst().required("stallMs").asDouble()).isGreaterThanOrEqualTo(300);
    assertThat(results.getFirst().required("normalServiceMs").asDouble()).isGreaterThan(250);
    assertThat(results.getLast().required("failovers").asInt()).isPositive();
    // A server does not log the expiry if the successor's claim precedes its next tick.
    assertThat(LocalCluster.createIds("jn", 3))
        .anySatisfy(
            id ->
                assertThat(directory.resolve("cluster").resolve(id).resolve("server.log"))
                    .content()
                    .contains("The lease has expired"));
    assertThat(results.get(1).required("packetsDropped").asBoolean()).isTrue();
    assertThat(results.get(1).required("failovers").asInt()).isPositive();
    assertThat(directory.resolve("cluster/qjfs.yaml"))
        .content()
        .contains("kerberos")
        .doesNotContain("trusted-networks");
  }

  @Test
  void survivesASecondKillAndTheLossOfAThirdOfTheNodes(@TempDir Path directory) {
    Commands.Result run =
        runShell(
            directory,
            "\"$QJFS\" bench zone-loss storage-loss double-failure --scale=0.00001 --seconds=3"
                + " --restored --storage-nodes=12 --set=storage.heartbeat-interval=500ms"
                + " --set=storage.stale-timeout=2s --set=storage.dead-timeout=10s"
                + " --dir=\"$DIR/cluster\""
                + SHORT_RUN);

    List<JsonNode> results = parseVerifiedResults(run, 3);
    assertThat(results.get(1).required("abandonedBlocks").asLong()).isPositive();
    assertThat(results.get(1).required("missingBlocks").asLong()).isPositive();
    assertThat(results.get(2).required("failovers").asInt()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void injectsAndObservesFaultsOnSeparateAddresses(@TempDir Path directory) throws IOException {
    try (PortRange ports = PortRange.reserveFreeRange()) {
      runMachines(
              directory,
              "configure --namespace-servers=127.0.0.11,127.0.0.12 --simulators=127.0.0.16"
                  + " --journal-servers=127.0.0.13,127.0.0.14,127.0.0.15 --network=127.0.0.0/8"
                  + " --scale=0.00001 --base-port="
                  + ports.getBasePort())
          .getOutputOrThrow();
      try {
        List<JsonNode> results = parseVerifiedResults(observeFreeze(directory), 2);
        JsonNode event =
            results
                .getFirst()
                .required("events")
                .valueStream()
                .filter(candidate -> candidate.required("event").asString().equals("fault"))
                .findFirst()
                .orElseThrow();
        for (String field :
            List.of("stallMs", "providerStallMs", "defaultTimeoutStallMs", "takeoverMs")) {
          assertThat(event.required(field).asDouble()).as("%s of %s", field, event).isPositive();
        }
        assertThat(results.getLast().required("failovers").asInt()).isPositive();
      } finally {
        runMachines(directory, "stop").getOutputOrThrow();
      }
    }
  }

  /** Runs observe while the active is frozen for 3 s, and then container-kill. */
  private static Commands.Result observeFreeze(Path directory) throws IOException {
    runMachines(directory, "format").getOutputOrThrow();
    runMachines(directory, "start").getOutputOrThrow();
    runShell(directory, "\"$QJFS\" admin status --wait=300 --config=\"$DIR/cluster/qjfs.yaml\"")
        .getOutputOrThrow();
    Path log = Files.createFile(directory.resolve("log"));
    CompletableFuture<Commands.Result> bench =
        CompletableFuture.supplyAsync(
            () ->
                runMachines(
                    directory,
                    "bench observe container-kill --scenario-seconds=observe=12,container-kill=1"
                        + " --fault-command='\"$MACHINES\" \"$DIR/cluster\"'"
                        + " --fault-times=\"$DIR/faults\" 2>\"$DIR/log\""
                        + SHORT_RUN));
    try {
      Polling.waitUntil(
          "the start of the observation",
          Duration.ofMinutes(5),
          () -> bench.isDone() || Files.readString(log).contains("Observing for"));
      runMachines(directory, "freeze active >\"$DIR/faults\"").getOutputOrThrow();
      Polling.sleepFor(Duration.ofSeconds(3));
    } finally {
      runMachines(directory, "resume");
      bench.join();
    }
    Commands.Result run = bench.join();
    return new Commands.Result(run.command(), run.exitCode(), run.output(), Files.readString(log));
  }

  private static List<JsonNode> parseVerifiedResults(Commands.Result run, int expectedCount) {
    List<JsonNode> results = run.output().lines().map(JsonMapper.shared()::readTree).toList();
    assertThat(results).as("%s", run).hasSize(expectedCount);
    for (JsonNode result : results) {
      assertThat(result.has("error")).as("%s", run).isFalse();
      assertThat(result.required("wrongAnswers").asLong()).as("%s", run).isZero();
      assertThat(result.required("failedCalls").asLong()).as("%s", run).isZero();
    }
    return results;
  }

  private static Commands.Result runMachines(Path directory, String arguments) {
    return runShell(directory, "\"$MACHINES\" \"$DIR/cluster\" " + arguments);
  }

  private static Commands.Result runShell(Path directory, String command) {
    Path qjfs = LocalCluster.findQjfsScript();
    return Commands.runCommand(
        List.of("sh", "-c", command),
        Map.of(
            "DIR", directory.toString(),
            "QJFS", qjfs.toString(),
            "MACHINES", qjfs.resolveSibling("../testing/qjfs-bench/machines").toString()));
  }
}
