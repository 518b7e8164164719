package io.qjfs.server.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Infers from the JIT compilers' utilization whether methods wait for them. The JVM drops a waiting
 * method that is no longer called, so the warm-up must outlast the backlog. Not thread-safe.
 */
final class CompilerBacklog {
  /** Exceeds the compilation of one large method, which counts only at its end. */
  private static final long INTERVAL_MILLIS = 500;

  /** Two thirds of the threads optimize, and a backlog occupies all of them. */
  private static final double MAX_IDLE_UTILIZATION = 1.0 / 3;

  private final int threadCount;
  private final LongSupplier compilationMillis;
  private final LongSupplier millisClock;
  private long startMillis;
  private long startCompilationMillis;
  private boolean hasBacklog = true;

  CompilerBacklog(int threadCount, LongSupplier compilationMillis, LongSupplier millisClock) {
    this.threadCount = threadCount;
    this.compilationMillis = compilationMillis;
    this.millisClock = millisClock;
    startMillis = millisClock.getAsLong();
    startCompilationMillis = compilationMillis.getAsLong();
  }

  static CompilerBacklog createForThisJvm() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return new CompilerBacklog(
        Integer.parseInt(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("CICompilerCount")
                .getValue()),
        compiler == null ? () -> 0 : compiler::getTotalCompilationTime,
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Returns the result of the last complete interval. Call it several times in each. */
  boolean pollBacklog() {
    long elapsedMillis = millisClock.getAsLong() - startMillis;
    if (elapsedMillis >= INTERVAL_MILLIS) {
      long busyMillis = compilationMillis.getAsLong() - startCompilationMillis;
      hasBacklog = busyMillis > MAX_IDLE_UTILIZATION * threadCount * elapsedMillis;
      startMillis += elapsedMillis;
      startCompilationMillis += busyMillis;
    }
    return hasBacklog;
  }
}
