package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.Call;
import io.qjfs.faulttests.history.LinearizabilityChecker;
import io.qjfs.faulttests.history.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** All calls on one directory, which is the unit of checking. Thread-safe. */
final class Round implements WorkloadClient.CallRecorder {
  /** Each probing change that is pending or has an unknown outcome can double the search. */
  private static final int MAXIMUM_UNRESOLVED_PROBES = 4;

  final Semaphore changeProbePermits = new Semaphore(MAXIMUM_UNRESOLVED_PROBES);

  private final WorkloadContext context;
  private final String directory;
  private final List<Call> calls = new ArrayList<>();

  Round(WorkloadContext context, String directory) {
    this.context = context;
    this.directory = directory;
  }

  String getDirectory() {
    return directory;
  }

  @Override
  public synchronized void recordCall(Call call) {
    if (call.hasUnknownResult() && call.hasNoEffect()) {
      return;
    }
    calls.add(call);
    WorkloadStatistics statistics = context.statistics;
    statistics.recordedCalls.increment();
    if (call.hasUnknownResult()) {
      statistics.unknownOutcomes.increment();
    } else if (call.operation() instanceof Operation.Read) {
      statistics.latestReadStartNanos.accumulate(call.startNanos());
    } else if (!call.hasNoEffect()) {
      statistics.acknowledgedChanges.increment();
      statistics.latestAcknowledgedStartNanos.accumulate(call.startNanos());
    }
  }

  synchronized void checkHistory() {
    Optional<String> violation = LinearizabilityChecker.findViolation(calls);
    Path file = context.options.historyDirectory().resolve(directory + ".txt");
    boolean keepHistory = context.options.keepAllHistories();
    if (violation.isPresent()) {
      keepHistory |= context.statistics.addViolation(violation.get() + "\n  History: " + file);
    } else {
      context.statistics.checkedCalls.add(calls.size());
    }
    if (keepHistory) {
      writeHistory(file);
    }
  }

  /** Writes one call per line, after its wall-clock start time for comparison with server logs. */
  private void writeHistory(Path file) {
    Instant clockOrigin = Instant.now().minusNanos(System.nanoTime());
    try {
      Files.createDirectories(context.options.historyDirectory());
      Files.write(
          file,
          calls.stream()
              .sorted(Comparator.comparingLong(Call::startNanos))
              .map(call -> clockOrigin.plusNanos(call.startNanos()) + " " + call)
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
