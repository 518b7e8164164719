package io.qjfs.protocol.auth;

import io.qjfs.common.ThreadScheduling;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Daemon threads for blocking handshake steps. Idle threads exit, so it needs no shutdown. */
final class WorkerPool {
  /** Added to the size of each task, so that the byte limit also bounds their number. */
  private static final int TASK_OVERHEAD_BYTES = 512;

  private static final long KEEP_ALIVE_SECONDS = 60;

  private final ThreadPoolExecutor executor;
  private final int maxQueuedBytes;
  private final Semaphore availableBytes;

  WorkerPool(String name, int threadCount, long maxQueuedBytes) {
    this.maxQueuedBytes = (int) Math.min(Integer.MAX_VALUE, maxQueuedBytes);
    availableBytes = new Semaphore(this.maxQueuedBytes);
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            KEEP_ALIVE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            ThreadScheduling.newAuxiliaryFactory(name));
    executor.allowCoreThreadTimeOut(true);
  }

  /** Queues a task that retains {@code inputBytes}. A full queue causes a RetriableException. */
  <T> CompletableFuture<T> submitTask(int inputBytes, Callable<T> task) {
    int sizeBytes = inputBytes + TASK_OVERHEAD_BYTES;
    if (!availableBytes.tryAcquire(sizeBytes)) {
      return CompletableFuture.failedFuture(
          new RemoteError(
              ErrorType.RETRIABLE,
              "More than " + maxQueuedBytes + " bytes of handshakes are waiting"));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          availableBytes.release(sizeBytes);
          try {
            result.complete(task.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
