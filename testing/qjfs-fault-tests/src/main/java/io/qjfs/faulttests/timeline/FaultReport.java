package io.qjfs.faulttests.timeline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the clients experienced from one fault until the next.
 *
 * @param startMillis time of the fault, in milliseconds since the epoch
 * @param stallMillis duration of the longest call of each kind
 * @param failedCalls number of failed calls of each kind that had any
 * @param servedWithoutQuorum sampled calls that were served within a {@link #NO_QUORUM} period
 */
record FaultReport(
    long startMillis,
    String fault,
    Map<CallKind, Long> stallMillis,
    Map<CallKind, Long> failedCalls,
    long servedWithoutQuorum) {
  /** From this line until {@link #QUORUM}, a majority of the journal servers was unreachable. */
  static final String NO_QUORUM = "no-quorum";

  static final String QUORUM = "quorum";

  /** A call that began this long before a fault, and outlasted it, counts for that fault. */
  private static final long IN_FLIGHT_MILLIS = 1000;

  private static final Pattern LINE = Pattern.compile("(\\d{1,18}),(.+)");

  private record Event(long timeMillis, String description) {}

  /** Returns a report for the time before the first fault, and one for each fault. */
  static List<FaultReport> createReports(Path outputDirectory, List<Path> faultLogs)
      throws IOException {
    List<Event> events = readEvents(faultLogs);
    List<FaultReport> reports = new ArrayList<>(List.of(createEmpty(new Event(0, "start"), 0)));
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      if (!event.description().equals(NO_QUORUM)) {
        reports.add(createEmpty(event, 0));
        continue;
      }
      if (++index == events.size() || !events.get(index).description().equals(QUORUM)) {
        throw new IllegalArgumentException(
            "Expected a line '%s' after %s".formatted(QUORUM, event));
      }
      long servedCount =
          ServedCallTimeline.countCallsBetween(
              outputDirectory, event.timeMillis(), events.get(index).timeMillis());
      FaultReport cause = reports.removeLast();
      reports.add(
          createEmpty(
              new Event(cause.startMillis, cause.fault), cause.servedWithoutQuorum + servedCount));
    }
    for (CallLog.Entry call : CallLog.readEntries(outputDirectory)) {
      long timeMillis = Math.min(call.endMillis(), call.startMillis() + IN_FLIGHT_MILLIS);
      FaultReport report =
          reports.reversed().stream()
              .filter(candidate -> candidate.startMillis <= timeMillis)
              .findFirst()
              .orElseThrow();
      report.stallMillis.merge(call.kind(), call.getDurationMillis(), Math::max);
      if (call.hasFailed()) {
        report.failedCalls.merge(call.kind(), 1L, Long::sum);
      }
    }
    return reports;
  }

  boolean hasPassed() {
    return failedCalls.isEmpty() && servedWithoutQuorum == 0;
  }

  private static FaultReport createEmpty(Event event, long servedWithoutQuorum) {
    return new FaultReport(
        event.timeMillis(),
        event.description(),
        new EnumMap<>(CallKind.class),
        new EnumMap<>(CallKind.class),
        servedWithoutQuorum);
  }

  private static List<Event> readEvents(List<Path> faultLogs) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path file : faultLogs) {
      for (String line : Files.readAllLines(file)) {
        Matcher fields = LINE.matcher(line.strip());
        if (fields.matches()) {
          events.add(new Event(Long.parseLong(fields.group(1)), fields.group(2)));
        } else if (!line.isBlank()) {
          throw new IllegalArgumentException(
              "Expected EPOCH_MILLIS,DESCRIPTION: file=%s, line=%s".formatted(file, line));
        }
      }
    }
    events.sort(Comparator.comparingLong(Event::timeMillis));
    return events;
  }
}
