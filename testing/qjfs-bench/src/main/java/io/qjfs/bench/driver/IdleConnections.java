package io.qjfs.bench.driver;

import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Closes one worker's connections to a former active after the failover instead of during it, as
 * stock clients do, as far as the process has descriptors to spare. Confined to its event loop.
 */
final class IdleConnections {
  /** Shorter than their 10 s, so that the next scenario finds no connection left open. */
  private static final long DELAY_MILLIS = 3000;

  private static final int CLOSES_PER_MILLISECOND = 2;

  private final ScheduledExecutorService eventLoop;
  private final IntSupplier capacity;
  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();
  private boolean timerRunning;

  IdleConnections(ScheduledExecutorService eventLoop, IntSupplier capacity) {
    this.eventLoop = eventLoop;
    this.capacity = capacity;
  }

  void scheduleClose(Runnable closeAction) {
    if (closeActions.size() >= capacity.getAsInt()) {
      closeAction.run();
      return;
    }
    closeActions.add(closeAction);
    if (!timerRunning) {
      timerRunning = true;
      eventLoop.schedule(this::closeNext, DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void closeNext() {
    for (int count = 0; count < CLOSES_PER_MILLISECOND && !closeActions.isEmpty(); count++) {
      closeActions.remove().run();
    }
    timerRunning = !closeActions.isEmpty();
    if (timerRunning) {
      eventLoop.schedule(this::closeNext, 1, TimeUnit.MILLISECONDS);
    }
  }
}
