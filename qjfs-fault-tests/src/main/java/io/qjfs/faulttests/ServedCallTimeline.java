package io.qjfs.faulttests;

import io.qjfs.harness.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Writes {@code served-calls.csv}. Each line is a wall-clock interval that contains a whole served
 * call, so a line that lies within an outage of the journal majority is a violation of P5.
 */
final class ServedCallTimeline implements Closeable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

  private final Instant clockOrigin = Instant.now().minusNanos(System.nanoTime());
  private final LongSupplier latestServedStartNanos;
  private final Writer writer;
  private long recordedStartNanos = Long.MIN_VALUE;

  ServedCallTimeline(Path outputDirectory, LongSupplier latestServedStartNanos) throws IOException {
    this.latestServedStartNanos = latestServedStartNanos;
    Files.createDirectories(outputDirectory);
    writer = Files.newBufferedWriter(outputDirectory.resolve("served-calls.csv"));
    writer.write("startEpochMillis,endEpochMillis\n");
  }

  /** Samples the latest served call on the calling thread for {@code duration}. */
  void recordCalls(Duration duration) throws IOException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Polling.sleepFor(SAMPLE_INTERVAL);
      long startNanos = latestServedStartNanos.getAsLong();
      if (startNanos != recordedStartNanos) {
        recordedStartNanos = startNanos;
        writer.write(toEpochMillis(startNanos) + "," + toEpochMillis(System.nanoTime()) + "\n");
      }
    }
    writer.flush();
  }

  private long toEpochMillis(long nanos) {
    return clockOrigin.plusNanos(nanos).toEpochMilli();
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
