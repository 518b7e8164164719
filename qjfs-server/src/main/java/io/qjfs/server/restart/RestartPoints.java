package io.qjfs.server.restart;

import io.qjfs.common.memory.RetainedMemory;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent {@link RestartPoint} as the root of the retained memory. The next one is complete
 * before it replaces its predecessor. Not thread-safe.
 */
final class RestartPoints {
  /** The next process replays the edits and reports of at most about this long. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** While the point lacks many storage nodes: after a start, and during a wave of reports. */
  private static final long SHORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A burst of changes ends the interval early. */
  private static final long MAX_CHANGE_BYTES = 64L << 20;

  /** Many open files or clients lengthen the interval to this multiple of a renewal's duration. */
  private static final int IDLE_TIME_FACTOR = 20;

  private final RetainedMemory memory;

  private @Nullable RestartPoint current;
  private long endNanos;
  private long durationNanos;

  RestartPoints(RetainedMemory memory) {
    this.memory = memory;
  }

  void renewIfDue(RestartPoint.Source source, int unverifiedRestartCount)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (current == null
        || startNanos - endNanos >= getIntervalNanos(current)
        || current.getChangeBytes() > MAX_CHANGE_BYTES) {
      replacePoint(RestartPoint.create(source, memory.createGroup(), unverifiedRestartCount));
      endNanos = System.nanoTime();
      durationNanos = endNanos - startNanos;
    }
  }

  private long getIntervalNanos(RestartPoint point) {
    return Math.clamp(
        IDLE_TIME_FACTOR * durationNanos,
        point.lacksManyNodes() ? SHORT_INTERVAL_NANOS : INTERVAL_NANOS,
        6 * INTERVAL_NANOS);
  }

  /** Leaves the next process nothing to start from. */
  void withdrawPoint() {
    replacePoint(null);
  }

  /**
   * Follows {@link RetainedMemory#detachRegions} and the end of all changes, and keeps the root.
   */
  void releasePoint() {
    if (current != null) {
      current.close();
      current = null;
    }
  }

  private void replacePoint(@Nullable RestartPoint next) {
    memory.setRoot(next == null ? 0 : next.getGroupId());
    releasePoint();
    current = next;
  }
}
