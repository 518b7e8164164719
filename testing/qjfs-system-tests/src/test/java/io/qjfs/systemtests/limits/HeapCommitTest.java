package io.qjfs.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  private static long getHeapFileBytes(long pid) {
    String script =
        "find /proc/%d/fd -lname '/memfd:java_heap*' -exec stat -L --format=%%b {} +"
            .formatted(pid);
    String blockCount =
        Commands.runCommand(List.of("sh", "-c", script), Map.of()).getOutputOrThrow();
    return 512 * Long.parseLong(blockCount.strip());
  }
}
