package io.qjfs.blocks;

import com.sun.management.OperatingSystemMXBean;
import io.qjfs.blocks.report.SpareCores;
import io.qjfs.common.ThreadScheduling;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/**
 * The threads that a {@link BlockManager} owns. Their failures go to the uncaught exception
 * handler.
 */
final class BlockThreads implements AutoCloseable {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 20;
  private static final long EDIT_INTERVAL_MILLIS = 10;
  private static final long VERIFICATION_INTERVAL_MILLIS = 100;
  private static final long PROBE_INTERVAL_MILLIS = 10;
  private static final int PROBES_PER_CPU_LOAD = 20;

  private final List<ExecutorService> ownedExecutors = new ArrayList<>();

  Executor startWorkers(int threadCount) {
    // At most one task per storage node is queued.
    ownedExecutors.add(
        Executors.newFixedThreadPool(
            threadCount, ThreadScheduling.newBackgroundFactory("block-report")));
    return ownedExecutors.getLast();
  }

  void startTimers(
      Runnable maintenance,
      Runnable editApplier,
      Runnable verifier,
      DoubleConsumer idleCoreListener) {
    startTimer("block-maintenance", MAINTENANCE_INTERVAL_MILLIS, maintenance);
    startTimer("block-edits", EDIT_INTERVAL_MILLIS, editApplier);
    startTimer("replica-verifier", VERIFICATION_INTERVAL_MILLIS, verifier);
    startTimer("cpu-load", PROBE_INTERVAL_MILLIS, new CpuProbe(idleCoreListener));
  }

  /** Measures the machine's idle cores, and the delay of its own wake-ups. */
  private static final class CpuProbe implements Runnable {
    private final OperatingSystemMXBean system =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final SpareCores spareCores = new SpareCores(system.getAvailableProcessors());
    private final DoubleConsumer listener;
    private long dueNanos = System.nanoTime();
    private long probeCount;

    CpuProbe(DoubleConsumer listener) {
      this.listener = listener;
    }

    @Override
    public void run() {
      listener.accept(spareCores.recordWakeUp(System.nanoTime() - dueNanos));
      if (probeCount++ % PROBES_PER_CPU_LOAD == 0) {
        spareCores.setIdleCores(
            system.getAvailableProcessors() * (1 - Math.max(0, system.getCpuLoad())));
      }
      dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PROBE_INTERVAL_MILLIS);
    }
  }

  private void startTimer(String threadName, long intervalMillis, Runnable task) {
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            ThreadScheduling.newAuxiliaryFactory(threadName));
    ownedExecutors.add(timer);
    timer.scheduleWithFixedDelay(task, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    ownedExecutors.forEach(ExecutorService::shutdown);
  }
}
