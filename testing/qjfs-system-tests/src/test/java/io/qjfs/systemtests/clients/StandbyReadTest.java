package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.client.QjfsFailoverProxyProvider;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Hadoop's ObserverReadProxyProvider and the qjfs provider read from the standby. */
@Timeout(600)
class StandbyReadTest {
  private int lastVersion;

  @Test
  void readersSeeEveryChangeOfAnotherClientAcrossFailovers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1")
            .setConfig("journal.lease-timeout", "2s")
            .start()) {
      String firstId = cluster.waitUntilHealthy().active();
      String secondId = cluster.waitForStandby();
      Configuration stock = createReaderConfiguration(directory);
      Configuration provider = ClientRetryTest.enableProvider(new Configuration(stock));
      provider.setBoolean(QjfsFailoverProxyProvider.STANDBY_READS_KEY, true);
      try (DistributedFileSystem writer = cluster.openFileSystem();
          DistributedFileSystem alice = StockClients.openFileSystem(stock, "alice");
          DistributedFileSystem bob = StockClients.openFileSystem(provider, "bob")) {
        List<DistributedFileSystem> readers = List.of(alice, bob);
        writer.mkdirs(new Path("/private"), new FsPermission("700"));
        writer.setPermission(new Path("/"), new FsPermission("777"));
        waitUntilServedBy(cluster, secondId, alice, "alice");
        waitUntilServedBy(cluster, secondId, bob, "bob");
        for (DistributedFileSystem reader : readers) {
          assertThat(reader.getStatus().getCapacity()).isEqualTo(writer.getStatus().getCapacity());
          assertThat(reader.mkdirs(new Path("/written" + ++lastVersion))).isTrue();
        }
        checkReadsAreCurrent(writer, readers);
        checkReadUpdatesAccessTime(writer, bob);

        cluster.freezeNode(secondId);
        checkReadsAreCurrent(writer, List.of(bob));
        cluster.resumeNode(secondId);
        checkReadsAreCurrent(writer, readers);

        cluster.waitUntilHealthy();
        cluster.killNode(firstId);
        checkReadsAreCurrent(writer, readers);
        checkReadUpdatesAccessTime(writer, bob);
        cluster.startNode(firstId);
        cluster.waitUntilHealthy();
        cluster.killNode(secondId);
        checkReadsAreCurrent(writer, readers);
      }
    }
  }

  private static Configuration createReaderConfiguration(java.nio.file.Path directory) {
    LocalCluster.runQjfs(
            "client-config",
            "--standby-reads",
            "--config=" + directory.resolve("qjfs.yaml"),
            "--output=" + directory.resolve("readers"))
        .getOutputOrThrow();
    return StockClients.loadConfiguration(directory.resolve("readers"));
  }

  private void checkReadsAreCurrent(
      DistributedFileSystem writer, List<DistributedFileSystem> readers) throws IOException {
    Path path = new Path("/private");
    for (int index = 0; index < 100; index++) {
      writer.setTimes(path, ++lastVersion, -1);
      assertThat(readers.get(index % readers.size()).getFileStatus(path).getModificationTime())
          .isEqualTo(lastVersion);
    }
  }

  private void checkReadUpdatesAccessTime(
      DistributedFileSystem writer, DistributedFileSystem reader) throws IOException {
    Path path = new Path("/file" + ++lastVersion);
    writer.create(path).close();
    writer.setTimes(path, 1, 1);
    long startMillis = System.currentTimeMillis();
    reader.open(path).close();
    Polling.waitUntil(
        "a new access time",
        Duration.ofMinutes(2),
        () -> writer.getFileStatus(path).getAccessTime() >= startMillis);
  }

  private static void waitUntilServedBy(
      LocalCluster cluster, String serverId, DistributedFileSystem reader, String user) {
    Polling.waitUntil(
        "an audited denial on " + serverId,
        Duration.ofMinutes(2),
        () -> {
          assertThatThrownBy(() -> reader.exists(new Path("/private/file")))
              .isInstanceOf(AccessControlException.class);
          try (Stream<java.nio.file.Path> files =
              Files.list(cluster.getDataDirectory(serverId).resolve("audit"))) {
            for (java.nio.file.Path file : files.toList()) {
              if (Files.readString(file).contains(user)) {
                return true;
              }
            }
          }
          return false;
        });
  }
}
