package io.qjfs.journal.io;

import java.util.concurrent.Executor;

/** The thread of one state machine. {@link #execute} may be called from any thread. */
public interface Scheduler extends Executor {
  /** Returns a monotonic time, which may stop or run at any rate without affecting safety. */
  long getTimeNanos();

  /** Runs {@code task} on this thread after {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);
}
