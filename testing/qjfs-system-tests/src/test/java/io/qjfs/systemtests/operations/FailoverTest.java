package io.qjfs.systemtests.operations;

import static io.qjfs.systemtests.operations.StockClientLoad.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.StockClients;
import io.qjfs.systemtests.ProgressTimeout;
import io.qjfs.systemtests.faults.Workloads;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The promises, as a stock client observes them while real processes fail. */
@ProgressTimeout(seconds = 300)
class FailoverTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static java.nio.file.Path directory;

  private static LocalCluster cluster;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private FileSystem fileSystem;
  private ClusterStatus.Node active;

  @BeforeAll
  static void startCluster() {
    LocalCluster.Builder builder = LocalCluster.newBuilder(directory);
    Workloads.OPTIMIZING_ENVIRONMENT.forEach(builder::setEnvironment);
    // The long lease prevents unplanned failovers on an overloaded test machine.
    cluster =
        builder.setConfig("journal.lease-timeout", "2s").addArguments("--storage-nodes=0").start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void restoreHealthyCluster() throws IOException {
    cluster.startAllNodes();
    ClusterStatus status = cluster.waitUntilHealthy();
    active = status.getNode(status.active());
    fileSystem = cluster.openFileSystem();
  }

  @AfterEach
  void closeClients() throws IOException {
    executor.shutdownNow();
    fileSystem.close();
  }

  private static FileSystem openClient(Map<String, String> settings) throws IOException {
    Configuration configuration = cluster.loadClientConfiguration();
    settings.forEach(configuration::set);
    return StockClients.openFileSystem(configuration, System.getProperty("user.name"));
  }

  @Test
  void losesNothingAndFailsNoCallWhenActiveIsKilled() throws Exception {
    try (StockClientLoad load = new StockClientLoad(cluster.openFileSystem())) {
      load.waitForProgress();
      cluster.killNode(active.id());
      load.waitForProgress();
      cluster.startNode(active.id());
      cluster.killNode(cluster.waitUntilHealthy().active());
      load.stopAndVerify();
    }
    assertThat(cluster.waitForActive()).isEqualTo(active.id());
  }

  /** A second refusal of one call costs a client with Hadoop's default backoff a second. */
  @Test
  void refusesNoCallBeforeItHandsOverAndFailsNone() throws Exception {
    List<Socket> idleSockets = new ArrayList<>();
    try (StockClientLoad load = new StockClientLoad(cluster.openFileSystem());
        FileSystem pinnedClient =
            openClient(
                Map.of(
                    "fs.defaultFS",
                    "hdfs://127.0.0.1:" + active.getSocketAddress().getPort(),
                    "ipc.ping.interval",
                    "120000"))) {
      load.waitForProgress();
      // Connected last, because the server closes a socket without a handshake after 60 s.
      while (idleSockets.size() < 500) {
        idleSockets.add(new Socket());
        idleSockets.getLast().connect(active.getSocketAddress());
      }
      String configFile = cluster.getDirectory().resolve("qjfs.yaml").toString();
      Future<String> handover =
          executor.submit(
              () ->
                  LocalCluster.runQjfs("admin", "failover", "--config", configFile)
                      .getOutputOrThrow());
      assertThatThrownBy(() -> readUntilRefused(pinnedClient, handover))
          .hasMessageContaining("is a standby");
      assertThatThrownBy(() -> pinnedClient.exists(new Path("/")))
          .hasMessageContaining("is a standby");
      handover.get();
      load.stopAndVerify();
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
    assertThat(cluster.waitForActive()).isNotEqualTo(active.id());
  }

  private static void readUntilRefused(FileSystem client, Future<?> handover) throws IOException {
    for (boolean isDone = false; !isDone; ) {
      isDone = handover.isDone();
      client.exists(new Path("/"));
    }
  }

  @Test
  void rejectsQueuedChangeAndReadWhenDeposedActiveResumes() throws Exception {
    Path deletedPath = new Path("/deleted-by-new-active");
    Path stalePath = new Path("/created-by-deposed-active");
    try (ClientProxy proxy = new ClientProxy(active.getSocketAddress());
        FileSystem pinnedClient =
            openClient(
                Map.of(
                    "fs.defaultFS",
                    "hdfs://" + proxy.getAddress(),
                    "ipc.client.rpc-timeout.ms",
                    "120000",
                    "ipc.ping.interval",
                    "120000"))) {
      assertThat(pinnedClient.mkdirs(deletedPath)).isTrue();
      List<Future<Boolean>> queuedCalls = new ArrayList<>();
      cluster.freezeNode(active.id());
      try {
        assertThat(cluster.waitForActive()).isNotEqualTo(active.id());
        assertThat(fileSystem.delete(deletedPath, true)).isTrue();
        for (Callable<Boolean> call :
            List.<Callable<Boolean>>of(
                () -> pinnedClient.exists(deletedPath), () -> pinnedClient.mkdirs(stalePath))) {
          long previousByteCount = proxy.getRequestByteCount();
          queuedCalls.add(executor.submit(call));
          Polling.waitUntil(
              "the request to be sent",
              TIMEOUT,
              () -> proxy.getRequestByteCount() > previousByteCount);
        }
      } finally {
        cluster.resumeNode(active.id());
      }
      for (Future<Boolean> call : queuedCalls) {
        assertThatThrownBy(call::get)
            .cause()
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(SocketTimeoutException.class);
      }
    }
    cluster.waitForState(active.id(), "standby");
    cluster.killNode(cluster.waitForActive());
    assertThat(fileSystem.exists(stalePath)).isFalse();
    assertThat(fileSystem.exists(deletedPath)).isFalse();
  }

  @Test
  void appliesChangeOnceWhenItsReplyIsLostBeforeFailover() throws Exception {
    Path path = new Path("/deleted-once");
    fileSystem.mkdirs(path);
    try (ClientProxy proxy = new ClientProxy(active.getSocketAddress());
        FileSystem client =
            openClient(
                Map.of("dfs.namenode.rpc-address.qjfs." + active.id(), proxy.getAddress()))) {
      assertThat(client.exists(path)).isTrue();
      proxy.discardReplies();
      Future<Boolean> deletion = executor.submit(() -> client.delete(path, true));
      Polling.waitUntil("the deletion to commit", TIMEOUT, () -> !fileSystem.exists(path));
      // A second execution of the deletion would remove this new directory.
      fileSystem.mkdirs(path);
      assertThat(deletion).isNotDone();

      cluster.killNode(active.id());

      assertThat(deletion.get()).isTrue();
      assertThat(fileSystem.exists(path)).isTrue();
    }
  }

  @Test
  void refusesWritesWithoutJournalMajorityAndResumes() throws Exception {
    cluster.killNodes(List.of("jn2", "jn3"));
    Future<Boolean> retriedCall = executor.submit(() -> fileSystem.mkdirs(new Path("/retried")));
    cluster.waitForStatus("the active to step down", status -> status.active() == null);
    try (FileSystem client =
        openClient(
            Map.of(
                "dfs.client.failover.max.attempts", "2", "dfs.client.retry.max.attempts", "2"))) {
      assertThatThrownBy(() -> client.mkdirs(new Path("/refused"))).isInstanceOf(IOException.class);
    }
    assertThat(retriedCall).isNotDone();

    cluster.startNode("jn2");
    cluster.startNode("jn3");

    assertThat(retriedCall.get()).isTrue();
    assertThat(fileSystem.exists(new Path("/retried"))).isTrue();
    assertThat(fileSystem.exists(new Path("/refused"))).isFalse();
  }

  @Test
  void keepsEverythingWhenAllServersRestartWithDifferentTornSegments() throws Exception {
    try (StockClientLoad load = new StockClientLoad(cluster.openFileSystem())) {
      load.waitForProgress();
      cluster.killNode("jn3");
      load.waitForProgress();
      // Edits sent from now on reach only jn1 and stay uncommitted.
      cluster.freezeNode("jn2");
      cluster.waitForStatus("the active to step down", status -> status.active() == null);
      cluster.killNodes(List.of("ns1", "ns2", "jn1", "jn2"));
      appendPartialBatch("jn1", 90);
      appendPartialBatch("jn2", 11);
      assertThat(findLogEnd("jn3").offset()).isNotEqualTo(findLogEnd("jn2").offset());

      cluster.startAllNodes();
      load.waitForProgress();
      // This restart also removes the marks, as a reboot of every machine does.
      cluster.waitUntilHealthy();
      cluster.stopAllNodes();
      cluster.startAllNodes();
      load.stopAndVerify();
    }
  }

  private record LogEnd(java.nio.file.Path segment, int offset) {}

  /** Returns the start of the preallocated zeros in the newest segment. */
  private static LogEnd findLogEnd(String id) throws IOException {
    try (Stream<java.nio.file.Path> files = Files.walk(cluster.getDataDirectory(id))) {
      var segment =
          files
              .filter(file -> file.getFileName().toString().matches("segment-[0-9]+"))
              .max(Comparator.naturalOrder())
              .orElseThrow();
      byte[] content = Files.readAllBytes(segment);
      int offset = content.length;
      while (content[offset - 1] == 0) {
        offset--;
      }
      return new LogEnd(segment, offset);
    }
  }

  private static void appendPartialBatch(String id, int lengthBytes) throws IOException {
    LogEnd end = findLogEnd(id);
    byte[] content = new byte[lengthBytes];
    new Random(lengthBytes).nextBytes(content);
    try (FileChannel channel = FileChannel.open(end.segment(), StandardOpenOption.WRITE)) {
      // The gap protects trailing zeros of the last complete batch.
      channel.write(ByteBuffer.wrap(content), end.offset() + 16);
    }
  }
}
