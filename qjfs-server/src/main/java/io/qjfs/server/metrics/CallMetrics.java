package io.qjfs.server.metrics;

import io.qjfs.server.status.NamespaceServerStatus.Calls;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Counts and latencies of one kind of call. Each event loop writes its own histogram. */
public final class CallMetrics {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Records the calls of one thread. */
  @FunctionalInterface
  interface Recorder {
    void recordCall(long latencyNanos, boolean isError);
  }

  private final List<SingleWriterRecorder> histograms = new CopyOnWriteArrayList<>();
  private final LongAdder errorCount = new LongAdder();
  private volatile Calls calls = new Calls(0, 0, 0, 0, 0, 0);

  Recorder createRecorder() {
    SingleWriterRecorder histogram =
        new SingleWriterRecorder(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
    histograms.add(histogram);
    return (latencyNanos, isError) -> {
      histogram.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_LATENCY_MICROS));
      if (isError) {
        errorCount.increment();
      }
    };
  }

  /** Ends the current interval. One thread calls it every second. */
  void closeInterval() {
    Histogram interval = new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
    histograms.forEach(histogram -> interval.add(histogram.getIntervalHistogram()));
    long count = calls.count() + interval.getTotalCount();
    calls =
        new Calls(
            count,
            errorCount.sum(),
            interval.getTotalCount(),
            interval.getValueAtPercentile(50),
            interval.getValueAtPercentile(99),
            interval.getMaxValue());
  }

  public Calls getCalls() {
    return calls;
  }
}
