package io.qjfs.store.encoding;

import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Distributes the directory numbers below a limit over temporary threads. */
public final class ParallelRanges {
  private static final int RANGE_SIZE = 256;

  /** Work on one directory number. */
  @FunctionalInterface
  public interface Worker {
    void processDirectory(int directory) throws IOException;
  }

  private final AtomicLong nextStart = new AtomicLong();
  private final int limit;

  private ParallelRanges(int limit) {
    this.limit = limit;
  }

  /**
   * Runs each worker on its own low-priority thread, or a single one on the calling thread. Returns
   * or throws only after all have stopped, even if interrupted, because they access native memory.
   */
  public static void runWorkers(List<? extends Worker> workers, int limit) throws IOException {
    ParallelRanges ranges = new ParallelRanges(limit);
    List<FutureTask<Boolean>> tasks = new ArrayList<>();
    workers.forEach(worker -> tasks.add(new FutureTask<>(() -> ranges.processRanges(worker))));
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(
            ThreadScheduling.newBackgroundFactory("namespace-scan"))) {
      tasks.forEach(tasks.size() == 1 ? FutureTask::run : executor::execute);
    }
    for (FutureTask<Boolean> task : tasks) {
      if (task.state() == Future.State.FAILED) {
        switch (task.exceptionNow()) {
          case IOException e -> throw e;
          case RuntimeException e -> throw e;
          case Throwable e -> throw new IllegalStateException("Namespace scan failed", e);
        }
      }
    }
  }

  private boolean processRanges(Worker worker) throws IOException {
    try {
      for (long start; (start = nextStart.getAndAdd(RANGE_SIZE)) < limit; ) {
        int end = (int) Math.min(limit, start + RANGE_SIZE);
        for (int directory = (int) start; directory < end; directory++) {
          worker.processDirectory(directory);
        }
      }
      return true;
    } finally {
      // After a failure, this stops the other workers.
      nextStart.set(limit);
    }
  }
}
