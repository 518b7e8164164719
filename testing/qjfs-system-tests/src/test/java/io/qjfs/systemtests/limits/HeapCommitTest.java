package io.qjfs.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A thread that extends the heap's file waits for the kernel, and so do all that need a page. */
class HeapCommitTest {
  private static final long SOFT_LIMIT_BYTES = 256L << 20;
  private static final long COMMITTED_BYTES = SOFT_LIMIT_BYTES / 4 * 5;

  @Test
  void namespaceServerAllocatesHeapMemoryBeforeItIsNeeded(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1")
            .setEnvironment("QJFS_NAMESPACE_SERVER_OPTS", "-XX:SoftMaxHeapSize=" + SOFT_LIMIT_BYTES)
            .start()) {
      long pid = cluster.getPid(cluster.waitForActive());

      assertThat(getHeapFileBytes(pid)).isGreaterThanOrEqualTo(COMMITTED_BYTES);
      Polling.waitUntil(
          "a reserve for the heap's growth is allocated",
          Duration.ofMinutes(2),
          () -> getHeapFileBytes(pid) >= COMMITTED_BYTES / 4 * 5);
    }
  }

  @ExpectedFailure("heap bytes that are committed during service")
  void namespaceServerNeverWaitsForHeapMemory() {
    String flags =
        Commands.runCommand(
                List.of(LocalCluster.findQjfsScript().toString(), "namespace-server", "--help"),
                Map.of("QJFS_OPTS", "", "QJFS_NAMESPACE_SERVER_OPTS", "-XX:+PrintFlagsFinal"))
            .getOutputOrThrow();
    assertThat(parseFlag(flags, "MaxHeapSize") - parseFlag(flags, "MinHeapSize"))
        .as("heap bytes that are committed during service")
        .isZero();
  }

  private static long parseFlag(String flags, String name) {
    Pattern pattern = Pattern.compile(" " + name + " += ([0-9]+)");
    return Long.parseLong(pattern.matcher(flags).results().findFirst().orElseThrow().group(1));
  }

  private static long getHeapFileBytes(long pid) {
    String script =
        "find /proc/%d/fd -lname '/memfd:java_heap*' -exec stat -L --format=%%b {} +"
            .formatted(pid);
    String blockCount =
        Commands.runCommand(List.of("sh", "-c", script), Map.of()).getOutputOrThrow();
    return 512 * Long.parseLong(blockCount.strip());
  }
}
