package io.qjfs.server.runtime;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of a task that shares no mutable state with the server. A violated invariant ends
 * that task instead of the process. Threads inherit the domain from the thread that creates them.
 */
public final class FailureDomain extends ThreadGroup {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDomain.class);

  /** A failed thread may have held a lock that the task needs in order to stop. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private enum State {
    RUNNING,
    FINISHED,
    FAILED
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.RUNNING);
  private final CountDownLatch ended = new CountDownLatch(1);

  private FailureDomain(String name) {
    super(name);
  }

  /** Runs {@code task} in a new domain and waits for it. The first failure interrupts it. */
  public static void runIsolated(String name, Runnable task) throws InterruptedException {
    FailureDomain domain = new FailureDomain(name);
    Runnable body =
        () -> {
          task.run();
          domain.tryEnd(State.FINISHED);
        };
    Thread thread = Thread.ofPlatform().group(domain).name(name).daemon().start(body);
    try {
      domain.ended.await();
    } finally {
      thread.interrupt();
      if (!thread.join(STOP_TIMEOUT)) {
        LOG.warn("A task has not stopped: name={}, timeout={}", name, STOP_TIMEOUT);
      }
    }
  }

  /** Returns whether the current thread is in a domain whose state may be inconsistent. */
  static boolean hasCurrentDomainFailed() {
    return Thread.currentThread().getThreadGroup() instanceof FailureDomain domain
        && domain.state.get() == State.FAILED;
  }

  /**
   * Fails the current thread's domain. Returns false if it has none, or has outlived a successful
   * task: such a thread belongs to a shared pool and works for the server.
   */
  static boolean tryConfineFailure(Throwable failure) {
    if (Thread.currentThread().getThreadGroup() instanceof FailureDomain domain
        && domain.tryEnd(State.FAILED)) {
      LOG.error("Stopping a task after an internal error: name={}", domain.getName(), failure);
    }
    return hasCurrentDomainFailed();
  }

  private boolean tryEnd(State endState) {
    boolean isFirst = state.compareAndSet(State.RUNNING, endState);
    ended.countDown();
    return isFirst;
  }
}
