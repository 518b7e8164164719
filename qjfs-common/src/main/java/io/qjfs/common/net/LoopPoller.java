package io.qjfs.common.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.Ticker;
import io.qjfs.common.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the loops that have socket events or due timers. Its epoll instance contains that of each
 * loop, edge-triggered, so a loop polls its own until it is empty. Thread-safe.
 */
final class LoopPoller implements AutoCloseable {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int MAX_EVENT_COUNT = 64;
  private static final int EVENT_BYTES = Native.sizeofEpollEvent();
  private static final int DESCRIPTOR_OFFSET = Native.offsetofEpollData();
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  // The layout of struct itimerspec.
  private static final int TIMER_BYTES = 32;
  private static final int SECONDS_OFFSET = 16;
  private static final int NANOS_OFFSET = 24;

  private static final MethodHandle EPOLL_WAIT =
      Libc.linkFunction(
          "epoll_wait", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT));
  private static final MethodHandle TIMERFD_SETTIME =
      Libc.linkFunction(
          "timerfd_settime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  private final FileDescriptor epoll = Native.newEpollCreate();
  private final FileDescriptor timer = Native.newTimerFd();
  private final FileDescriptor signal = Native.newEventFd();
  private final MemorySegment timerSetting = Arena.ofAuto().allocate(TIMER_BYTES, Long.BYTES);
  private final AtomicLong earliestDeadlineNanos = new AtomicLong(NO_DEADLINE);
  private final Map<Integer, PooledEventLoop> loopsByDescriptor = new ConcurrentHashMap<>();
  private final List<PooledEventLoop> loops = new CopyOnWriteArrayList<>();
  private long armedDeadlineNanos = NO_DEADLINE;

  LoopPoller() {
    addDescriptor(timer.intValue(), Native.EPOLLIN | Native.EPOLLET);
    // Level-triggered, so that a poll by another thread does not consume it.
    addDescriptor(signal.intValue(), Native.EPOLLIN);
  }

  /** Returns the time on the clock of Netty's deadlines, which is never negative. */
  static long getTimeNanos() {
    return Ticker.systemTicker().nanoTime();
  }

  static MemorySegment allocateEvents() {
    return Arena.ofAuto().allocate((long) MAX_EVENT_COUNT * EVENT_BYTES, Long.BYTES);
  }

  void addLoop(PooledEventLoop loop) {
    loops.add(loop);
    loopsByDescriptor.put(loop.getDescriptor(), loop);
    addDescriptor(loop.getDescriptor(), Native.EPOLLIN | Native.EPOLLET);
  }

  private void addDescriptor(int descriptor, int flags) {
    try {
      Native.epollCtlAdd(epoll.intValue(), descriptor, flags);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the number of events, or -1 after a signal handler has run. */
  int readEvents(MemorySegment events, boolean blocks) {
    int timeoutMillis = blocks ? -1 : 0;
    try {
      return (int) EPOLL_WAIT.invokeExact(epoll.intValue(), events, MAX_EVENT_COUNT, timeoutMillis);
    } catch (Throwable e) {
      throw new IllegalStateException("epoll_wait failed", e);
    }
  }

  /** Requests a turn for each loop with an event or a due timer, as of {@code readyNanos}. */
  void requestTurns(MemorySegment events, int eventCount, long readyNanos) {
    for (long index = 0; index < eventCount; index++) {
      int descriptor = events.get(JAVA_INT, index * EVENT_BYTES + DESCRIPTOR_OFFSET);
      PooledEventLoop loop = loopsByDescriptor.get(descriptor);
      if (loop != null) {
        loop.reportEvents(readyNanos);
      }
    }
    long nowNanos = getTimeNanos();
    if (earliestDeadlineNanos.get() <= nowNanos) {
      earliestDeadlineNanos.set(NO_DEADLINE);
      for (PooledEventLoop loop : loops) {
        long deadlineNanos = loop.getDeadlineNanos();
        if (deadlineNanos <= nowNanos) {
          loop.requestTurn(readyNanos);
        } else {
          addDeadline(deadlineNanos);
        }
      }
    }
  }

  void addDeadline(long deadlineNanos) {
    if (deadlineNanos < earliestDeadlineNanos.get()) {
      earliestDeadlineNanos.accumulateAndGet(deadlineNanos, Math::min);
    }
  }

  /** Makes a blocking {@link #readEvents} return by the earliest deadline. */
  synchronized void armTimer() {
    long deadlineNanos = earliestDeadlineNanos.get();
    long nowNanos = getTimeNanos();
    if (deadlineNanos == NO_DEADLINE
        || (armedDeadlineNanos > nowNanos && armedDeadlineNanos <= deadlineNanos)) {
      return;
    }
    armedDeadlineNanos = deadlineNanos;
    long delayNanos = Math.max(1, deadlineNanos - nowNanos);
    timerSetting.set(JAVA_LONG, SECONDS_OFFSET, delayNanos / NANOS_PER_SECOND);
    timerSetting.set(JAVA_LONG, NANOS_OFFSET, delayNanos % NANOS_PER_SECOND);
    try {
      int _ =
          (int) TIMERFD_SETTIME.invokeExact(timer.intValue(), 0, timerSetting, MemorySegment.NULL);
    } catch (Throwable e) {
      throw new IllegalStateException("timerfd_settime failed: delayNanos=" + delayNanos, e);
    }
  }

  /** Keeps {@link #readEvents} from blocking until {@link #clearSignal}. */
  void raiseSignal() {
    Native.eventFdWrite(signal.intValue(), 1);
  }

  void clearSignal() {
    Native.eventFdRead(signal.intValue());
  }

  @Override
  public void close() {
    Libc.close(epoll.intValue());
    Libc.close(timer.intValue());
    Libc.close(signal.intValue());
  }
}
