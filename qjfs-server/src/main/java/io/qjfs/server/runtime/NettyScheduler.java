package io.qjfs.server.runtime;

import io.netty.util.concurrent.EventExecutor;
import io.qjfs.server.dispatch.TaskScheduler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Runs pipeline tasks on a Netty executor. Netty would log an exception and continue with
 * inconsistent state; here it terminates the process. Tasks submitted after shutdown are dropped.
 */
public record NettyScheduler(EventExecutor executor) implements TaskScheduler {
  @Override
  public long getTimeNanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> FatalErrors.runOrTerminate(task));
    } catch (RejectedExecutionException e) {
      if (!executor.isShuttingDown()) {
        throw e;
      }
    }
  }

  @Override
  public void scheduleTask(Runnable task, long delayNanos) {
    executor.schedule(() -> FatalErrors.runOrTerminate(task), delayNanos, TimeUnit.NANOSECONDS);
  }
}
