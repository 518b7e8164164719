package io.qjfs.server.copy;

import io.qjfs.common.Failures;
import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs loops on temporary low-priority threads. */
public final class CopyThreads {
  /** The body of one thread's loop. */
  @FunctionalInterface
  interface Step {
    /** Returns false if the thread has no more work. */
    boolean runStep() throws IOException, InterruptedException;
  }

  /** Work that runs once. */
  @FunctionalInterface
  public interface Task {
    void run() throws IOException;
  }

  private CopyThreads() {}

  /** Runs each task on a thread of its own, and waits for all. */
  public static void runTasks(String threadName, Task... tasks) throws IOException {
    var nextIndex = new AtomicInteger();
    Step step =
        () -> {
          tasks[nextIndex.getAndIncrement()].run();
          return false;
        };
    runLoops(threadName, tasks.length, () -> step);
  }

  /**
   * A failure or an interrupt ends all loops. Returns or throws only after they have ended, because
   * they access native memory.
   */
  static void runLoops(String threadName, int threadCount, Supplier<Step> stepFactory)
      throws IOException {
    AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(ThreadScheduling.newBackgroundFactory(threadName))) {
      for (int i = 0; i < threadCount; i++) {
        executor.execute(() -> runLoop(stepFactory, failure));
      }
    }
    Exception cause = failure.get();
    if (cause != null) {
      throw new IOException(Failures.describeFailure(cause), cause);
    }
  }

  private static void runLoop(
      Supplier<Step> stepFactory, AtomicReference<@Nullable Exception> failure) {
    try {
      Step step = stepFactory.get();
      while (failure.get() == null && step.runStep()) {
        if (Thread.interrupted()) {
          throw new InterruptedIOException("The copy was interrupted");
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }
}
