package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryLimitTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final String XATTR_NAME = "user.padding";
  private static final byte[] XATTR_VALUE = new byte[16_000];
  private static final String EXPECTED_ERROR = "has reached its memory limit";

  @Test
  void refusesCreatesAtTheLimitButServesReadsDeletesAndFailover(
      @TempDir java.nio.file.Path directory) throws Exception {
    try (LocalCluster cluster =
            TestClusters.newBuilder(directory)
                .addArguments("--journal-servers=1", "--storage-nodes=0")
                .setConfig("resources.memory-limit-bytes", LIMIT_BYTES)
                .start();
        FileSystem fileSystem = cluster.openFileSystem()) {
      String activeId = cluster.waitForActive();
      String standbyId = cluster.waitForStandby();
      assertThatThrownBy(() -> addDirectories(fileSystem, 2 * LIMIT_BYTES / XATTR_VALUE.length))
          .hasMessageContaining(EXPECTED_ERROR);
      // The remainder is too small for an attribute, but not for a file.
      assertThatThrownBy(() -> openFiles(fileSystem, 32)).hasMessageContaining(EXPECTED_ERROR);

      cluster.killNode(activeId);
      assertThat(cluster.waitForActive()).isEqualTo(standbyId);
      var file = new Path("/file");
      assertThatThrownBy(() -> fileSystem.create(file).close())
          .hasMessageContaining(EXPECTED_ERROR);
      assertThat(fileSystem.getXAttr(new Path("/full/0"), XATTR_NAME)).isEqualTo(XATTR_VALUE);

      assertThat(fileSystem.delete(new Path("/full"), true)).isTrue();
      Polling.waitUntil(
          "a successful create", Duration.ofMinutes(1), () -> fileSystem.createNewFile(file));
    }
  }

  @Test
  void smallHeapDoesNotLimitTheRetryTable() {
    String flags =
        Commands.runCommand(
                List.of(LocalCluster.findQjfsScript().toString(), "namespace-server"),
                Map.of(
                    "QJFS_SKIP_BUILD",
                    "1",
                    "QJFS_NAMESPACE_SERVER_OPTS",
                    "-Xmx1g -XX:+PrintCommandLineFlags -version"))
            .getOutputOrThrow();

    assertThat(flags).contains("MaxHeapSize=" + (1L << 30), "MaxDirectMemorySize=" + (9L << 30));
  }

  private static void openFiles(FileSystem fileSystem, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      fileSystem.create(new Path("/full/f%03d".formatted(index)));
    }
  }

  private static void addDirectories(FileSystem fileSystem, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      var path = new Path("/full/" + index);
      fileSystem.mkdirs(path);
      fileSystem.setXAttr(path, XATTR_NAME, XATTR_VALUE);
    }
  }
}
