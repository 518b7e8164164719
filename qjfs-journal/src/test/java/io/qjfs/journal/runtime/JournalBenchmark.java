package io.qjfs.journal.runtime;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures commit latency, tail catch-up and takeover with three journal servers in this process.
 * Not part of the build's tests; run it with {@code -Dtest=JournalBenchmark}.
 */
class JournalBenchmark {
  @Test
  void measureJournal(@TempDir Path directory) throws IOException {
    try (RuntimeCluster cluster = new RuntimeCluster(directory, JournalOptions.DEFAULTS)) {
      RecordingClient active = cluster.addClient("ns1");
      cluster.waitUntil(() -> active.activeEpoch > 0);
      System.out.println("cold " + active.call(JournalClient::getStatus).lastTakeover());
      measureCommits(cluster, active, 5_000, 1_000, 5);
      measureCommits(cluster, active, 500, 1_000, 4);
      measureCommits(cluster, active, 5_000, 1_000, 15);
      measureCommits(cluster, active, 5_000, 10_000, 10);

      long startNanos = System.nanoTime();
      RecordingClient standby = cluster.addClient("ns2");
      cluster.waitUntil(() -> standby.commitTxid == active.commitTxid);
      System.out.printf(
          "catch-up %d MB/s%n", standby.tailedBytes * 1_000 / (System.nanoTime() - startNanos));

      cluster.stopServer(0);
      RuntimeCluster.deleteDirectory(cluster.getDirectory(0));
      startNanos = System.nanoTime();
      cluster.startServer(0);
      cluster.waitForStatus(0, JournalServerStatus::voter);
      System.out.printf(
          "rebuild %d MB/s%n", standby.tailedBytes * 1_000 / (System.nanoTime() - startNanos));

      cluster.stopServer(1);
      startNanos = System.nanoTime();
      cluster.startServer(1);
      cluster.waitForStatus(1, JournalServerStatus::voter);
      System.out.printf("restart %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);

      measureCommits(cluster, active, 500, 1_000, 2);
      active.close();
      cluster.waitUntil(() -> standby.activeEpoch > 0);
      System.out.println("warm " + standby.call(JournalClient::getStatus).lastTakeover());
    }
  }

  /** Appends in an open loop, and measures from each append call to its commit event. */
  private static void measureCommits(
      RuntimeCluster cluster,
      RecordingClient active,
      int batchesPerSecond,
      int batchBytes,
      int seconds) {
    long[] latencyNanos = new long[batchesPerSecond * seconds];
    long firstTxid = active.commitTxid + 1;
    active.commitObserver =
        commitTxid -> {
          for (long txid = active.commitTxid + 1; txid <= commitTxid; txid++) {
            latencyNanos[(int) (txid - firstTxid)] += System.nanoTime();
          }
        };
    long startNanos = System.nanoTime();
    for (int index = 0; index < latencyNanos.length; index++) {
      LockSupport.parkNanos(
          startNanos + index * 1_000_000_000L / batchesPerSecond - System.nanoTime());
      latencyNanos[index] = -System.nanoTime();
      active.appendEdit(batchBytes);
    }
    cluster.waitUntil(() -> active.commitTxid == firstTxid + latencyNanos.length - 1);
    Arrays.sort(latencyNanos);
    System.out.printf(
        "%d batches/s of %d B: p50 %d us, p99 %d us, max %d us, sync %d us%n",
        batchesPerSecond,
        batchBytes,
        latencyNanos[latencyNanos.length / 2] / 1_000,
        latencyNanos[latencyNanos.length * 99 / 100] / 1_000,
        latencyNanos[latencyNanos.length - 1] / 1_000,
        cluster.getServer(0).getStatus().syncLatencyMicros());
  }
}
