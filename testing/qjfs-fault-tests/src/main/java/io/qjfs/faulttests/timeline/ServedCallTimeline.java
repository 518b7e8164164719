package io.qjfs.faulttests.timeline;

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
public final class ServedCallTimeline implements Closeable {
  static final String FILE_NAME = "served-calls.csv";
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

  private final Instant clockOrigin = Instant.now().minusNanos(System.nanoTime());
  private final LongSupplier latestServedStartNanos;
  private final Writer writer;
  private long recordedStartNanos = Long.MIN_VALUE;

  public ServedCallTimeline(Path outputDirectory, LongSupplier latestServedStartNanos)
      throws IOException {
    this.latestServedStartNanos = latestServedStartNanos;
    Files.createDirectories(outputDirectory);
    writer = Files.newBufferedWriter(outputDirectory.resolve(FILE_NAME));
    writer.write("startEpochMillis,endEpochMillis\n");
  }

  /** Counts the recorded intervals that lie between two times in milliseconds since the epoch. */
  static long countCallsBetween(Path outputDirectory, long startMillis, long endMillis)
      throws IOException {
    return Files.readAllLines(outputDirectory.resolve(FILE_NAME)).stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .filter(
            times -> Long.parseLong(times[0]) > startMillis && Long.parseLong(times[1]) < endMillis)
        .count();
  }

  /** Samples the latest served call on the calling thread for {@code duration}. */
  public void recordCalls(Duration duration) throws IOException {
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
