package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.CallSpan;
import io.qjfs.bench.report.Completion;
import io.qjfs.bench.report.ScenarioResult;
import java.util.Comparator;
import java.util.List;

/** Derives from each client's slowest call when the clients were served again after a fault. */
final class ClientRecovery {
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
    result.putValue(
        "clientsServedMs",
        Completion.fromTimes(
            calls.stream()
                .filter(stall::overlapsSpan)
                .mapToDouble(call -> (call.endNanos() - faultNanos) / 1e6)));
  }
}
