package io.qjfs.server.dispatch;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The reads of one event loop that wait for its {@link LongReadWorker}. They run one at a time,
 * with an equal share of time for each user. Confined to the event loop.
 */
final class WorkerQueue {
  private record QueuedRead(ClientCall call, long estimatedNanos) {}

  private final TaskScheduler eventLoop;
  private final BiConsumer<ClientCall, Runnable> starter;
  private final BooleanSupplier hasShortBacklog;
  private final FairQueue<QueuedRead> reads = new FairQueue<>();
  private boolean isBusy;
  private long busyStartNanos;

  /** {@code starter} begins a read, and runs its second argument once the read has ended. */
  WorkerQueue(
      TaskScheduler eventLoop,
      BiConsumer<ClientCall, Runnable> starter,
      BooleanSupplier hasShortBacklog) {
    this.eventLoop = eventLoop;
    this.starter = starter;
    this.hasShortBacklog = hasShortBacklog;
  }

  /** Returns for how long the queue has had reads without a break. */
  long getBusyNanos() {
    return isBusy ? eventLoop.getTimeNanos() - busyStartNanos : 0;
  }

  void addRead(ClientCall call, long estimatedNanos) {
    reads.addElement(
        new QueuedRead(call, estimatedNanos),
        call.getAccountId(),
        call.computeRank(),
        estimatedNanos);
    if (!isBusy) {
      isBusy = true;
      busyStartNanos = eventLoop.getTimeNanos();
      startNextRead();
    }
  }

  List<ClientCall> removeReads(Predicate<ClientCall> filter) {
    return reads.removeElements(read -> filter.test(read.call())).stream()
        .map(QueuedRead::call)
        .toList();
  }

  private void startNextRead() {
    while (!reads.isEmpty()) {
      QueuedRead read = reads.removeFirst();
      if (read.call().rpc().isConnectionOpen()) {
        long startNanos = eventLoop.getTimeNanos();
        starter.accept(read.call(), () -> finishRead(read, startNanos));
        return;
      }
      reads.correctCharge(read.call().getAccountId(), -read.estimatedNanos());
    }
    reads.resetChargesIfEmpty();
    isBusy = false;
  }

  private void finishRead(QueuedRead read, long startNanos) {
    long durationNanos = eventLoop.getTimeNanos() - startNanos;
    reads.correctCharge(read.call().getAccountId(), durationNanos - read.estimatedNanos());
    // The worker may share a CPU with the event loop. A pause of the process must not multiply.
    long pauseNanos =
        hasShortBacklog.getAsBoolean()
            ? CallScheduler.SHORT_TIME_FACTOR * Math.min(durationNanos, 4 * read.estimatedNanos())
            : 0;
    eventLoop.scheduleTask(this::startNextRead, pauseNanos);
  }
}
