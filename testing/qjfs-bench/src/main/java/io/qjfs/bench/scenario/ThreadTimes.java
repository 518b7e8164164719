package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The scheduler's statistics of a process's threads at one time; see proc_pid_stat(5). */
final class ThreadTimes {
  static final ThreadTimes NONE = new ThreadTimes();

  private static final double MINIMUM_BUSY_CORES = 0.02;

  /** Times in seconds. {@code cpu} includes {@code kernel}. */
  record Seconds(double cpu, double kernel, double runQueue) {
    static final Seconds ZERO = new Seconds(0, 0, 0);

    Seconds plus(Seconds other) {
      return new Seconds(cpu + other.cpu, kernel + other.kernel, runQueue + other.runQueue);
    }

    Seconds minus(Seconds other) {
      return new Seconds(cpu - other.cpu, kernel - other.kernel, runQueue - other.runQueue);
    }
  }

  private record ThreadKey(String threadId, String groupName) {}

  private final Map<ThreadKey, Seconds> secondsByThread = new HashMap<>();

  private ThreadTimes() {}

  /** Omits the threads that end meanwhile, and all of a process that has ended. */
  static ThreadTimes readProcess(long pid) {
    var times = new ThreadTimes();
    Path directory = Path.of("/proc/" + pid + "/task");
    for (String threadId : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      try {
        times.readThread(directory.resolve(threadId), threadId);
      } catch (IOException ignored) {
        // The thread has ended, or the kernel keeps no scheduler statistics.
      }
    }
    return times;
  }

  private void readThread(Path directory, String threadId) throws IOException {
    String stat = Files.readString(directory.resolve("stat"));
    int nameEnd = stat.lastIndexOf(')');
    String groupName = stat.substring(stat.indexOf('(') + 1, nameEnd).replaceAll("[-#]\\d*$", "");
    String[] nanos = Files.readString(directory.resolve("schedstat")).split(" ", -1);
    secondsByThread.put(
        new ThreadKey(threadId, groupName),
        new Seconds(
            Double.parseDouble(nanos[0]) / 1e9,
            ProcessCounters.parseSeconds(stat, ProcessCounters.KERNEL_TICKS_INDEX),
            Double.parseDouble(nanos[1]) / 1e9));
  }

  static Seconds sumSeconds(Map<String, Seconds> secondsByGroup) {
    return secondsByGroup.values().stream().reduce(Seconds.ZERO, Seconds::plus);
  }

  /** Returns the mean cores of each group that was busy in a period of {@code periodSeconds}. */
  static Map<String, BigDecimal> getBusyCores(
      Map<String, Seconds> secondsByGroup, double periodSeconds) {
    Map<String, BigDecimal> coresByGroup = new LinkedHashMap<>();
    secondsByGroup.forEach(
        (group, seconds) -> {
          if (seconds.cpu() / periodSeconds >= MINIMUM_BUSY_CORES) {
            coresByGroup.put(group, ScenarioResult.roundFigure(seconds.cpu() / periodSeconds));
          }
        });
    return coresByGroup;
  }

  /** Returns the times since {@code start}, by thread name without its number. */
  Map<String, Seconds> getSecondsSince(ThreadTimes start) {
    Map<String, Seconds> secondsByGroup = new TreeMap<>();
    secondsByThread.forEach(
        (key, seconds) ->
            secondsByGroup.merge(
                key.groupName(),
                seconds.minus(start.secondsByThread.getOrDefault(key, Seconds.ZERO)),
                Seconds::plus));
    return secondsByGroup;
  }
}
