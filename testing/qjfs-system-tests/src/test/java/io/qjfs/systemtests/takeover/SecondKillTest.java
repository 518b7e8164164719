package io.qjfs.systemtests.takeover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.ClusterNetwork;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The active dies in each phase of another server's start, which a slow link prolongs. */
@Timeout(600)
class SecondKillTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String LOCAL_LOAD_MESSAGE = "Loaded the local checkpoint beside the copy";
  private static final String INDEX_MESSAGE = "Received the block index";
  private static final String NAMESPACE_MESSAGE = "Received the namespace";
  private static final String COPY_MESSAGE = "Finished the copy";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private LocalCluster cluster;
  @AutoClose private ClusterNetwork network;
  @AutoClose private DistributedFileSystem fileSystem;
  private final List<LocatedFileStatus> files = new ArrayList<>();
  private final List<Path> deletedPaths = new ArrayList<>();
  private long expectedBlockCount;
  private long bytesPerSecond = 400_000;
  private int logOffset;

  @Test
  void serviceResumesWithEveryChangeAndLocation() throws IOException {
    startCluster();
    List<String> ids = new ArrayList<>(LocalCluster.createIds("ns", 3));
    String first = cluster.waitForActive();
    ids.remove(first);
    String second = ids.getFirst();
    String third = ids.getLast();

    // Three servers: the source takes over, and the copy continues.
    cluster.killNode(third);
    killActiveDuringStart(third, LOCAL_LOAD_MESSAGE, first, second);
    cluster.waitForState(third, "standby");
    assertThat(readLogOfStart(third)).contains(COPY_MESSAGE).doesNotContain("Cannot copy");

    // Two servers: after the index, the source is not needed.
    cluster.killNode(third);
    killActiveDuringStart(third, INDEX_MESSAGE, second, third);
    assertThat(readLogOfStart(third)).contains(COPY_MESSAGE).doesNotContain(NAMESPACE_MESSAGE);

    // Before the end of the index, the server starts again without the source.
    killActiveDuringStart(second, LOCAL_LOAD_MESSAGE, third, second);

    // A damaged checkpoint makes the server copy the namespace too.
    damageCheckpoint(third);
    startSlowCopy(third, "Cannot use the local checkpoint");
    network.setBytesPerSecond(Long.MAX_VALUE);
    waitForLogMessage(third, NAMESPACE_MESSAGE);
    cluster.killNode(second);
    assertServes(third);

    // On a faster link, the source dies while it sends the namespace.
    bytesPerSecond *= 5;
    killActiveDuringStart(second, INDEX_MESSAGE, third, second);
    assertThat(readLogOfStart(second)).contains(COPY_MESSAGE);
  }

  private void startCluster() throws IOException {
    network = new ClusterNetwork(directory, this::loadConfig);
    network.addPeerLinks(LocalCluster.createIds("ns", 3));
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--namespace-servers=3", "--generate-scale=0.0001")
            .setConfig("storage.heartbeat-interval", "1s")
            .start();
    cluster.waitUntilHealthy();
    expectedBlockCount = getBlockCount("ns1");
    fileSystem = cluster.openFileSystem();
    for (var iterator = fileSystem.listFiles(new Path("/"), true); files.size() < 100; ) {
      LocatedFileStatus file = iterator.next();
      if (file.getLen() > 0) {
        files.add(file);
      }
    }
  }

  private void killActiveDuringStart(
      String startingId, String message, String activeId, String expectedActiveId)
      throws IOException {
    startSlowCopy(startingId, message);
    cluster.killNode(activeId);
    assertServes(expectedActiveId);
  }

  /** Deletes one file before the copied version, and one after it. */
  private void startSlowCopy(String id, String expectedMessage) throws IOException {
    deleteFile();
    logOffset = cluster.readLog(id).length();
    network.setBytesPerSecond(bytesPerSecond);
    cluster.startNode(id);
    waitForLogMessage(id, expectedMessage);
    deleteFile();
  }

  private void deleteFile() throws IOException {
    expectedBlockCount -= files.getLast().getBlockLocations().length;
    deletedPaths.add(files.removeLast().getPath());
    assertThat(fileSystem.delete(deletedPaths.getLast(), false)).isTrue();
  }

  private void assertServes(String expectedActiveId) throws IOException {
    for (Path path : deletedPaths) {
      assertThat(fileSystem.exists(path)).isFalse();
    }
    for (LocatedFileStatus file : files) {
      assertThat(fileSystem.getFileBlockLocations(file.getPath(), 0, 1)[0].getNames())
          .isNotEmpty()
          .isSubsetOf(file.getBlockLocations()[0].getNames());
    }
    cluster.waitForState(expectedActiveId, "active");
    Polling.waitForValue(
        "an index without the deleted blocks",
        TIMEOUT,
        () -> getBlockCount(expectedActiveId),
        count -> count == expectedBlockCount);
  }

  private long getBlockCount(String id) throws IOException {
    ClusterConfig config = loadConfig();
    NamespaceServerStatus status =
        new AdminClient(TlsIdentity.load(config, ClusterConfig.ADMIN_NAME))
            .call(
                config.getServer(id).getAdminAddress(),
                AdminApi.STATUS_PATH,
                NamespaceServerStatus.class,
                TIMEOUT);
    return requireNonNull(status.namespace()).blocks().blockCount();
  }

  /** Replaces the file, because the servers' generated checkpoints are hard links. */
  private void damageCheckpoint(String id) throws IOException {
    try (var paths =
        Files.newDirectoryStream(cluster.getDataDirectory(id).resolve("checkpoints"), "*[0-9]")) {
      var path = paths.iterator().next();
      byte[] bytes = Files.readAllBytes(path);
      Arrays.fill(bytes, bytes.length / 3, bytes.length / 2, (byte) 1);
      Files.delete(path);
      Files.write(path, bytes);
    }
  }

  private void waitForLogMessage(String id, String message) {
    Polling.waitForValue(message, TIMEOUT, () -> readLogOfStart(id), log -> log.contains(message));
  }

  private String readLogOfStart(String id) {
    return cluster.readLog(id).substring(logOffset);
  }

  private ClusterConfig loadConfig() {
    return ClusterConfig.load(directory.resolve("qjfs.yaml"));
  }
}
