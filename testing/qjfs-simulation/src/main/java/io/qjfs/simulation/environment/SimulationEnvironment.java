package io.qjfs.simulation.environment;

import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event queue, the only random generator and the coverage counters of one run. */
public final class SimulationEnvironment {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  /** About a hundred times the events of an average run. */
  private static final long MAX_EVENTS = 3_000_000;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Long> pathCounts = new HashMap<>();
  private final RandomGenerator random;
  private final @Nullable PrintStream traceOutput;
  private long timeNanos;
  private long eventCount;

  /** Creates an environment at time 0, which prints a trace if {@code traceOutput} is not null. */
  public SimulationEnvironment(long seed, @Nullable PrintStream traceOutput) {
    this.random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Runs {@code action} after {@code delayNanos}, outside any simulated process. */
  public void schedule(long delayNanos, Runnable action) {
    if (eventCount == MAX_EVENTS) {
      eventCount++;
      throw new AssertionError("Progress: livelock after eventCount=" + MAX_EVENTS);
    }
    events.add(new Event(timeNanos + delayNanos, eventCount++, action));
  }

  /** Runs the events of the next {@code durationNanos}. */
  public void runFor(long durationNanos) {
    long endNanos = timeNanos + durationNanos;
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      timeNanos = event.timeNanos();
      event.action().run();
    }
    timeNanos = endNanos;
  }

  /** Returns true with the given probability. */
  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws a value whose order of magnitude is uniform between the bounds. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  /** Draws one element of a non-empty list. */
  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Counts one execution of a named path. */
  public void countPath(String name) {
    pathCounts.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getPathCounts() {
    return pathCounts;
  }

  /** Prints one line with the current time, if tracing is enabled. */
  public void trace(Supplier<String> line) {
    if (traceOutput != null) {
      traceOutput.printf(Locale.ROOT, "%10.6f %s%n", (double) timeNanos / SECOND, line.get());
    }
  }
}
