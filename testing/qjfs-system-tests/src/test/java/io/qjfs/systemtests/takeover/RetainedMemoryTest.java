package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.Signal;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A restarted namespace server takes over the tables of its previous process, unless they may be
 * wrong.
 */
@Timeout(900)
class RetainedMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ADOPTION_MESSAGE = "Took over the retained memory";

  /** The offset of the root in the memory file, and the distance of its regions. */
  private static final long ROOT_OFFSET = 16;

  private static final long EXTENT_BYTES = 1L << 40;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;

  private final List<Path> paths = new ArrayList<>();
  private int logOffset;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        TestClusters.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=2")
            .setConfig("storage.heartbeat-interval", "1s")
            .start();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
    writeFile();
  }

  @Test
  void restartedServerServesEveryFileWithoutItsPeer() throws IOException {
    for (boolean isKilled : List.of(true, false)) {
      String id = cluster.waitForActive();
      String otherId = cluster.waitForStandby();
      waitForRestartPoints(id, 2);
      // After the restart point, so only the logged reports have its locations.
      writeFile();
      FSDataOutputStream openStream = createFile();
      openStream.hsync();
      cluster.sendSignal(id, isKilled ? Signal.KILL : Signal.TERM);
      cluster.waitForExit(id);
      writeFile();
      cluster.killNode(otherId);

      startNode(id);
      assertThat(cluster.waitForActive()).isEqualTo(id);
      assertThat(readLogOfStart(id)).contains(ADOPTION_MESSAGE);
      openStream.close();
      assertFilesIntact();
      cluster.startNode(otherId);
      cluster.waitUntilHealthy();
      LocalCluster.runQjfs("admin", "verify", "--dir=" + directory).getOutputOrThrow();
    }

    long keeperPid = getKeeperPid("ns1");
    cluster.stopAllNodes();
    Polling.waitUntil(
        "the end of the keeper", TIMEOUT, () -> !Files.exists(getMemoryPath(keeperPid)));
  }

  @Test
  void memoryThatMayBeWrongIsDiscarded() throws IOException {
    String id = cluster.waitForStandby();

    // A crash of the JVM.
    waitForRestartPoints(id, 1);
    Commands.runCommand(List.of("kill", "-SEGV", Long.toString(cluster.getPid(id))), Map.of())
        .getOutputOrThrow();
    cluster.waitForExit(id);
    assertStartsWithoutMemory(id, "crash of the JVM");

    // A copy of the disk.
    waitForRestartPoints(id, 1);
    cluster.killJvm(id);
    java.nio.file.Path marker = findMarker(id);
    Files.move(
        Files.copy(marker, directory.resolve("marker")),
        marker,
        StandardCopyOption.REPLACE_EXISTING);
    assertStartsWithoutMemory(id, "is a copy");

    // Damage to a name. No other server is left that could answer instead.
    fileSystem.mkdirs(new Path("/original-name"));
    waitForRestartPoints(id, 2);
    cluster.killJvm(id);
    replaceBytes(id, "original-name", "original-nbme");
    cluster.killNode(cluster.waitForActive());
    startNode(id);
    assertThat(fileSystem.exists(new Path("/original-name"))).isTrue();
    assertThat(readLogOfStart(id))
        .containsSubsequence("tables are damaged", "Loaded the checkpoint")
        .doesNotContain(ADOPTION_MESSAGE);
    assertFilesIntact();
  }

  private void assertStartsWithoutMemory(String id, String expectedReason) {
    startNode(id);
    cluster.waitForState(id, "standby");
    assertThat(readLogOfStart(id)).contains(expectedReason).doesNotContain(ADOPTION_MESSAGE);
  }

  /** The second point that appears is pinned after this call has begun. */
  private void waitForRestartPoints(String id, int count) throws IOException {
    try (FileChannel memory = FileChannel.open(getMemoryPath(getKeeperPid(id)))) {
      Set<Long> roots = new HashSet<>(List.of(readRoot(memory)));
      Polling.waitUntil(
          "a restart point", TIMEOUT, () -> roots.add(readRoot(memory)) && roots.size() > count);
    }
  }

  private static long readRoot(FileChannel memory) {
    ByteBuffer root = ByteBuffer.allocate(Long.BYTES);
    try {
      memory.read(root, ROOT_OFFSET);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return root.getLong(0);
  }

  private void replaceBytes(String id, String text, String replacement) throws IOException {
    int count = 0;
    try (FileChannel memory =
        FileChannel.open(
            getMemoryPath(getKeeperPid(id)), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      for (long offset = EXTENT_BYTES; offset < 64 * EXTENT_BYTES; offset += EXTENT_BYTES) {
        ByteBuffer bytes = ByteBuffer.allocate(1 << 16);
        memory.read(bytes, offset);
        String content = new String(bytes.array(), StandardCharsets.ISO_8859_1);
        for (int index = content.indexOf(text);
            index >= 0;
            index = content.indexOf(text, index + 1), count++) {
          memory.write(StandardCharsets.ISO_8859_1.encode(replacement), offset + index);
        }
      }
    }
    assertThat(count).isPositive();
  }

  private java.nio.file.Path findMarker(String id) throws IOException {
    try (var markers =
        Files.newDirectoryStream(cluster.getDataDirectory(id), "retained-memory-*")) {
      return markers.iterator().next();
    }
  }

  private long getKeeperPid(String id) throws IOException {
    return Long.parseLong(findMarker(id).getFileName().toString().replace("retained-memory-", ""));
  }

  private static java.nio.file.Path getMemoryPath(long keeperPid) {
    return java.nio.file.Path.of("/proc/" + keeperPid + "/fd/3");
  }

  private void startNode(String id) {
    logOffset = cluster.readLog(id).length();
    cluster.startNode(id);
  }

  private String readLogOfStart(String id) {
    return cluster.readLog(id).substring(logOffset);
  }

  private FSDataOutputStream createFile() throws IOException {
    paths.add(new Path("/file" + paths.size()));
    FSDataOutputStream stream = fileSystem.create(paths.getLast(), (short) 2);
    stream.writeUTF(paths.getLast().getName());
    return stream;
  }

  private void writeFile() throws IOException {
    createFile().close();
  }

  private void assertFilesIntact() throws IOException {
    for (Path path : paths) {
      assertThat(fileSystem.getFileBlockLocations(path, 0, 1)[0].getNames()).hasSize(2);
      try (var input = fileSystem.open(path)) {
        assertThat(input.readUTF()).isEqualTo(path.getName());
      }
    }
  }
}
