package io.qjfs.journal.log;

import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.io.Scheduler;
import io.qjfs.journal.storage.SegmentMaintenance;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs blocking operations on a disk executor and their completions on the state machine. */
final class DiskTasks {
  /** A blocking operation with a result. */
  interface Query<T> {
    T run() throws IOException;
  }

  /** A blocking operation on final segments or the spare file. */
  interface Maintenance {
    void run(SegmentMaintenance maintenance) throws IOException;
  }

  private final Scheduler scheduler;
  private final DiskExecutors executors;
  private final SegmentMaintenance maintenance;
  private boolean cancelled;

  DiskTasks(Scheduler scheduler, DiskExecutors executors, Disk disk) {
    this.scheduler = scheduler;
    this.executors = executors;
    this.maintenance = new SegmentMaintenance(disk);
  }

  <T> void submitRead(Query<T> query, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    submitQuery(executors.reader(), query, onSuccess, onFailure);
  }

  void submitMaintenance(Maintenance task, Runnable onSuccess, Consumer<IOException> onFailure) {
    Query<Boolean> query =
        () -> {
          task.run(maintenance);
          return true;
        };
    submitQuery(executors.background(), query, _ -> onSuccess.run(), onFailure);
  }

  /** Runs {@code task} on the state machine after a delay. */
  void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> runUnlessCancelled(task));
  }

  /** Drops all later completions and scheduled tasks. */
  void cancelCompletions() {
    cancelled = true;
  }

  private <T> void submitQuery(
      Executor executor, Query<T> query, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    executor.execute(
        () -> {
          try {
            T result = query.run();
            postCompletion(() -> onSuccess.accept(result));
          } catch (IOException e) {
            postCompletion(() -> onFailure.accept(e));
          }
        });
  }

  private void postCompletion(Runnable completion) {
    scheduler.execute(() -> runUnlessCancelled(completion));
  }

  private void runUnlessCancelled(Runnable task) {
    if (!cancelled) {
      task.run();
    }
  }
}
