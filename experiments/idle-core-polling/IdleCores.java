package io.qjfs.common.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Tells polling threads whether the machine has cores that nobody else needs. Thread-safe. */
final class IdleCores {
  private static final Path LOAD_FILE = Path.of("/proc/loadavg");
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Longer than the sample period, because a thread that stops polling also lowers the count. */
  private static final long BUSY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final AtomicLong NEXT_SAMPLE_NANOS = new AtomicLong(System.nanoTime());
  private static volatile boolean hasIdleCores;

  private IdleCores() {}

  static boolean hasIdleCores(long nowNanos) {
    long dueNanos = NEXT_SAMPLE_NANOS.get();
    if (nowNanos - dueNanos >= 0
        && NEXT_SAMPLE_NANOS.compareAndSet(dueNanos, nowNanos + BUSY_PERIOD_NANOS)) {
      hasIdleCores = countRunnableThreads() <= CORE_COUNT;
      if (hasIdleCores) {
        NEXT_SAMPLE_NANOS.set(nowNanos + SAMPLE_PERIOD_NANOS);
      }
    }
    return hasIdleCores;
  }

  private static int countRunnableThreads() {
    try {
      return Integer.parseInt(Files.readString(LOAD_FILE).split("[ /]", -1)[3]);
    } catch (IOException e) {
      // The process is out of descriptors, which must not stop an event loop.
      return Integer.MAX_VALUE;
    }
  }
}
