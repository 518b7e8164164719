package io.qjfs.blocks.report;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.protocol.RpcCall;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of incremental reports by delaying the replies to applied ones. A node makes one
 * call at a time, so its next report carries all changes of the delay. A node for whose report a
 * client waits is answered at once. Thread-safe. See journal/incremental-report-pacing.md.
 */
public final class ReportPacer {
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int AVERAGED_INTERVAL_COUNT = 4;
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** No call waits for the reports to a standby, so it admits this fraction of the rate. */
  private static final int STANDBY_RATE_DIVISOR = 2;

  /** Beyond this size, a report has shared the cost of its call among many replicas. */
  private static final int MAX_REQUEST_BYTES = 8 << 10;

  /** The RPC server counts a request until its reply. */
  private static final long MAX_DELAYED_BYTES = HeapShare.STORAGE_BUFFERS.getLimitBytes() / 2;

  /** A block with more holders may be a block group, which needs most of their reports. */
  private static final int MAX_EQUIVALENT_HOLDERS = 3;

  private record DelayedReply(
      RpcCall call, int nodeIndex, int requestBytes, long arrivalNanos, Executor eventLoop) {}

  private final long maxReportsPerSecond;
  private final LongSupplier nanoClock;
  private final BooleanSupplier isActive;
  private final ReportWaiters waiters;
  private final LongAdder reportCount = new LongAdder();
  private final AtomicLong delayedBytes = new AtomicLong();

  /** Each queue is confined to its event loop, and may contain replies that were sent early. */
  private final Map<Executor, ArrayDeque<DelayedReply>> queuesByLoop = new ConcurrentHashMap<>();

  /**
   * In the order of their first report, because the simulation must not depend on identity hashes.
   */
  private final List<Runnable> flushTasks = new CopyOnWriteArrayList<>();

  // By node index. Whoever removes a reply sends it.
  private final AtomicReferenceArray<@Nullable DelayedReply> replies =
      new AtomicReferenceArray<>(StorageNode.MAX_INDEX + 1);
  private final AtomicLongArray awaitedBlockIds = new AtomicLongArray(StorageNode.MAX_INDEX + 1);
  private final AtomicLongArray lastReportNanos = new AtomicLongArray(StorageNode.MAX_INDEX + 1);

  private volatile long delayNanos;
  private long adjustmentNanos;
  private double reportsPerSecond;

  public ReportPacer(
      long maxReportsPerSecond,
      LongSupplier nanoClock,
      BooleanSupplier isActive,
      ReportWaiters waiters) {
    this.maxReportsPerSecond = maxReportsPerSecond;
    this.nanoClock = nanoClock;
    this.isActive = isActive;
    this.waiters = waiters;
    adjustmentNanos = nanoClock.getAsLong();
  }

  boolean isPacing() {
    return delayNanos > 0;
  }

  /** Answers an applied report now or later. Runs on {@code eventLoop}. */
  void answerReport(RpcCall call, int nodeIndex, int requestBytes, Executor eventLoop) {
    reportCount.increment();
    if (!isPacing()) {
      call.sendEmptyReply();
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    lastReportNanos.setRelease(nodeIndex, nowNanos);
    ArrayDeque<DelayedReply> queue = queuesByLoop.computeIfAbsent(eventLoop, this::createQueue);
    sendDueReplies(queue, nowNanos);
    var reply = new DelayedReply(call, nodeIndex, requestBytes, nowNanos, eventLoop);
    if (requestBytes > MAX_REQUEST_BYTES
        || delayedBytes.get() > MAX_DELAYED_BYTES
        || !replies.compareAndSet(nodeIndex, null, reply)) {
      call.sendEmptyReply();
    } else if (waiters.hasCallback(awaitedBlockIds.get(nodeIndex))) {
      // Read after the reply is visible, because requestReport does the two in the other order.
      sendIfDelayed(reply);
    } else {
      delayedBytes.addAndGet(requestBytes);
      queue.add(reply);
    }
  }

  /**
   * Answers one holder of a block at once, until the block's callback has run. That is the holder
   * with the oldest report, or all of them if the request is repeated.
   */
  void requestReport(long blockId, List<StorageNode> holders) {
    int selectedIndex = -1;
    for (StorageNode holder : holders) {
      int index = holder.getIndex();
      if (holders.size() > MAX_EQUIVALENT_HOLDERS || awaitedBlockIds.get(index) == blockId) {
        holders.forEach(node -> requestReport(blockId, node.getIndex()));
        return;
      }
      if (selectedIndex < 0
          || lastReportNanos.get(index) - lastReportNanos.get(selectedIndex) < 0) {
        selectedIndex = index;
      }
    }
    if (selectedIndex >= 0) {
      requestReport(blockId, selectedIndex);
    }
  }

  private void requestReport(long blockId, int nodeIndex) {
    awaitedBlockIds.set(nodeIndex, blockId);
    releaseReply(nodeIndex);
  }

  /** Sends the node's delayed reply, if it has one. */
  void releaseReply(int nodeIndex) {
    DelayedReply reply = replies.getAndSet(nodeIndex, null);
    if (reply != null) {
      reply.eventLoop().execute(reply.call()::sendEmptyReply);
    }
  }

  /**
   * Adjusts the delay, and sends the replies that no later report has sent. One thread calls it.
   */
  void runStep() {
    long nowNanos = nanoClock.getAsLong();
    long elapsedNanos = nowNanos - adjustmentNanos;
    if (elapsedNanos >= ADJUSTMENT_INTERVAL_NANOS) {
      adjustmentNanos = nowNanos;
      // Averaged over more than the longest delay, because paced nodes can report in step.
      double rate = reportCount.sumThenReset() * 1e9 / (double) elapsedNanos;
      reportsPerSecond += (rate - reportsPerSecond) / AVERAGED_INTERVAL_COUNT;
      adjustDelay();
    }
    if (delayedBytes.get() > 0) {
      flushTasks.forEach(Runnable::run);
    }
  }

  private ArrayDeque<DelayedReply> createQueue(Executor eventLoop) {
    ArrayDeque<DelayedReply> queue = new ArrayDeque<>();
    flushTasks.add(() -> eventLoop.execute(() -> sendDueReplies(queue, nanoClock.getAsLong())));
    return queue;
  }

  private void adjustDelay() {
    long limit = maxReportsPerSecond / (isActive.getAsBoolean() ? 1 : STANDBY_RATE_DIVISOR);
    long previousNanos = delayNanos;
    if (reportsPerSecond > limit) {
      delayNanos = Math.clamp(previousNanos + previousNanos / 4, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    } else if (previousNanos > MIN_DELAY_NANOS) {
      delayNanos = previousNanos - previousNanos / (2 * reportsPerSecond < limit ? 2 : 16);
    } else {
      delayNanos = 0;
    }
  }

  private void sendDueReplies(ArrayDeque<DelayedReply> queue, long nowNanos) {
    long dueNanos = nowNanos - delayNanos;
    while (!queue.isEmpty() && queue.element().arrivalNanos() - dueNanos <= 0) {
      DelayedReply reply = queue.remove();
      delayedBytes.addAndGet(-reply.requestBytes());
      sendIfDelayed(reply);
    }
  }

  private void sendIfDelayed(DelayedReply reply) {
    if (replies.compareAndSet(reply.nodeIndex(), reply, null)) {
      reply.call().sendEmptyReply();
    }
  }
}
