package io.qjfs.server.status;

import java.util.List;
import java.util.Map;

/**
 * The figures that a namespace server exports in addition to its status.
 *
 * @param accessQueueBytes the read files that await the update of their access time
 * @param droppedAccessCount the reads that found that queue full
 */
public record UsageStatus(Load load, long accessQueueBytes, long droppedAccessCount) {
  /**
   * The calls by method since the process started, and the busiest users and jobs.
   *
   * @param meanLatencyMicros of all calls in the last second
   */
  public record Load(
      Map<String, MethodCalls> methods,
      long meanLatencyMicros,
      List<CallRate> users,
      List<CallRate> jobs) {}

  /** Sums over the answered calls of a method. */
  public record MethodCalls(long callCount, long errorCount, long latencyMicros) {
    public static final MethodCalls NONE = new MethodCalls(0, 0, 0);

    public MethodCalls addCalls(MethodCalls other) {
      return new MethodCalls(
          callCount + other.callCount,
          errorCount + other.errorCount,
          latencyMicros + other.latencyMicros);
    }
  }

  /** A moving average. {@code name} is client input. */
  public record CallRate(String name, double callsPerSecond) {}
}
