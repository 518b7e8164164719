package io.qjfs.protocol.server;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Visits each connection of an event loop once per period, evenly spread, for as long as the loop
 * is overloaded and completes calls. The clients of a server that is stuck time out as usual.
 * Confined to the event loop.
 */
final class KeepAliveSweep<T> {
  /** A quarter of the shortest timeout in the shipped client configurations. */
  static final long PERIOD_NANOS = 100_000_000;

  private static final long STEP_NANOS = 1_000_000;

  private final EventExecutor eventLoop;
  private final Collection<T> connections;
  private final BooleanSupplier isOverloaded;
  private final Consumer<T> visitor;
  private boolean isRunning;
  private boolean hasProgress;
  private List<T> periodConnections = List.of();
  private int nextIndex;
  private long periodStartNanos;

  KeepAliveSweep(
      EventExecutor eventLoop,
      Collection<T> connections,
      BooleanSupplier isOverloaded,
      Consumer<T> visitor) {
    this.eventLoop = eventLoop;
    this.connections = connections;
    this.isOverloaded = isOverloaded;
    this.visitor = visitor;
  }

  /** Call it after an iteration of the loop that has sent replies. */
  void recordProgress() {
    hasProgress = true;
    if (!isRunning) {
      tryStartPeriod();
    }
  }

  private void tryStartPeriod() {
    isRunning = hasProgress && isOverloaded.getAsBoolean();
    hasProgress = false;
    periodConnections = isRunning ? new ArrayList<>(connections) : List.of();
    if (isRunning) {
      nextIndex = 0;
      periodStartNanos = eventLoop.ticker().nanoTime();
      scheduleStep();
    }
  }

  private void scheduleStep() {
    eventLoop.schedule(this::runStep, STEP_NANOS, TimeUnit.NANOSECONDS);
  }

  private void runStep() {
    long elapsedNanos = Math.min(PERIOD_NANOS, eventLoop.ticker().nanoTime() - periodStartNanos);
    while (nextIndex < periodConnections.size() * elapsedNanos / PERIOD_NANOS) {
      visitor.accept(periodConnections.get(nextIndex++));
    }
    if (elapsedNanos < PERIOD_NANOS) {
      scheduleStep();
    } else {
      tryStartPeriod();
    }
  }
}
