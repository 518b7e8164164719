package io.qjfs.common.placement;

import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link PlacementPolicy} of this process. Linux often wakes a thread on the CPU of the
 * thread that woke it, where one of them then waits for up to a timer tick of 4 ms, and waking an
 * idle virtual CPU takes up to 200 µs. A call passes through six threads. See
 * journal/tail-latency.md.
 */
public final class CpuPlacement {
  private static final Logger LOG = LoggerFactory.getLogger(CpuPlacement.class);
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long PERIOD_NANOS = 250_000_000;

  /** Whether the first event loop starts the policy. A small machine has no CPU to spare. */
  private static final AtomicBoolean SHOULD_START =
      new AtomicBoolean(
          Boolean.parseBoolean(
              System.getProperty("qjfs.cpu-placement", String.valueOf(PROCESSOR_COUNT >= 16))));

  private static final Map<Integer, LoopThread> LOOPS = new ConcurrentHashMap<>();

  /** The latest load that {@link #announceLoad} has announced, until the policy has used it. */
  private static final BlockingQueue<Double> ANNOUNCED_LOAD = new ArrayBlockingQueue<>(1);

  /** Bound while a thread creates servers without real clients, whose loops reserve no CPU. */
  public static final ScopedValue<Boolean> BACKGROUND_SCOPE = ScopedValue.newInstance();

  private CpuPlacement() {}

  /** Leaves all threads to the kernel's scheduler. Must precede the first event loop. */
  public static void disablePolicy() {
    SHOULD_START.set(false);
  }

  /** Runs {@code eventLoop} on the current thread, which {@code loop} describes meanwhile. */
  public static void runLoop(LoopThread loop, Runnable eventLoop) {
    if (SHOULD_START.getAndSet(false)) {
      Thread.ofPlatform().name("cpu-placement").daemon().start(CpuPlacement::runPolicy);
    }
    ThreadScheduling.setLowLatencyPolicy();
    int threadId = ThreadScheduling.getCurrentThreadId();
    LOOPS.put(threadId, loop);
    try {
      eventLoop.run();
    } finally {
      LOOPS.remove(threadId);
    }
  }

  /** Reserves or releases CPUs now, because the process is about to become busy or idle. */
  public static void announceLoad(boolean isBusy) {
    ANNOUNCED_LOAD.clear();
    ANNOUNCED_LOAD.offer(isBusy ? 1.0 : 0.0);
  }

  private static void runPolicy() {
    var system = new LinuxCpuSystem(Path.of("/sys/devices/system/cpu"));
    var policy = new PlacementPolicy(system, PROCESSOR_COUNT);
    boolean hasFailed = false;
    long startNanos = System.nanoTime();
    while (true) {
      try {
        Double load = ANNOUNCED_LOAD.poll(PERIOD_NANOS, TimeUnit.NANOSECONDS);
        if (load != null) {
          policy.assumeLoad(load);
        } else {
          long periodNanos = System.nanoTime() - startNanos;
          startNanos += periodNanos;
          policy.placeThreads(LOOPS, periodNanos);
        }
      } catch (IOException | UncheckedIOException e) {
        if (!hasFailed) {
          hasFailed = true;
          LOG.warn("Cannot assign threads to CPUs: {}", e.toString());
        }
      } catch (InterruptedException e) {
        return;
      }
    }
  }
}
