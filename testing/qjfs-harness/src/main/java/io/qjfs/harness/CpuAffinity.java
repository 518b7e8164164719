package io.qjfs.harness;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Confines running processes to cores. Needs {@code taskset}. */
public final class CpuAffinity {
  private static final String MASK_PREFIX = "Cpus_allowed:";

  private CpuAffinity() {}

  /** Returns the cores on which this process may run, in ascending order. */
  public static List<Integer> getAllowedCores() throws IOException {
    BigInteger mask =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(MASK_PREFIX))
            .map(line -> line.substring(MASK_PREFIX.length()).strip().replace(",", ""))
            .map(digits -> new BigInteger(digits, 16))
            .findFirst()
            .orElseThrow();
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  /** Moves every thread of process {@code pid} to {@code cores}. */
  public static void setAllowedCores(long pid, List<Integer> cores) {
    String coreList = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    List<String> command = List.of("taskset", "-a", "-c", "-p", coreList, Long.toString(pid));
    // The command fails if a thread exits while it runs.
    Polling.waitForValue(
        "taskset",
        Duration.ofSeconds(5),
        () -> Commands.runCommand(command, Map.of()).getOutputOrThrow(),
        _ -> true);
  }
}
