package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.StockClients;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients, with the shipped configuration and with the provider, across real failovers. */
@Timeout(600)
class ClientFailoverTest {
  private record Writer(AtomicInteger fileCount, Future<?> result) {}

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private final List<Writer> writers = new ArrayList<>();
  private volatile boolean stopped;

  @Test
  void noCallOrCloseFailsAcrossFreezeAndKill(@TempDir java.nio.file.Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory).addArguments("--journal-servers=1").start()) {
      cluster.waitUntilHealthy();
      for (int index = 0; index < 2; index++) {
        startWriter(cluster.loadClientConfiguration());
        startWriter(ClientRetryTest.enableProvider(cluster.loadClientConfiguration()));
      }
      waitForProgress();

      String frozenId = cluster.waitForActive();
      cluster.freezeNode(frozenId);
      waitForProgress();

      // With both servers frozen, every call times out several times.
      String secondFrozenId = cluster.waitForActive();
      cluster.freezeNode(secondFrozenId);
      Polling.sleepFor(Duration.ofMillis(3500));
      cluster.resumeNode(frozenId);
      waitForProgress();
      cluster.resumeNode(secondFrozenId);
      cluster.waitUntilHealthy();

      cluster.killNode(cluster.waitForActive());
      waitForProgress();
      stopped = true;
      for (Writer writer : writers) {
        writer.result.get();
      }
    }
  }

  /** Hadoop's default backoff sleeps for seconds from the second rejection of a call on. */
  @Test
  void plannedFailoverRejectsNoCallWhileTheServerIsActive(@TempDir java.nio.file.Path directory)
      throws Exception {
    List<Socket> idleSockets = new ArrayList<>();
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1")
            .setConfig("journal.lease-timeout", "2s")
            .addArguments("--storage-nodes=0")
            .start()) {
      ClusterStatus status = cluster.waitUntilHealthy();
      InetSocketAddress address = status.getNode(status.active()).getSocketAddress();
      while (idleSockets.size() < 500) {
        idleSockets.add(new Socket(address.getAddress(), address.getPort()));
      }
      // Without a failover proxy, the first rejection reaches the caller.
      Configuration configuration = cluster.loadClientConfiguration();
      configuration.set("fs.defaultFS", "hdfs://127.0.0.1:" + address.getPort());
      configuration.setInt("ipc.ping.interval", 120_000);
      try (var fileSystem = StockClients.openFileSystem(configuration, "alice")) {
        assertThat(fileSystem.exists(new Path("/"))).isTrue();
        Future<?> reader =
            threads.submit(
                () -> {
                  while (fileSystem.exists(new Path("/"))) {
                    Thread.sleep(10);
                  }
                  return null;
                });
        LocalCluster.runQjfs("admin", "failover", "--dir=" + directory).getOutputOrThrow();
        assertThatThrownBy(reader::get).hasMessageContaining("is a standby");
      }
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  private void startWriter(Configuration configuration) {
    Path parent = new Path("/writer" + writers.size());
    AtomicInteger fileCount = new AtomicInteger();
    writers.add(
        new Writer(fileCount, threads.submit(() -> writeFiles(configuration, parent, fileCount))));
  }

  private Void writeFiles(Configuration configuration, Path parent, AtomicInteger fileCount)
      throws Exception {
    try (DistributedFileSystem fileSystem =
        StockClients.openFileSystem(configuration, System.getProperty("user.name"))) {
      Path longLivedFile = new Path(parent, "open-throughout");
      Path temporaryFile = new Path(parent, "temporary");
      try (OutputStream _ = fileSystem.create(longLivedFile)) {
        while (!stopped) {
          fileSystem.create(temporaryFile, false).close();
          assertThat(fileSystem.rename(temporaryFile, new Path(parent, "file" + fileCount)))
              .isTrue();
          assertThat(fileSystem.exists(temporaryFile)).isFalse();
          fileCount.incrementAndGet();
        }
      }
      assertThat(fileSystem.isFileClosed(longLivedFile)).isTrue();
      assertThat(fileSystem.listStatus(parent)).hasSize(fileCount.get() + 1);
    }
    return null;
  }

  private void waitForProgress() throws Exception {
    for (Writer writer : writers) {
      int expectedCount = writer.fileCount.get() + 10;
      Polling.waitUntil(
          "writer progress",
          Duration.ofMinutes(2),
          () -> writer.result.isDone() || writer.fileCount.get() >= expectedCount);
      if (writer.result.isDone()) {
        writer.result.get();
      }
    }
  }
}
