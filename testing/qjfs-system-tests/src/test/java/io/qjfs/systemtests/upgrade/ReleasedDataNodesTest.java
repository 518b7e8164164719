package io.qjfs.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads the bytes that each release has stored on Apache DataNodes. The script {@code
 * releases/write-data-node-fixture} adds the fixture of a release.
 */
@Timeout(300)
class ReleasedDataNodesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private ReleaseArchive archive;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "988b1ed", "0.3.0", "0.4.0"})
  void readsFilesAfterAnUpgrade(String release) throws IOException {
    archive = new ReleaseArchive(release + "-data-nodes", directory);
    startAndReadFiles(release, "/checkpointed", "/journaled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "988b1ed", "0.3.0", "0.4.0"})
  void readsFilesAfterARestore(String release) throws IOException {
    archive = new ReleaseArchive(release + "-data-nodes", directory);
    archive.restoreBackup();
    startAndReadFiles(release, "/checkpointed");
  }

  private void startAndReadFiles(String release, String... roots) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.newBuilder(directory)
                .setConfig("storage.heartbeat-interval", "250ms")
                .start();
        FileSystem fileSystem = cluster.openFileSystem(ReleaseFixture.SUPERUSER)) {
      for (String root : roots) {
        assertContent(fileSystem, root + "/large", 150_000);
        assertContent(fileSystem, root + "/appended", 2_000);
        if (!ReleaseFixture.LEVEL_ZERO_RELEASES.contains(release)) {
          assertContent(fileSystem, root + "/.snapshot/first/appended", 1_000);
          assertContent(fileSystem, root + "/.snapshot/first/deleted", 100);
          assertContent(fileSystem, root + "/striped/file", 150_000);
        }
      }
    }
  }

  private static void assertContent(FileSystem fileSystem, String path, int lineCount)
      throws IOException {
    String originalPath = path.replace("/.snapshot/first", "");
    StringBuilder expected = new StringBuilder();
    for (int index = 0; index < lineCount; index++) {
      expected.append(originalPath).append(' ').append(index / 1000).append('\n');
    }
    try (var input = fileSystem.open(new org.apache.hadoop.fs.Path(path))) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected.toString().getBytes(UTF_8)))
          .as("first wrong offset of %s", path)
          .isEqualTo(-1);
    }
  }
}
