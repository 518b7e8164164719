package io.qjfs.journal.runtime;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.net.Transport;
import io.qjfs.journal.io.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One Netty event loop as the thread of a state machine. An exception from the state machine is a
 * violated invariant: it is reported once, and no further event is delivered.
 */
final class EventLoopScheduler implements Scheduler {
  private final EventLoopGroup group;
  private final EventLoop eventLoop;
  private final Consumer<Throwable> fatalErrorHandler;
  private final List<ExecutorService> workers = new ArrayList<>();
  private volatile boolean failed;

  EventLoopScheduler(String threadName, Consumer<Throwable> fatalErrorHandler) {
    this(Transport.newEventLoopGroup(threadName, 1), fatalErrorHandler);
  }

  /** {@code group} has one event loop. */
  EventLoopScheduler(EventLoopGroup group, Consumer<Throwable> fatalErrorHandler) {
    this.group = group;
    this.eventLoop = group.next();
    this.fatalErrorHandler = fatalErrorHandler;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns a sequential executor for blocking work, with this scheduler's lifetime. */
  Executor createWorker(String threadName) {
    ExecutorService worker =
        Executors.newSingleThreadExecutor(ThreadScheduling.newAuxiliaryFactory(threadName));
    workers.add(worker);
    return task -> submitTask(worker, task);
  }

  @Override
  public long getTimeNanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    submitTask(eventLoop, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    submitTask(guarded -> eventLoop.schedule(guarded, delayNanos, TimeUnit.NANOSECONDS), task);
  }

  private void submitTask(Executor executor, Runnable task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      if (!group.isShuttingDown()) {
        throw e;
      }
    }
  }

  /** Runs {@code task} on the calling thread, unless the state machine has failed. */
  void runTask(Runnable task) {
    try {
      if (!failed) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      failed = true;
      if (!group.isShuttingDown()) {
        fatalErrorHandler.accept(e);
      }
    }
  }

  /** Closes all channels, then waits for the tasks that the workers have already received. */
  void shutDown() {
    Transport.shutdownGroup(group);
    workers.forEach(ExecutorService::close);
  }
}
