package io.qjfs.bench.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A process's counters since its start; see proc_pid_stat(5) and proc_pid_io(5). */
record ProcessCounters(
    double userSeconds, double kernelSeconds, long diskBytes, ThreadTimes threads) {
  static final ProcessCounters ZERO = new ProcessCounters(0, 0, 0, ThreadTimes.NONE);
  static final double TICKS_PER_SECOND = 100;

  // The indexes of utime and stime among the fields after the name.
  private static final int USER_TICKS_INDEX = 11;
  static final int KERNEL_TICKS_INDEX = 12;

  /** Returns nothing if the process has ended. */
  static Optional<ProcessCounters> readCounters(long pid) {
    Path directory = Path.of("/proc/" + pid);
    try {
      String stat = Files.readString(directory.resolve("stat"));
      long diskBytes =
          Files.readAllLines(directory.resolve("io")).stream()
              .filter(line -> line.matches("(read|write)_bytes: \\d+"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
              .sum();
      return Optional.of(
          new ProcessCounters(
              parseSeconds(stat, USER_TICKS_INDEX),
              parseSeconds(stat, KERNEL_TICKS_INDEX),
              diskBytes,
              ThreadTimes.readProcess(pid)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns the time at {@code index} in the content of a process's or thread's stat file. */
  static double parseSeconds(String stat, int index) {
    String ticks = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[index];
    return Double.parseDouble(ticks) / TICKS_PER_SECOND;
  }
}
