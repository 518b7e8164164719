package io.qjfs.bench.driver;

import org.jspecify.annotations.Nullable;

/**
 * When a call was due and when its reply arrived, as values of {@link System#nanoTime}.
 *
 * @param steps null for a stock client, which does not show them
 */
public record CallSpan(long dueNanos, long endNanos, @Nullable Steps steps) {
  /**
   * The times at which a call's steps ended. A step that it did not need ended earlier.
   *
   * @param sentNanos the start of its first attempt
   * @param failedNanos the end of its last failed attempt
   * @param resentNanos the start of its last attempt
   */
  public record Steps(
      long sentNanos,
      long failedNanos,
      long resentNanos,
      long connectedNanos,
      long authenticatedNanos) {}

  public long getLatencyNanos() {
    return endNanos - dueNanos;
  }

  public boolean overlapsSpan(CallSpan other) {
    return dueNanos - other.endNanos <= 0 && other.dueNanos - endNanos <= 0;
  }
}
