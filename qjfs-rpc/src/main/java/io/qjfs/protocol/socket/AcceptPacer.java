package io.qjfs.protocol.socket;

import io.netty.channel.EventLoop;
import io.qjfs.common.net.Transport;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps clients that time out and reconnect from taking the time of an event loop's established
 * connections. While many do, the loop accepts few connections per poll. If those then wait for
 * longer than their clients do, the accept queues are shortened, so that the kernel drops the
 * excess. See journal/overload.md. Confined to the event loop.
 */
public final class AcceptPacer {
  /** The abandoned connections of one period from which the loop is paced. */
  static final int MIN_ABANDONED_COUNT = 64;

  static final int ACCEPTS_PER_POLL = 4;
  static final int MAX_ACCEPTS_PER_POLL = 64;

  /** A loop that long calls slow down accepts one connection for this much of a poll's interval. */
  private static final long INTERVAL_NANOS = 500_000;

  static final int SHORT_BACKLOG = 128;
  static final long PERIOD_MILLIS = 500;

  /** How many abandoned connections can be closed in the time of one accepted connection. */
  private static final int ACCEPT_COST = 3;

  /** What a queue had at its head. */
  enum Result {
    EMPTY,
    ACCEPTED,
    ABANDONED
  }

  /** The accept queue of one socket. */
  interface AcceptQueue {
    Result acceptConnection();

    void setBacklog(int connectionCount);
  }

  private final EventLoop eventLoop;
  private final Set<AcceptQueue> queues = new HashSet<>();
  private final SequencedSet<AcceptQueue> readyQueues = new LinkedHashSet<>();
  private boolean isPaced;
  private boolean isBacklogShort;
  private boolean isPeriodRunning;
  private boolean isRoundScheduled;
  private long roundNanos;

  // Counts of the current period.
  private int abandonedCount;
  private int expiredCount;
  private int acceptedCount;
  private int roundCount;
  private int drainedRoundCount;

  public AcceptPacer(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Records that a client has closed its connection without waiting for a reply. */
  public void recordAbandonedConnection() {
    isPaced |= ++abandonedCount >= MIN_ABANDONED_COUNT;
    if (!isPeriodRunning) {
      startPeriod();
    }
  }

  /** Returns false if {@code queue} must accept its connections itself. */
  boolean tryDeferAccept(AcceptQueue queue) {
    if (isPaced) {
      queues.add(queue);
      readyQueues.add(queue);
      if (!isRoundScheduled) {
        isRoundScheduled = true;
        eventLoop.execute(this::runRound);
      }
    }
    return isPaced;
  }

  private void runRound() {
    isRoundScheduled = false;
    long nowNanos = eventLoop.ticker().nanoTime();
    int acceptLimit =
        Math.clamp(
            (nowNanos - roundNanos) / INTERVAL_NANOS, ACCEPTS_PER_POLL, MAX_ACCEPTS_PER_POLL);
    roundNanos = nowNanos;
    for (int cost = 0; cost < acceptLimit * ACCEPT_COST && !readyQueues.isEmpty(); ) {
      AcceptQueue queue = readyQueues.getFirst();
      readyQueues.addLast(queue);
      switch (queue.acceptConnection()) {
        case EMPTY -> readyQueues.removeLast();
        case ACCEPTED -> {
          acceptedCount++;
          cost += ACCEPT_COST;
        }
        case ABANDONED -> {
          expiredCount++;
          cost++;
        }
      }
    }
    roundCount++;
    drainedRoundCount += readyQueues.isEmpty() ? 1 : 0;
  }

  private void startPeriod() {
    isPeriodRunning = true;
    roundNanos = eventLoop.ticker().nanoTime();
    if (!eventLoop.isShuttingDown()) {
      eventLoop.schedule(this::finishPeriod, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void finishPeriod() {
    boolean needsShortBacklog =
        isBacklogShort
            ? 2 * drainedRoundCount < roundCount
            : drainedRoundCount == 0 && expiredCount > acceptedCount;
    if (needsShortBacklog != isBacklogShort) {
      isBacklogShort = needsShortBacklog;
      int backlog = isBacklogShort ? SHORT_BACKLOG / queues.size() : Transport.ACCEPT_BACKLOG;
      queues.forEach(queue -> queue.setBacklog(backlog));
    }
    isPaced = isBacklogShort || abandonedCount + expiredCount >= MIN_ABANDONED_COUNT;
    abandonedCount = 0;
    expiredCount = 0;
    acceptedCount = 0;
    roundCount = 0;
    drainedRoundCount = 0;
    isPeriodRunning = false;
    if (isPaced) {
      startPeriod();
    }
  }
}
