package io.qjfs.common.net;

import static io.qjfs.common.net.LoopPoller.getTimeNanos;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.netty.util.internal.PlatformDependent;
import io.netty.util.internal.ThreadExecutorMap;
import java.lang.reflect.Field;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop without a thread of its own. Its turns never overlap, and each happens-before the
 * next, so its state needs no lock.
 */
@SuppressWarnings("deprecation") // IoEventLoop still requires these methods.
final class PooledEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoEventLoopGroup group;
  private final LoopPoller poller;
  private final Consumer<PooledEventLoop> turnScheduler;
  private final IoHandler handler = EpollIoHandler.newFactory().newHandler(this);
  private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
  private final Promise<Boolean> termination = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);

  /** Whether a turn is queued or running. */
  private final AtomicBoolean hasTurn = new AtomicBoolean();

  private volatile boolean mayHaveEvents;
  private volatile long timerDeadlineNanos = LoopPoller.NO_DEADLINE;
  private volatile long readyNanos;
  private volatile @Nullable Thread runner;
  private volatile long shutdownDeadlineNanos = LoopPoller.NO_DEADLINE;
  private volatile boolean rejectsTasks;

  PooledEventLoop(
      IoEventLoopGroup group, LoopPoller poller, Consumer<PooledEventLoop> turnScheduler) {
    super(group);
    this.group = group;
    this.poller = poller;
    this.turnScheduler = turnScheduler;
  }

  /** Returns the descriptor of the loop's epoll instance, for which Netty has no accessor. */
  int getDescriptor() {
    try {
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      return ((FileDescriptor) field.get(handler)).intValue();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Unsupported version of Netty", e);
    }
  }

  long getDeadlineNanos() {
    return timerDeadlineNanos;
  }

  /** Returns the time since which the queued turn has waited. */
  long getReadyNanos() {
    return readyNanos;
  }

  void reportEvents(long eventNanos) {
    mayHaveEvents = true;
    requestTurn(eventNanos);
  }

  void requestTurn(long requestNanos) {
    if (!hasTurn.get() && hasTurn.compareAndSet(false, true)) {
      readyNanos = requestNanos;
      turnScheduler.accept(this);
    }
  }

  /**
   * Runs the requested turn.
   *
   * @param onLongTurn called before the turn continues beyond LONG_TURN_NANOS
   */
  void runTurn(long startNanos, Runnable onLongTurn) {
    runner = Thread.currentThread();
    ThreadExecutorMap.setCurrentExecutor(this);
    long nowNanos;
    while (true) {
      if (mayHaveEvents) {
        mayHaveEvents = false;
        if (handler.run(NON_BLOCKING) > 0) {
          mayHaveEvents = true;
        }
      }
      nowNanos = runTasks();
      if (isShuttingDown()) {
        terminateLoop();
        return;
      }
      long nextNanos = nextScheduledTaskDeadlineNanos();
      timerDeadlineNanos = nextNanos < 0 ? LoopPoller.NO_DEADLINE : nextNanos;
      if (!mayHaveEvents && tasks.isEmpty() && timerDeadlineNanos > nowNanos) {
        break;
      }
      mayHaveEvents = true;
      if (nowNanos - startNanos >= EventLoopPool.LONG_TURN_NANOS) {
        onLongTurn.run();
      }
    }
    runner = null;
    hasTurn.set(false);
    poller.addDeadline(timerDeadlineNanos);
    if (mayHaveEvents || !tasks.isEmpty() || isShuttingDown()) {
      requestTurn(nowNanos);
    }
  }

  /** Runs due and queued tasks for at most one quantum. Returns the time afterwards. */
  private long runTasks() {
    fetchFromScheduledTaskQueue(tasks);
    long startNanos = getTimeNanos();
    long nowNanos = startNanos;
    Runnable task;
    while (nowNanos - startNanos < Transport.TASK_QUANTUM_NANOS && (task = tasks.poll()) != null) {
      safeExecute(task);
      nowNanos = getTimeNanos();
    }
    return nowNanos;
  }

  /** Leaves {@code hasTurn} set, so that no further turn is queued. */
  private void terminateLoop() {
    do {
      handler.prepareToDestroy();
      cancelScheduledTasks();
    } while (runTasks() < shutdownDeadlineNanos && !tasks.isEmpty());
    rejectsTasks = true;
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      safeExecute(task);
    }
    handler.prepareToDestroy();
    cancelScheduledTasks();
    handler.destroy();
    runner = null;
    termination.setSuccess(true);
  }

  @Override
  public void execute(Runnable task) {
    if (rejectsTasks) {
      throw new RejectedExecutionException("The event loop has shut down");
    }
    tasks.add(task);
    if (!hasTurn.get()) {
      requestTurn(getTimeNanos());
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(runner);
  }

  @Override
  public IoEventLoopGroup parent() {
    return group;
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    if (!inEventLoop()) {
      return submit(() -> handler.register(handle));
    }
    try {
      return newSucceededFuture(handler.register(handle));
    } catch (Exception e) {
      return newFailedFuture(e);
    }
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType.isInstance(handler);
  }

  /** Has no quiet period. */
  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    shutdownDeadlineNanos = getTimeNanos() + unit.toNanos(timeout);
    requestTurn(getTimeNanos());
    return termination;
  }

  @Override
  public void shutdown() {
    shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Override
  public Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public boolean isShuttingDown() {
    return shutdownDeadlineNanos != LoopPoller.NO_DEADLINE;
  }

  @Override
  public boolean isShutdown() {
    return rejectsTasks;
  }

  @Override
  public boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }
}
