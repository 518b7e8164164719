package io.qjfs.bench.scenario;

import io.qjfs.harness.Polling;
import java.io.IOException;
import java.time.Duration;

/** The figures that both qjfs and Apache HDFS give about a namespace server. */
interface ServerProbe {
  long getAppliedTxid(String id) throws IOException;

  long getCheckpointTxid(String id) throws IOException;

  /** Returns the memory that the namespace takes outside the Java heap. */
  long getOffHeapBytes(String id) throws IOException;

  /** Returns the duration of the last checkpoint load in a server's {@code log}. */
  Duration parseLoadDuration(String log);

  /** Returns as soon as the server has applied {@code txid}. */
  default void waitForTxid(String id, long txid) throws IOException {
    long deadlineNanos = System.nanoTime() + TargetCluster.TIMEOUT.toNanos();
    while (getAppliedTxid(id) < txid) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("Timeout while waiting for txid=%d on id=%s".formatted(txid, id));
      }
      Polling.sleepFor(Duration.ofMillis(5));
    }
  }
}
