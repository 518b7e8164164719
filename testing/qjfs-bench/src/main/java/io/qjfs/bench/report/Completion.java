package io.qjfs.bench.report;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;

import java.math.BigDecimal;
import java.util.stream.DoubleStream;

/** The times by which half, 90% and all of {@code count} clients or nodes had finished. */
public record Completion(int count, BigDecimal half, BigDecimal ninetyPercent, BigDecimal last) {
  /** {@code times} has one value for each client or node, and is not empty. */
  public static Completion fromTimes(DoubleStream times) {
    double[] sorted = times.sorted().toArray();
    return new Completion(
        sorted.length, getTime(sorted, 50), getTime(sorted, 90), getTime(sorted, 100));
  }

  @Override
  public String toString() {
    return "half %s, 90%% %s, last %s, of %d".formatted(half, ninetyPercent, last, count);
  }

  private static BigDecimal getTime(double[] sorted, int percent) {
    return roundFigure(sorted[Math.ceilDiv(sorted.length * percent, 100) - 1]);
  }
}
