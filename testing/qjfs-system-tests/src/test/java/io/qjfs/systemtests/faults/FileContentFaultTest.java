package io.qjfs.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class FileContentFaultTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void fileContentsSurviveAKillAndDifferentBytesAreReported() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=3")
            .setConfig("storage.heartbeat-interval", "1s")
            .start()) {
      cluster.waitUntilHealthy();
      var run = CompletableFuture.supplyAsync(() -> runFaultTest("first", 500));
      Polling.waitUntil(
          "a recovery",
          Duration.ofMinutes(3),
          () -> Files.readString(directory.resolve("first/calls.csv")).contains("RECOVERY"));
      Path faultLog =
          Files.writeString(directory.resolve("faults.csv"), System.currentTimeMillis() + ",kill");
      cluster.killNode(cluster.waitForActive());
      Files.createFile(directory.resolve("first/stop"));

      assertThat(run.join().getOutputOrThrow()).contains("hsync=", "standbyRead=", "PASSED");
      assertThat(
              LocalCluster.runQjfs(
                      "fault-test",
                      "report",
                      "--dir=" + directory.resolve("first"),
                      faultLog.toString())
                  .getOutputOrThrow())
          .containsPattern("\\d .* kill");

      Path manifest = directory.resolve("manifest.json");
      Files.writeString(manifest, Files.readString(manifest).replace("\"seed\":-", "\"seed\":"));
      Commands.Result result = runFaultTest("second", 1);
      assertThat(result.exitCode()).isEqualTo(3);
      assertThat(result.output()).contains("A read returned wrong bytes");
    }
  }

  private Commands.Result runFaultTest(String name, int seconds) {
    return LocalCluster.runQjfs(
        "fault-test",
        "--client-config=" + directory.resolve("client"),
        "--dir=" + directory.resolve(name),
        "--manifest=" + directory.resolve("manifest.json"),
        "--seed=1",
        "--seconds=" + seconds,
        "--groups=1",
        "--call-delay-micros=10000",
        "--snapshots",
        "--writers=3");
  }
}
