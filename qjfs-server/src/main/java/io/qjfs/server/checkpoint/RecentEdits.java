package io.qjfs.server.checkpoint;

import java.time.Duration;
import java.util.ArrayDeque;

/** Counts the edits that may have committed within a period before now. Not thread-safe. */
final class RecentEdits {
  private static final int SAMPLES_PER_PERIOD = 60;

  private record Sample(long timeNanos, long commitTxid) {}

  private final long periodNanos;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** The last sample from before the period. The age of earlier edits is unknown at first. */
  private long oldTxid;

  RecentEdits(Duration period) {
    periodNanos = period.toNanos();
  }

  /** Call it periodically. */
  long updateCount(long commitTxid, long nowNanos) {
    if (samples.isEmpty()
        || nowNanos - samples.getLast().timeNanos() >= periodNanos / SAMPLES_PER_PERIOD) {
      samples.add(new Sample(nowNanos, commitTxid));
    }
    while (!samples.isEmpty() && nowNanos - samples.element().timeNanos() >= periodNanos) {
      oldTxid = samples.remove().commitTxid();
    }
    return Math.max(0, commitTxid - oldTxid);
  }
}
