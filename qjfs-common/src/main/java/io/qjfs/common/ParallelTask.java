package io.qjfs.common;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A short computation that a pool thread may run ahead of the thread that needs its result. That
 * thread runs it itself if it has not started, so it never waits in the pool's queue.
 */
public final class ParallelTask<T> {
  private final Supplier<T> computation;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  public ParallelTask(Supplier<T> computation) {
    this.computation = computation;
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
    ForkJoinPool.commonPool().execute(this::runOnce);
  }

  /** Returns the result, or throws a {@code CompletionException} with the computation's failure. */
  public T getResult() {
    runOnce();
    return result.join();
  }

  private void runOnce() {
    if (isStarted.compareAndSet(false, true)) {
      var _ = result.completeAsync(computation, Runnable::run);
    }
  }
}
