package io.qjfs.common.placement;

import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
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
  private static final String ENABLING_PROPERTY = "qjfs.cpu-placement";
  private static final int MIN_CPU_COUNT = 16;
  private static final long PERIOD_NANOS = 250_000_000;

  /** Whether the next event loop starts the policy's thread. */
  private static final AtomicBoolean SHOULD_START = new AtomicBoolean(true);

  private static final Map<Integer, LoopThread> LOOPS = new ConcurrentHashMap<>();
  private static final CpuSystem SYSTEM =
      new LinuxCpuSystem(Path.of("/dev/shm/qjfs-cpus-" + System.getProperty("user.name")));
  private static final PauseControl PAUSE_CONTROL = new PauseControl(SYSTEM, System.nanoTime());

  /** Bound while a thread creates servers without real clients, whose loops reserve no CPU. */
  public static final ScopedValue<Boolean> BACKGROUND_SCOPE = ScopedValue.newInstance();

  private CpuPlacement() {}

  /** Leaves all threads to the kernel's scheduler. Must precede the first event loop. */
  public static void disablePolicy() {
    SHOULD_START.set(false);
  }

  /** Runs {@code eventLoop} on the current thread, which {@code loop} describes meanwhile. */
  public static void runLoop(LoopThread loop, Runnable eventLoop) {
    if (SHOULD_START.getAndSet(false) && isEnabled()) {
      ThreadScheduling.newAuxiliaryFactory("cpu-placement")
          .newThread(CpuPlacement::runPolicy)
          .start();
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

  /** Pauses placement in every process of this machine, because a burst of work is imminent. */
  public static void announceBurst() {
    PAUSE_CONTROL.requestPause();
  }

  /**
   * A small machine has no CPU to spare. A {@code processorCount} below {@code allowedCpuCount}
   * shows a CPU quota, which polling would exhaust while the CPUs still look idle.
   */
  static boolean isEnabledByDefault(int processorCount, int allowedCpuCount) {
    return allowedCpuCount >= MIN_CPU_COUNT && processorCount >= allowedCpuCount;
  }

  private static boolean isEnabled() {
    if (System.getProperty(ENABLING_PROPERTY) != null) {
      return Boolean.getBoolean(ENABLING_PROPERTY);
    }
    try {
      return isEnabledByDefault(
          Runtime.getRuntime().availableProcessors(), SYSTEM.getAllowedCpus().cardinality());
    } catch (IOException e) {
      return false;
    }
  }

  private static void runPolicy() {
    ThreadScheduling.setLowLatencyPolicy();
    var policy = new PlacementPolicy(SYSTEM);
    boolean hasFailed = false;
    long startNanos = System.nanoTime();
    while (true) {
      LockSupport.parkNanos(policy.needsTicks() ? PauseControl.TICK_NANOS : PERIOD_NANOS);
      long nowNanos = System.nanoTime();
      policy.runTick(PAUSE_CONTROL.runTick(LOOPS.values(), nowNanos));
      if (nowNanos - startNanos < PERIOD_NANOS) {
        continue;
      }
      try {
        policy.placeThreads(LOOPS, nowNanos - startNanos);
        if (policy.needsPause()) {
          announceBurst();
        }
      } catch (IOException | UncheckedIOException e) {
        if (!hasFailed) {
          hasFailed = true;
          LOG.warn("Cannot assign threads to CPUs: {}", e.toString());
        }
      }
      startNanos = nowNanos;
    }
  }
}
