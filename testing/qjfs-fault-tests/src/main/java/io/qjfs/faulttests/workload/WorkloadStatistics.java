package io.qjfs.faulttests.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** The counters behind a {@link WorkloadReport}. Thread-safe. */
final class WorkloadStatistics {
  private static final int MAXIMUM_DESCRIBED_VIOLATIONS = 20;

  final LongAdder recordedCalls = new LongAdder();
  final LongAdder checkedCalls = new LongAdder();
  final LongAdder acknowledgedChanges = new LongAdder();
  final LongAdder unknownOutcomes = new LongAdder();
  final LongAdder failedCalls = new LongAdder();
  final LongAdder repeatedChanges = new LongAdder();
  final LongAdder expiredRepeats = new LongAdder();
  final LongAdder standbyReads = new LongAdder();
  final LongAdder checkedSnapshots = new LongAdder();
  final LongAdder missingLocations = new LongAdder();
  final LongAccumulator longestCallNanos = new LongAccumulator(Math::max, 0);
  final LongAccumulator latestReadStartNanos = new LongAccumulator(Math::max, Long.MIN_VALUE);
  final LongAccumulator latestAcknowledgedStartNanos =
      new LongAccumulator(Math::max, Long.MIN_VALUE);

  private final List<String> violations = new ArrayList<>();
  private long violationCount;
  private long failoverCount;
  private long failoverNanos = Long.MIN_VALUE;
  private volatile int answeringServerIndex = -1;

  /** Counts a violation and returns whether its description is kept. */
  synchronized boolean addViolation(String description) {
    return ++violationCount <= MAXIMUM_DESCRIBED_VIOLATIONS && violations.add(description);
  }

  /** Returns the index of the last known active, or -1. */
  int getAnsweringServerIndex() {
    return answeringServerIndex;
  }

  /** Notes that a server executed an attempt that was sent at {@code sendNanos}. */
  void recordAnswer(int serverIndex, long sendNanos) {
    if (serverIndex != answeringServerIndex) {
      switchAnsweringServer(serverIndex, sendNanos);
    }
  }

  // An attempt from before the last switch may carry a delayed reply of the former active.
  private synchronized void switchAnsweringServer(int serverIndex, long sendNanos) {
    if (serverIndex != answeringServerIndex && sendNanos > failoverNanos) {
      failoverCount += answeringServerIndex < 0 ? 0 : 1;
      failoverNanos = System.nanoTime();
      answeringServerIndex = serverIndex;
    }
  }

  synchronized WorkloadReport createReport() {
    return new WorkloadReport(
        recordedCalls.sum(),
        checkedCalls.sum(),
        acknowledgedChanges.sum(),
        unknownOutcomes.sum(),
        failedCalls.sum(),
        repeatedChanges.sum(),
        expiredRepeats.sum(),
        standbyReads.sum(),
        checkedSnapshots.sum(),
        missingLocations.sum(),
        failoverCount,
        TimeUnit.NANOSECONDS.toMillis(longestCallNanos.get()),
        violationCount,
        List.copyOf(violations));
  }
}
