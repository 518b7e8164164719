package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  @TempDir private Path directory;

  @Test
  void restartedServerUsesTheArchiveOfItsFirstStartUnlessItIsDamaged() throws IOException {
    Path cacheDirectory = Files.createDirectory(directory.resolve("cache"));
    Path outdatedArchive = Files.createFile(cacheDirectory.resolve("classes-1.jsa"));
    try (LocalCluster cluster =
        TestClusters.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--storage-nodes=0")
            .setEnvironment("QJFS_CLASS_ARCHIVE", "")
            .setEnvironment("CACHE_DIRECTORY", cacheDirectory.toString())
            .start()) {
      assertThat(outdatedArchive).doesNotExist();
      Path archive =
          Polling.waitForValue(
                  "the archive",
                  Duration.ofMinutes(5),
                  () -> listArchives(cacheDirectory),
                  archives -> !archives.isEmpty())
              .getFirst();
      cluster.killNode("ns1");
      assertThat(startAndReadMappings(cluster)).contains(archive.toString());

      cluster.killNode("ns1");
      byte[] bytes = Files.readAllBytes(archive);
      bytes[bytes.length / 2] ^= 1;
      Files.delete(archive);
      Files.write(archive, bytes);
      assertThat(startAndReadMappings(cluster)).doesNotContain(archive.toString());
    }
  }

  private static List<Path> listArchives(Path cacheDirectory) throws IOException {
    try (Stream<Path> files = Files.list(cacheDirectory)) {
      return files
          .filter(
              file -> file.getFileName().toString().matches("classes-\\d+-namespace-server\\.jsa"))
          .toList();
    }
  }

  private static String startAndReadMappings(LocalCluster cluster) throws IOException {
    cluster.startNode("ns1");
    cluster.waitForState("ns1", "active");
    return Files.readString(Path.of("/proc/%d/maps".formatted(cluster.getPid("ns1"))));
  }
}
