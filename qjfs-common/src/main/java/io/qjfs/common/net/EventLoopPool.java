package io.qjfs.common.net;

import static io.qjfs.common.net.LoopPoller.getTimeNanos;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs event loops on as few threads as their load needs, so that a task for another loop costs no
 * wake-up. See journal/request-path.md.
 *
 * <p>A worker is <i>available</i> while it takes short turns from the queue and polls in between.
 * Another one is woken only when a turn has waited too long, or when none is available. The last
 * available worker to run out of work blocks in epoll; the others park, where no packet wakes them.
 *
 * <p>There is a worker for every loop, and a monitor thread marks a worker in a long turn as
 * unavailable. So a loop that computes or blocks delays the others by about a millisecond at most.
 */
public final class EventLoopPool implements AutoCloseable {
  /** A turn that has lasted this long makes its worker unavailable. */
  static final long LONG_TURN_NANOS = 500_000;

  /**
   * The queue delay that wakes another worker, for each available one. It is about two wake-ups: a
   * shorter backlog ends before the worker runs.
   */
  private static final long QUEUE_DELAY_NANOS_PER_WORKER = 100_000;

  /** More would share CPUs, and one that is preempted in a turn holds up its loop. */
  private static final int MAX_AVAILABLE_COUNT =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);

  /** A worker takes another loop after this many consecutive turns of priority loops. */
  private static final int MAX_PRIORITY_TURNS = 4;

  private static final long POLL_INTERVAL_NANOS = 30_000;
  private static final long MONITOR_INTERVAL_NANOS = 500_000;

  private final String name;
  private final LoopPoller poller = new LoopPoller();
  private final Queue<PooledEventLoop> readyLoops = new ConcurrentLinkedQueue<>();
  private final Queue<PooledEventLoop> priorityLoops = new ConcurrentLinkedQueue<>();
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final List<EventLoopGroup> groups = new CopyOnWriteArrayList<>();
  private final AtomicInteger availableCount = new AtomicInteger();
  private final AtomicInteger threadCount = new AtomicInteger();
  private final Thread monitor;
  private volatile long lastPollNanos;
  private volatile boolean isMonitorParked;
  private volatile boolean isClosed;

  /** Whether a worker has been woken and has not run yet. */
  private volatile boolean isWaking;

  // Guarded by the pool's lock.
  private final Deque<Worker> parkedWorkers = new ArrayDeque<>();
  private boolean hasBlockedWorker;
  private boolean isSignalRaised;

  /** Creates a pool of daemon threads named {@code name-0}, {@code name-1} and so on. */
  public EventLoopPool(String name) {
    this.name = name;
    monitor = createThread("monitor", this::runMonitor);
    monitor.start();
  }

  /** Creates event loops. One thread at a time may call this. */
  public EventLoopGroup newGroup(int loopCount) {
    return newGroup(loopCount, readyLoops);
  }

  /** Creates a loop whose turns go first, because calls of all other loops wait for it. */
  public EventLoopGroup newPriorityLoop() {
    return newGroup(1, priorityLoops);
  }

  private EventLoopGroup newGroup(int loopCount, Queue<PooledEventLoop> queue) {
    EventLoopGroup group = Transport.createGroup(loopCount, parent -> addLoop(parent, queue));
    groups.add(group);
    return group;
  }

  private IoEventLoop addLoop(IoEventLoopGroup group, Queue<PooledEventLoop> queue) {
    var loop = new PooledEventLoop(group, poller, ready -> queueTurn(ready, queue));
    poller.addLoop(loop);
    var worker = new Worker();
    workers.add(worker);
    worker.thread.start();
    return loop;
  }

  private Thread createThread(String suffix, Runnable body) {
    threadCount.incrementAndGet();
    return Transport.createThread(
        name + "-" + suffix,
        () -> {
          body.run();
          if (threadCount.decrementAndGet() == 0) {
            poller.close();
          }
        });
  }

  private void queueTurn(PooledEventLoop loop, Queue<PooledEventLoop> queue) {
    queue.add(loop);
    if (availableCount.get() == 0) {
      wakeWorker();
    }
  }

  private boolean hasReadyLoop() {
    return !readyLoops.isEmpty() || !priorityLoops.isEmpty();
  }

  private boolean needsWorker(long nowNanos) {
    PooledEventLoop first = readyLoops.peek();
    int workerCount = availableCount.get();
    return first != null
        && nowNanos - first.getReadyNanos() >= workerCount * QUEUE_DELAY_NANOS_PER_WORKER
        && workerCount < MAX_AVAILABLE_COUNT
        && readyLoops.size() > 1;
  }

  /** Prefers the blocked worker, which the next packet would wake anyway. */
  private void wakeWorker() {
    if (isWaking) {
      return;
    }
    Worker worker;
    synchronized (this) {
      if (isWaking || (!hasBlockedWorker && parkedWorkers.isEmpty())) {
        return;
      }
      isWaking = true;
      if (hasBlockedWorker) {
        isSignalRaised = true;
        poller.raiseSignal();
        return;
      }
      worker = parkedWorkers.pop();
    }
    worker.isParked = false;
    LockSupport.unpark(worker.thread);
  }

  private synchronized boolean hasBlockedWorker() {
    return hasBlockedWorker;
  }

  private void runMonitor() {
    while (!isClosed) {
      LockSupport.parkNanos(MONITOR_INTERVAL_NANOS);
      long nowNanos = getTimeNanos();
      for (Worker worker : workers) {
        if (nowNanos - worker.turnStartNanos >= LONG_TURN_NANOS) {
          worker.becomeUnavailable();
        }
      }
      if (nowNanos - lastPollNanos >= MONITOR_INTERVAL_NANOS) {
        isMonitorParked = true;
        if (availableCount.get() == 0 && !isClosed) {
          LockSupport.park();
        }
        isMonitorParked = false;
      }
    }
  }

  /** Shuts down every loop and waits for its last task, without a timeout. Not callable on one. */
  @Override
  public void close() {
    for (EventLoopGroup group : groups) {
      Transport.shutdownGroup(group);
      group.terminationFuture().awaitUninterruptibly();
    }
    isClosed = true;
    LockSupport.unpark(monitor);
    wakeWorker();
  }

  private final class Worker {
    private final Thread thread = createThread(Integer.toString(workers.size()), this::runTurns);
    private final MemorySegment events = LoopPoller.allocateEvents();
    private final AtomicBoolean isAvailable = new AtomicBoolean();
    private volatile long turnStartNanos;
    private volatile boolean isParked;
    private int priorityTurnCount;

    private void runTurns() {
      Runnable onLongTurn = this::becomeUnavailable;
      while (!isClosed) {
        long nowNanos = becomeAvailable();
        long pollNanos = lastPollNanos;
        if (!hasReadyLoop() || nowNanos - pollNanos >= POLL_INTERVAL_NANOS) {
          lastPollNanos = nowNanos;
          poller.requestTurns(events, poller.readEvents(events, false), pollNanos);
        }

        // Before taking a loop, because the woken worker may preempt this one.
        if (needsWorker(nowNanos)) {
          wakeWorker();
        }
        PooledEventLoop loop = takeReadyLoop();
        if (loop == null) {
          waitForWork();
        } else {
          loop.runTurn(nowNanos, onLongTurn);
        }
      }
      wakeWorker();
    }

    private @Nullable PooledEventLoop takeReadyLoop() {
      PooledEventLoop loop = priorityTurnCount < MAX_PRIORITY_TURNS ? priorityLoops.poll() : null;
      if (loop != null) {
        priorityTurnCount++;
        return loop;
      }
      priorityTurnCount = 0;
      loop = readyLoops.poll();
      return loop != null ? loop : priorityLoops.poll();
    }

    /** Returns the current time. */
    private long becomeAvailable() {
      long nowNanos = getTimeNanos();
      turnStartNanos = nowNanos;
      if (!isAvailable.get()) {
        availableCount.incrementAndGet();
        isAvailable.set(true);
        if (isMonitorParked) {
          LockSupport.unpark(monitor);
        }
      }
      return nowNanos;
    }

    /** Returns whether this was the last available worker. */
    private boolean clearAvailable() {
      return isAvailable.get()
          && isAvailable.compareAndSet(true, false)
          && availableCount.decrementAndGet() == 0;
    }

    /** Leaves the queue, the sockets and the timers to another worker. Any thread may call it. */
    private void becomeUnavailable() {
      if (clearAvailable()) {
        if (!hasReadyLoop() && hasBlockedWorker()) {
          poller.armTimer();
        } else {
          wakeWorker();
        }
      }
    }

    private void waitForWork() {
      boolean isLast;
      boolean blocks;
      synchronized (EventLoopPool.this) {
        clearAvailable();
        isLast = availableCount.get() == 0;
        if (hasReadyLoop() || isClosed) {
          return;
        }
        blocks = isLast && !hasBlockedWorker;
        if (blocks) {
          hasBlockedWorker = true;
        } else {
          isParked = true;
          parkedWorkers.push(this);
        }
      }
      if (isLast) {
        poller.armTimer();
      }
      if (blocks) {
        blockInPoller();
      } else {
        parkUntilWoken();
      }
    }

    private void blockInPoller() {
      int eventCount = poller.readEvents(events, true);
      synchronized (EventLoopPool.this) {
        hasBlockedWorker = false;
        if (isSignalRaised) {
          isSignalRaised = false;
          isWaking = false;
          poller.clearSignal();
        }
      }
      long nowNanos = becomeAvailable();
      lastPollNanos = nowNanos;
      poller.requestTurns(events, eventCount, nowNanos);
    }

    private void parkUntilWoken() {
      while (isParked) {
        // An interrupt that a task has left would turn this into a busy wait.
        Thread.interrupted();
        LockSupport.park();
      }
      isWaking = false;
    }
  }
}
