package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster starts from the stored images, unless they are damaged or outdated. */
@Timeout(900)
class StoredImageTest {
  private static final String LOAD_MESSAGE = "Loaded the image";
  private static final List<String> SERVER_IDS = List.of("ns1", "ns2");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;

  private final List<org.apache.hadoop.fs.Path> paths = new ArrayList<>();

  @Test
  void coldStartKeepsEveryFile() throws IOException {
    cluster =
        TestClusters.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=2")
            .setConfig("storage.heartbeat-interval", "1s")
            .start();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
    createFile().close();
    createFile().close();
    FSDataOutputStream openStream = createFile();
    openStream.hsync();
    runAdminCommand("store-image");
    createFile().close();
    fileSystem.delete(paths.removeFirst(), false);
    fileSystem.setReplication(paths.getFirst(), (short) 1);
    Polling.waitUntil(
        "a logged move",
        Duration.ofMinutes(2),
        () -> Files.exists(getImageDirectory("ns1").resolve("moves-0")));

    cluster.killNodes(SERVER_IDS);
    assertThat(startAlone("ns1")).contains(LOAD_MESSAGE);
    openStream.close();
    assertFilesIntact();

    cluster.killNode("ns1");
    damageImage("ns2");
    assertThat(startAlone("ns2"))
        .containsSubsequence("Deleting the image", "wrong checksum", "Loaded the checkpoint")
        .doesNotContain(LOAD_MESSAGE);
    assertFilesIntact();

    cluster.startNode("ns1");
    cluster.waitUntilHealthy();
    runAdminCommand("verify");
    runAdminCommand("checkpoint", "--id=ns1");
    cluster.killNodes(SERVER_IDS);
    assertThat(startAlone("ns1")).contains("Loaded the checkpoint").doesNotContain(LOAD_MESSAGE);
    assertFilesIntact();
  }

  /** Returns the log of the new process. */
  private String startAlone(String id) {
    int logOffset = cluster.readLog(id).length();
    cluster.startNode(id);
    assertThat(cluster.waitForActive()).isEqualTo(id);
    return cluster.readLog(id).substring(logOffset);
  }

  private void damageImage(String id) throws IOException {
    try (var files = Files.newDirectoryStream(getImageDirectory(id), "checkpoint-*");
        FileChannel image = FileChannel.open(files.iterator().next(), StandardOpenOption.WRITE)) {
      // The first chunk after the file's header, the release and the copy's header.
      image.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 3 * 4096);
    }
  }

  private Path getImageDirectory(String id) {
    return cluster.getDataDirectory(id).resolve("image");
  }

  private void runAdminCommand(String... arguments) {
    LocalCluster.runQjfs(
            Stream.of(List.of("admin"), List.of(arguments), List.of("--dir=" + directory))
                .flatMap(List::stream)
                .toArray(String[]::new))
        .getOutputOrThrow();
  }

  private FSDataOutputStream createFile() throws IOException {
    paths.add(new org.apache.hadoop.fs.Path("/file-" + UUID.randomUUID()));
    FSDataOutputStream stream = fileSystem.create(paths.getLast(), (short) 2);
    stream.writeUTF(paths.getLast().getName());
    return stream;
  }

  private void assertFilesIntact() throws IOException {
    assertThat(
            fileSystem.listStatus(
                new org.apache.hadoop.fs.Path("/"), path -> path.getName().startsWith("file-")))
        .hasSameSizeAs(paths);
    for (var path : paths) {
      try (var input = fileSystem.open(path)) {
        assertThat(input.readUTF()).isEqualTo(path.getName());
      }
    }
  }
}
