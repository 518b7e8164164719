package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.CallSpan;
import io.qjfs.bench.report.Completion;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.report.StallParts;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Derives from each client's slowest call when the clients were served again after a fault. */
final class ClientRecovery {
  private static final int MARGIN_PERCENT = 5;

  private ClientRecovery() {}

  /**
   * Counts the clients that waited during the slowest call of all. The others made no call during
   * the stall, so the time of their next reply says nothing about the cluster.
   */
  static void putFigures(List<CallSpan> slowestCalls, long faultNanos, ScenarioResult result) {
    List<CallSpan> calls =
        slowestCalls.stream().filter(call -> call.endNanos() - faultNanos > 0).toList();
    if (calls.isEmpty()) {
      return;
    }
    CallSpan stall =
        calls.stream().max(Comparator.comparingLong(CallSpan::getLatencyNanos)).orElseThrow();
    List<CallSpan> waitingCalls = calls.stream().filter(stall::overlapsSpan).toList();
    result.putValue(
        "clientsServedMs",
        Completion.fromTimes(
            waitingCalls.stream().mapToDouble(call -> (call.endNanos() - faultNanos) / 1e6)));
    List<CallSpan> sorted =
        waitingCalls.stream()
            .filter(call -> call.steps() != null)
            .sorted(Comparator.comparingLong(CallSpan::getLatencyNanos))
            .toList();
    if (!sorted.isEmpty()) {
      Map<String, StallParts> parts = new LinkedHashMap<>();
      parts.put("half", getPartsAround(sorted, 50));
      parts.put("ninetyPercent", getPartsAround(sorted, 90));
      parts.put("last", StallParts.fromCalls(List.of(sorted.getLast())));
      result.putValue("stallPartsMs", parts);
    }
  }

  /** Averages neighboring calls, because calls of equal latency can have different parts. */
  private static StallParts getPartsAround(List<CallSpan> sorted, int percent) {
    return StallParts.fromCalls(
        sorted.subList(
            sorted.size() * (percent - MARGIN_PERCENT) / 100,
            Math.ceilDiv(sorted.size() * (percent + MARGIN_PERCENT), 100)));
  }
}
