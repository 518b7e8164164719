package io.qjfs.cli.support;

import io.qjfs.checkpoint.ProgressListener;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Prints a line to standard error every few seconds until it is closed. Short work prints none. */
public final class ProgressReporter implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 5;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("progress").factory());
  private final long startNanos = System.nanoTime();
  private volatile String message;

  public ProgressReporter(String message) {
    this.message = message;
    timer.scheduleWithFixedDelay(
        this::printLine, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  public void setMessage(String message) {
    this.message = message;
  }

  /** Returns a listener that sets the message to the byte counts of {@code activity}. */
  public ProgressListener createListener(String activity) {
    return (completedBytes, totalBytes) ->
        setMessage(
            "%s: %s of %s"
                .formatted(
                    activity, Units.formatBytes(completedBytes), Units.formatBytes(totalBytes)));
  }

  private void printLine() {
    System.err.printf(
        "[%3d s] %s%n", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos), message);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
