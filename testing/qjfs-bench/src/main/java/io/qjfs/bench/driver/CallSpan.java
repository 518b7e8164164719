package io.qjfs.bench.driver;

/** When a call was due and when its reply arrived, as values of {@link System#nanoTime}. */
public record CallSpan(long dueNanos, long endNanos) {
  public long getLatencyNanos() {
    return endNanos - dueNanos;
  }

  public boolean overlapsSpan(CallSpan other) {
    return dueNanos - other.endNanos <= 0 && other.dueNanos - endNanos <= 0;
  }
}
