package io.qjfs.bench.report;

import java.io.PrintStream;
import java.util.Locale;

/** Prints events with the time since its creation. Thread-safe. */
public final class ProgressLog {
  private final PrintStream output;
  private final long startNanos = System.nanoTime();

  public ProgressLog(PrintStream output) {
    this.output = output;
  }

  public void printEvent(String event) {
    output.printf(Locale.ROOT, "%7.2f s  %s%n", (System.nanoTime() - startNanos) / 1e9, event);
  }
}
