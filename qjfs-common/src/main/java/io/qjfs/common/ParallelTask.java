package io.qjfs.common;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A short computation that a pool thread may run ahead of the thread that needs its result. That
 * thread runs it itself if it has not started, so it never waits in the pool's queue.
 */
public final class ParallelTask<T> {
  /** Null once started, so that an entry in the queue of a busy pool retains no objects. */
  private final AtomicReference<@Nullable Runnable> pendingRun;

  private final CompletableFuture<T> result = new CompletableFuture<>();

  public ParallelTask(Supplier<T> computation) {
    pendingRun =
        new AtomicReference<>(
            () -> {
              var _ = result.completeAsync(computation, Runnable::run);
            });
  }

  /** Offers poolAction to the pool and runs localAction. Waits for both, even if one fails. */
  public static void runBoth(Runnable poolAction, Runnable localAction) {
    ParallelTask<Boolean> task =
        new ParallelTask<>(
            () -> {
              poolAction.run();
              return true;
            });
    task.submitToPool();
    try {
      localAction.run();
    } finally {
      boolean _ = task.getResult();
    }
  }

  public void submitToPool() {
    ForkJoinPool.commonPool().execute(createPoolTask(pendingRun));
  }

  /** Returns the result, or throws a {@code CompletionException} with the computation's failure. */
  public T getResult() {
    runOnce(pendingRun);
    return result.join();
  }

  private static Runnable createPoolTask(AtomicReference<@Nullable Runnable> pendingRun) {
    return () -> runOnce(pendingRun);
  }

  private static void runOnce(AtomicReference<@Nullable Runnable> pendingRun) {
    Runnable run = pendingRun.getAndSet(null);
    if (run != null) {
      run.run();
    }
  }
}
