package io.qjfs.faulttests.timeline;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Writes every failed call, and the longest call of each kind per 100 ms. Thread-safe. */
public final class CallLog implements CallListener, Closeable {
  static final String FILE_NAME = "calls.csv";
  private static final long INTERVAL_MILLIS = 100;

  /** One line. The times are milliseconds since the epoch. */
  record Entry(CallKind kind, long startMillis, long endMillis, boolean hasFailed) {
    long getDurationMillis() {
      return endMillis - startMillis;
    }
  }

  private final Instant clockOrigin = Instant.now().minusNanos(System.nanoTime());
  private final Map<CallKind, Entry> longestCalls = new EnumMap<>(CallKind.class);
  private final Writer writer;
  private long intervalEndMillis;

  public CallLog(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    writer = Files.newBufferedWriter(outputDirectory.resolve(FILE_NAME));
    writer.write("kind,startEpochMillis,endEpochMillis,failed\n");
  }

  static List<Entry> readEntries(Path outputDirectory) throws IOException {
    return Files.readAllLines(outputDirectory.resolve(FILE_NAME)).stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .map(
            fields ->
                new Entry(
                    CallKind.valueOf(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2]),
                    Boolean.parseBoolean(fields[3])))
        .toList();
  }

  @Override
  public synchronized void recordCall(CallKind kind, long startNanos, boolean hasFailed) {
    var entry =
        new Entry(kind, toEpochMillis(startNanos), toEpochMillis(System.nanoTime()), hasFailed);
    try {
      if (entry.endMillis() >= intervalEndMillis) {
        endInterval();
        intervalEndMillis = entry.endMillis() + INTERVAL_MILLIS;
      }
      Entry longest = longestCalls.get(kind);
      if (hasFailed) {
        writeEntry(entry);
      } else if (longest == null || entry.getDurationMillis() > longest.getDurationMillis()) {
        longestCalls.put(kind, entry);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (writer) {
      endInterval();
    }
  }

  private void endInterval() throws IOException {
    for (Entry entry : longestCalls.values()) {
      writeEntry(entry);
    }
    longestCalls.clear();
    writer.flush();
  }

  private void writeEntry(Entry entry) throws IOException {
    writer.write(
        "%s,%d,%d,%b\n"
            .formatted(entry.kind(), entry.startMillis(), entry.endMillis(), entry.hasFailed()));
  }

  private long toEpochMillis(long nanos) {
    return clockOrigin.plusNanos(nanos).toEpochMilli();
  }
}
