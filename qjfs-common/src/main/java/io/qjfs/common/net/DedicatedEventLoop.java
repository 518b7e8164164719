package io.qjfs.common.net;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** An event loop with a thread of its own. */
final class DedicatedEventLoop extends SingleThreadIoEventLoop {
  private long taskDeadlineNanos;
  private boolean isFirstTask;

  DedicatedEventLoop(IoEventLoopGroup group, ThreadFactory threadFactory) {
    super(group, threadFactory, EpollIoHandler.newFactory());
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    isFirstTask = true;
    return super.runAllTasks(timeoutNanos);
  }

  @Override
  protected @Nullable Runnable pollTask() {
    long nowNanos = System.nanoTime();
    if (isFirstTask) {
      isFirstTask = false;
      taskDeadlineNanos = nowNanos + Transport.TASK_QUANTUM_NANOS;
    }
    return nowNanos - taskDeadlineNanos < 0 ? super.pollTask() : null;
  }
}
