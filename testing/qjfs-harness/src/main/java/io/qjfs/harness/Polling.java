package io.qjfs.harness;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits for conditions in other processes. */
public final class Polling {
  /** For probes of every node, each of which costs a starting server milliseconds of CPU time. */
  public static final Duration CLUSTER_PROBE_INTERVAL = Duration.ofMillis(250);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Polls until {@code condition} is true. An exception from it counts as false. */
  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition) {
    waitForValue(description, timeout, condition, Boolean::booleanValue);
  }

  /**
   * Polls {@code source} and returns the first value that satisfies {@code condition}.
   *
   * @throws IllegalStateException after {@code timeout}, with the last value and exception
   */
  public static <T> T waitForValue(
      String description, Duration timeout, Callable<T> source, Predicate<T> condition) {
    return waitForValue(description, timeout, POLL_INTERVAL, source, condition);
  }

  /** The same with {@code interval} between two calls of {@code source}. */
  public static <T> T waitForValue(
      String description,
      Duration timeout,
      Duration interval,
      Callable<T> source,
      Predicate<T> condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      T value = null;
      Exception failure = null;
      try {
        value = source.call();
        if (condition.test(value)) {
          CompletedSteps.recordStep();
          return value;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (Exception e) {
        failure = e;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "Timeout of %d s expired while waiting for %s; last value: %s"
                .formatted(timeout.toSeconds(), description, value),
            failure);
      }
      sleepFor(interval);
    }
  }

  /**
   * Polls {@code counter} until it reaches {@code expectedCount}, however slowly.
   *
   * @throws IllegalStateException after {@code timeout} without an increase
   */
  public static void waitForCount(
      String description, Duration timeout, Callable<Long> counter, long expectedCount) {
    long count = Long.MIN_VALUE;
    while (count < expectedCount) {
      long previousCount = count;
      count = waitForValue(description, timeout, counter, value -> value > previousCount);
    }
  }

  /** Sleeps, and turns an interrupt into an unchecked exception. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted during a sleep of " + duration, e);
    }
  }
}
