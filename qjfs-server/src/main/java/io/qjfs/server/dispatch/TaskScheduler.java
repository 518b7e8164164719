package io.qjfs.server.dispatch;

import java.util.concurrent.Executor;

/** One thread with its monotonic clock. Tasks run one at a time, in submission order. */
public interface TaskScheduler extends Executor {
  long getTimeNanos();

  void scheduleTask(Runnable task, long delayNanos);
}
