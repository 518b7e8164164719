package io.qjfs.common.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import java.util.concurrent.Executor;

/**
 * Makes an event loop poll for a short time after its last event before it sleeps. Waking a thread
 * on an idle virtual CPU costs the waker an inter-processor interrupt and the request up to 200 µs,
 * and a call passes through six threads. An idle server sleeps. See journal/thread-wake-ups.md.
 */
final class PollingStrategy implements SelectStrategy {
  private static final long POLL_NANOS = 300_000;

  private boolean hadWork;
  private long deadlineNanos = System.nanoTime();

  static IoEventLoop createEventLoop(IoEventLoopGroup group, Executor executor) {
    PollingStrategy strategy = new PollingStrategy();
    return new SingleThreadIoEventLoop(
        group, executor, EpollIoHandler.newFactory(0, () -> strategy)) {
      @Override
      protected boolean runAllTasks(long timeoutNanos) {
        boolean ranTasks = super.runAllTasks(timeoutNanos);
        strategy.hadWork |= ranTasks;
        return ranTasks;
      }
    };
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck")
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    int eventCount = selectNow.get();
    if (eventCount > 0 || hasTasks) {
      hadWork = true;
      return eventCount;
    }
    long nowNanos = System.nanoTime();
    if (hadWork) {
      hadWork = false;
      deadlineNanos = nowNanos + POLL_NANOS;
    }
    if (nowNanos - deadlineNanos >= 0) {
      // An event ends the sleep.
      hadWork = true;
      return SELECT;
    }
    // The scheduler often places a woken thread on the core of the thread that woke it.
    Thread.yield();
    return CONTINUE;
  }
}
