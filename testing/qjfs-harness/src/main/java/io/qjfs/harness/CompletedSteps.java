package io.qjfs.harness;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the programs that have exited and the waits that have succeeded in this JVM. */
public final class CompletedSteps {
  private static final AtomicLong COUNT = new AtomicLong();

  private CompletedSteps() {}

  public static long getCount() {
    return COUNT.get();
  }

  static void recordStep() {
    COUNT.incrementAndGet();
  }
}
