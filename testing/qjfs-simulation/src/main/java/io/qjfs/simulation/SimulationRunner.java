package io.qjfs.simulation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Runs a range of seeds on as many cores as the heap allows. Prints one {@code name count} line per
 * counter, so that the outputs of several machines can be summed.
 */
public final class SimulationRunner {
  private static final int MAX_FAILURES = 10;
  private static final long HEAP_BYTES_PER_SEED = 256 << 20;
  private static final String USAGE = "Arguments: FIRST_SEED SEED_COUNT, or --trace SEED";

  /** The summed counters of the seeds that passed, and the first failures. */
  public record Result(Map<String, Long> counts, List<AssertionError> failures) {}

  private SimulationRunner() {}

  /** Exits with 0 if every seed passes, 1 if one fails, and 2 for invalid arguments. */
  public static void main(String[] arguments) {
    // Enables the bounds checks of native memory.
    SimulationRunner.class.getClassLoader().setPackageAssertionStatus("io.qjfs", true);
    if (!String.join(" ", arguments).matches("(--trace|\\d{1,18}) \\d{1,18}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    if (arguments[0].equals("--trace")) {
      printCounts(Simulation.runSeed(Long.parseLong(arguments[1]), System.out));
      return;
    }
    Result result = runSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
    printCounts(result.counts());
    result.failures().forEach(failure -> System.err.println(failure.getMessage()));
    System.exit(result.failures().isEmpty() ? 0 : 1);
  }

  /** Runs the seeds in parallel, and stops early after ten failures. */
  public static Result runSeeds(long firstSeed, long seedCount) {
    Map<String, Long> counts = new ConcurrentHashMap<>();
    List<AssertionError> failures = new CopyOnWriteArrayList<>();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Runtime runtime = Runtime.getRuntime();
    int threadCount =
        Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_SEED, 1, runtime.availableProcessors());
    IntStream.range(0, threadCount)
        .parallel()
        .forEach(
            _ -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + seedCount && failures.size() < MAX_FAILURES;
                  seed = nextSeed.getAndIncrement()) {
                try {
                  Simulation.runSeed(seed, null)
                      .forEach((name, count) -> counts.merge(name, count, Long::sum));
                } catch (AssertionError e) {
                  failures.add(e);
                }
              }
            });
    counts.put("run.failed_seeds", (long) failures.size());
    return new Result(counts, failures);
  }

  private static void printCounts(Map<String, Long> counts) {
    new TreeMap<>(counts).forEach((name, count) -> System.out.println(name + " " + count));
  }
}
