package io.qjfs.protocol;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Daemon threads for blocking handshake steps. Idle threads exit, so it needs no shutdown. */
final class WorkerPool {
  private static final int MAX_QUEUED_TASKS = 100_000;
  private static final long KEEP_ALIVE_SECONDS = 60;

  private final ThreadPoolExecutor executor;

  WorkerPool(String name, int threadCount) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            KEEP_ALIVE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
            Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  /** A full queue fails the future with a RetriableException. */
  <T> CompletableFuture<T> submitTask(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      executor.execute(
          () -> {
            try {
              result.complete(task.call());
            } catch (Exception e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(
          new RemoteError(
              ErrorType.RETRIABLE, "More than " + MAX_QUEUED_TASKS + " handshakes are waiting"));
    }
    return result;
  }
}
