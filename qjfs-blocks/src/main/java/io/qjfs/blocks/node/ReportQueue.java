package io.qjfs.blocks.node;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the reports of one node. Its <em>report lock</em> belongs to no thread: the holder
 * passes it on with each queued task. Thread-safe.
 */
public final class ReportQueue {
  private final Queue<Runnable> tasks = new ArrayDeque<>(1);
  private boolean isLocked;

  public synchronized boolean tryLock() {
    boolean wasFree = !isLocked;
    isLocked = true;
    return wasFree;
  }

  /** Queues a task and returns the result of {@link #tryLock}. */
  public synchronized boolean enqueueTask(Runnable task) {
    tasks.add(task);
    return tryLock();
  }

  /** Returns the next task, or releases the lock and returns null. */
  public synchronized @Nullable Runnable pollTaskOrUnlock() {
    isLocked = !tasks.isEmpty();
    return tasks.poll();
  }
}
