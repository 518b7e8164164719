package io.qjfs.bench.scenario;

import static io.qjfs.bench.scenario.ProcessCounters.TICKS_PER_SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * This machine's counters since its start; see proc_stat(5) and proc_pid_net(5). {@code
 * idleSeconds} includes {@code diskWaitSeconds}.
 */
record MachineCounters(
    double idleSeconds, double diskWaitSeconds, double stealSeconds, long loopbackBytes) {
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  static MachineCounters readCounters() throws IOException {
    String[] ticks = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
    double diskWaitSeconds = Double.parseDouble(ticks[IO_WAIT_COLUMN]) / TICKS_PER_SECOND;
    return new MachineCounters(
        Double.parseDouble(ticks[IDLE_COLUMN]) / TICKS_PER_SECOND + diskWaitSeconds,
        diskWaitSeconds,
        Double.parseDouble(ticks[STEAL_COLUMN]) / TICKS_PER_SECOND,
        Files.readAllLines(Path.of("/proc/net/dev")).stream()
            .map(line -> line.strip().split("[: ]+", -1))
            .filter(fields -> fields[0].equals("lo"))
            .mapToLong(fields -> Long.parseLong(fields[1]))
            .sum());
  }
}
