package io.qjfs.server.pipeline;

import io.qjfs.server.dispatch.FairQueue;
import io.qjfs.server.dispatch.PendingChange;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The clients' changes that do not fit in the next batch. Each user gets an equal share of the
 * sequencer's time, and one user's changes keep their order. Runs on the sequencer.
 */
final class ChangeBacklog {
  private static final long ESTIMATED_NANOS = 5_000;

  private final FairQueue<PendingChange.FromClient> queue = new FairQueue<>();
  private long firstRank;
  private long lastRank;

  int getSize() {
    return queue.getSize();
  }

  void addChange(PendingChange.FromClient request) {
    queue.addElement(request, request.clientKey().userHash(), ++lastRank, ESTIMATED_NANOS);
  }

  /** Moves changes to {@code batch} until it has {@code changeCount}. */
  void fillBatch(Deque<PendingChange> batch, int changeCount, long nowNanos) {
    queue.recordTime(nowNanos);
    while (batch.size() < changeCount && !queue.isEmpty()) {
      batch.add(queue.removeFirst());
    }
  }

  /** Takes back the clients' changes for which a batch had no time, and drops abandoned ones. */
  void returnChanges(Deque<PendingChange> batch) {
    for (Iterator<PendingChange> changes = batch.descendingIterator(); changes.hasNext(); ) {
      if (changes.next() instanceof PendingChange.FromClient request) {
        changes.remove();
        if (request.call().rpc().isConnectionOpen()) {
          queue.returnElement(
              request, request.clientKey().userHash(), --firstRank, ESTIMATED_NANOS);
        }
      }
    }
    queue.resetChargesIfEmpty();
  }

  void recordDuration(PendingChange change, long durationNanos) {
    // Without a backlog, only a slow change is worth an account.
    if ((!queue.isEmpty() || durationNanos > 4 * ESTIMATED_NANOS)
        && change instanceof PendingChange.FromClient request) {
      queue.correctCharge(request.clientKey().userHash(), durationNanos - ESTIMATED_NANOS);
    }
  }

  List<PendingChange.FromClient> removeChanges(Predicate<PendingChange> filter) {
    return queue.removeElements(filter);
  }
}
