package io.qjfs.bench.report;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;
import static java.util.Objects.requireNonNull;

import io.qjfs.bench.driver.CallSpan;
import java.math.BigDecimal;
import java.util.List;

/**
 * The consecutive parts of a call's latency in milliseconds.
 *
 * @param driver until the driver sent the call
 * @param closing until its last failed attempt ended
 * @param backoff until it was sent again
 * @param connecting until the driver saw the connection established
 * @param authenticating until the SASL handshake ended
 * @param backlog until the reply was read; includes the server's accept queue
 */
public record StallParts(
    BigDecimal driver,
    BigDecimal closing,
    BigDecimal backoff,
    BigDecimal connecting,
    BigDecimal authenticating,
    BigDecimal backlog) {
  private static final int PART_COUNT = 6;

  /** Returns the mean parts of {@code calls}, which all have steps. */
  public static StallParts fromCalls(List<CallSpan> calls) {
    double[] millis = new double[PART_COUNT];
    for (CallSpan call : calls) {
      CallSpan.Steps steps = requireNonNull(call.steps());
      long[] endNanos = {
        steps.sentNanos(),
        steps.failedNanos(),
        steps.resentNanos(),
        steps.connectedNanos(),
        steps.authenticatedNanos(),
        call.endNanos()
      };
      long startNanos = call.dueNanos();
      for (int index = 0; index < PART_COUNT; index++) {
        long nanos = Math.max(0, endNanos[index] - startNanos);
        millis[index] += nanos / 1e6 / calls.size();
        startNanos += nanos;
      }
    }
    return new StallParts(
        roundFigure(millis[0]),
        roundFigure(millis[1]),
        roundFigure(millis[2]),
        roundFigure(millis[3]),
        roundFigure(millis[4]),
        roundFigure(millis[5]));
  }
}
