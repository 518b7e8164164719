package io.qjfs.common.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import io.qjfs.common.placement.LoopThread;
import io.qjfs.common.placement.LoopThread.IdleAction;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes an event loop poll instead of sleeping while it has a reserved CPU. It yields only to its
 * partner: any other busy thread would keep the CPU for a whole time slice.
 */
final class PollingStrategy implements SelectStrategy {
  /**
   * Time after which queued tasks wait for the sockets. Netty's own limit is 1 s, checked after
   * every 64 tasks, and the tasks of one pipelining client can keep the queue filled for that long.
   */
  private static final long TASK_QUANTUM_NANOS = 500_000;

  private final LoopThread thread;
  private boolean hadWork;
  private boolean wasPolling;
  private long iterationStartNanos;

  private PollingStrategy(LoopThread thread) {
    this.thread = thread;
  }

  static IoEventLoop createEventLoop(
      IoEventLoopGroup group, ThreadFactory threadFactory, LoopThread thread) {
    PollingStrategy strategy = new PollingStrategy(thread);
    return new SingleThreadIoEventLoop(
        group, threadFactory, EpollIoHandler.newFactory(0, () -> strategy)) {
      private long taskDeadlineNanos;
      private boolean isFirstTask;

      @Override
      protected boolean runAllTasks(long timeoutNanos) {
        isFirstTask = true;
        boolean ranTasks = super.runAllTasks(timeoutNanos);
        strategy.hadWork |= ranTasks;
        return ranTasks;
      }

      @Override
      protected @Nullable Runnable pollTask() {
        long nowNanos = System.nanoTime();
        if (isFirstTask) {
          isFirstTask = false;
          taskDeadlineNanos = nowNanos + TASK_QUANTUM_NANOS;
        }
        return nowNanos - taskDeadlineNanos < 0 ? super.pollTask() : null;
      }
    };
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck")
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    IdleAction idleAction = thread.getIdleAction();
    if (idleAction == IdleAction.SLEEP) {
      wasPolling = false;
      return hasTasks ? selectNow.get() : SELECT;
    }
    thread.recordPoll();
    if (hadWork && wasPolling) {
      thread.addWorkNanos(System.nanoTime() - iterationStartNanos);
    }
    // Also after work, because the partner may have waited for the whole iteration.
    if (idleAction == IdleAction.POLL_AND_YIELD) {
      Thread.yield();
    }
    wasPolling = true;
    iterationStartNanos = System.nanoTime();
    int eventCount = selectNow.get();
    hadWork = eventCount > 0;
    return eventCount;
  }
}
