package io.qjfs.blocks.index;

import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Whether the index is loading, loaded or unmapped. Thread-safe. */
public final class IndexLifecycle {
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private volatile boolean isLoaded;
  private boolean isClosed;

  /** Returns whether the index holds every block of the checkpoint. */
  public boolean isLoaded() {
    return isLoaded;
  }

  public void finishLoad() {
    isLoaded = true;
  }

  /** Runs a task that accesses the index, unless it is closed. Returns whether the task ran. */
  public boolean runIfOpen(Runnable task) {
    closeLock.readLock().lock();
    try {
      if (!isClosed) {
        task.run();
      }
      return !isClosed;
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /**
   * Like {@link #runIfOpen}, but a failure also goes to the uncaught exception handler. It may
   * leave the index inconsistent, and a timer or an event loop would continue after it.
   */
  public boolean runGuarded(Runnable task) {
    try {
      return runIfOpen(task);
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      throw e;
    }
  }

  /** Waits for the tasks in {@link #runIfOpen}, then runs {@code unmapMemory}. */
  public void closeIndex(Runnable unmapMemory) {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
      unmapMemory.run();
    } finally {
      closeLock.writeLock().unlock();
    }
  }
}
