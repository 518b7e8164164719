package io.qjfs.bench.scenario;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Runs the load while another program injects faults, and reports each fault and takeover. */
final class ObserveScenario {
  private static final double POLL_SECONDS = 0.2;

  /** A takeover belongs to a listed fault that precedes it by at most this time. */
  private static final long MAXIMUM_TAKEOVER_DELAY_MILLIS = 15_000;

  /** An event includes the calls that were due this long before it. */
  private static final long LEAD_MILLIS = 5000;

  private final ScenarioRun run;
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final Map<String, NavigableSet<Long>> readyTimesByServer = new LinkedHashMap<>();

  private ObserveScenario(ScenarioRun run) {
    this.run = run;
  }

  static LoadSample runObservation(ScenarioRun run) throws IOException {
    return new ObserveScenario(run).measureEvents();
  }

  private LoadSample measureEvents() throws IOException {
    run.printEvent(
        "Observing for %.0f s from the Unix time %.3f"
            .formatted(run.getSeconds(), startMillis / 1e3));
    List<CompletableFuture<Double>> pollers = new ArrayList<>();
    for (String id : run.getAdmin().getServerIds()) {
      var readyTimes = new ConcurrentSkipListSet<Long>();
      readyTimesByServer.put(id, readyTimes);
      pollers.add(ScenarioRun.startTimedTask(() -> pollServer(id, readyTimes)));
    }
    pollers.forEach(CompletableFuture::join);
    LoadSample sample = run.finishLoad();

    List<ServerAdmin.Takeover> takeovers = run.getAdmin().getSeenTakeovers(startMillis);
    NavigableSet<Long> faultTimes =
        readFaultTimes(run.getCluster().getFaultTimesFile())
            .subSet(startMillis, true, System.currentTimeMillis(), true);
    List<Long> times =
        mergeEventTimes(
            faultTimes, takeovers.stream().map(ServerAdmin.Takeover::timeMillis).toList());
    List<Map<String, Object>> events = new ArrayList<>();
    for (int index = 0; index < times.size(); index++) {
      long timeMillis = times.get(index);
      long nextMillis = index + 1 < times.size() ? times.get(index + 1) : Long.MAX_VALUE;
      Map<String, Object> event = new LinkedHashMap<>();
      event.put("event", faultTimes.contains(timeMillis) ? "fault" : "takeover");
      event.put("atSeconds", roundFigure((timeMillis - startMillis) / 1e3));
      putStalls(sample, times, index, event);
      takeovers.stream()
          .filter(next -> next.timeMillis() >= timeMillis && next.timeMillis() < nextMillis)
          .findFirst()
          .ifPresentOrElse(
              takeover -> {
                event.put("active", takeover.serverId());
                event.put("takeoverMs", takeover.timeMillis() - timeMillis);
                putReadyTime(timeMillis, takeover.timeMillis(), takeover.serverId(), event);
              },
              () -> putReadyTime(timeMillis, timeMillis, "", event));
      run.printEvent(event.toString());
      events.add(event);
    }
    run.getResult().putValue("startTimeMillis", startMillis);
    run.getResult().putValue("events", events);
    return sample;
  }

  /** Records the times at which the server was a ready standby. Returns the failed poll count. */
  private int pollServer(String id, NavigableSet<Long> readyTimes) {
    int failureCount = 0;
    while (ScenarioRun.getSecondsSince(startNanos) < run.getSeconds()) {
      try {
        if (run.getAdmin().getStatus(id).state() == NamespaceServerStatus.State.STANDBY) {
          readyTimes.add(System.currentTimeMillis());
        }
      } catch (IOException e) {
        failureCount++;
      }
      ScenarioRun.sleepSeconds(POLL_SECONDS);
    }
    return failureCount;
  }

  /** Each line starts with a Unix time in seconds. */
  private static NavigableSet<Long> readFaultTimes(@Nullable Path file) throws IOException {
    NavigableSet<Long> times = new TreeSet<>();
    for (String line : file == null ? List.<String>of() : Files.readAllLines(file)) {
      try {
        if (!line.isBlank()) {
          times.add(Math.round(1e3 * Double.parseDouble(line.strip().split("\\s", -1)[0])));
        }
      } catch (NumberFormatException e) {
        throw new IOException("A line of %s has no Unix time: %s".formatted(file, line), e);
      }
    }
    return times;
  }

  /** Returns the times of all faults, and of the takeovers that are not the first after a fault. */
  static List<Long> mergeEventTimes(NavigableSet<Long> faultTimes, List<Long> takeoverTimes) {
    NavigableSet<Long> times = new TreeSet<>(faultTimes);
    long previousMillis = Long.MIN_VALUE;
    for (long takeoverMillis : takeoverTimes) {
      Long faultMillis = faultTimes.floor(takeoverMillis);
      if (faultMillis == null
          || faultMillis <= previousMillis
          || takeoverMillis - faultMillis > MAXIMUM_TAKEOVER_DELAY_MILLIS) {
        times.add(takeoverMillis);
      }
      previousMillis = takeoverMillis;
    }
    return List.copyOf(times);
  }

  /** Returns the due time from which calls count toward the event at {@code index}. */
  static long getWindowStartMillis(List<Long> times, int index) {
    if (index == times.size()) {
      return Long.MAX_VALUE;
    }
    long gapMillis = index == 0 ? Long.MAX_VALUE : times.get(index) - times.get(index - 1);
    return times.get(index) - Math.min(LEAD_MILLIS, gapMillis / 2);
  }

  private void putStalls(
      LoadSample sample, List<Long> times, int index, Map<String, Object> event) {
    long firstMillis = getWindowStartMillis(times, index);
    long endMillis = getWindowStartMillis(times, index + 1);
    LongPredicate isInWindow =
        dueNanos -> {
          long dueMillis = startMillis + (dueNanos - startNanos) / 1_000_000;
          return dueMillis >= firstMillis && dueMillis < endMillis;
        };
    long eventNanos = startNanos + (times.get(index) - startMillis) * 1_000_000;
    sample
        .getTimelinesByField("stallMs")
        .forEach((name, calls) -> event.put(name, roundFigure(calls.getMaximumMillis(isInWindow))));
    sample
        .getTimelinesByField("normalServiceMs")
        .forEach(
            (name, calls) ->
                event.put(name, roundFigure(calls.getNormalServiceMillis(eventNanos, isInWindow))));
  }

  /** Adds nothing if no standby was ready again before the end of the run. */
  private void putReadyTime(
      long eventMillis, long earliestMillis, String activeId, Map<String, Object> event) {
    readyTimesByServer.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(activeId))
        .flatMap(entry -> entry.getValue().tailSet(earliestMillis).stream().limit(1))
        .min(Long::compare)
        .ifPresent(
            millis -> event.put("standbyReadySeconds", roundFigure((millis - eventMillis) / 1e3)));
  }
}
