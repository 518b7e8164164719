package io.qjfs.server.dispatch;

import io.qjfs.journal.JournalClient;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls on the journal client's executor, and shares confirm rounds between their waiters.
 * Methods named submit are callable from any thread; the others run on the journal executor.
 */
public final class JournalLink {
  /** Receives, on the journal executor or the sequencer, whether reads may execute now. */
  @FunctionalInterface
  public interface ConfirmCallback {
    void completeRound(boolean isConfirmed);
  }

  /** A task of its own: the first execution of a rare lambda would deoptimize every round. */
  private record Waiter(long requestSequence, long commitTxid, ConfirmCallback callback)
      implements Runnable {
    @Override
    public void run() {
      callback.completeRound(true);
    }
  }

  private record Binding(JournalClient client, Executor executor) {}

  private static final long NO_EPOCH = -1;

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> standbyWaiters = new ArrayDeque<>();
  private final LongSupplier publishedTxid;
  private final Executor sequencer;
  private volatile @Nullable Binding binding;
  private long activeEpoch = NO_EPOCH;
  private long lastSequence;
  private long commitTxid;

  public JournalLink(LongSupplier publishedTxid, Executor sequencer) {
    this.publishedTxid = publishedTxid;
    this.sequencer = sequencer;
  }

  public void bindClient(JournalClient client, Executor executor) {
    binding = new Binding(client, executor);
  }

  public void submitCall(Consumer<JournalClient> call) {
    Binding journal = Objects.requireNonNull(binding, "The pipeline has not been started");
    journal.executor().execute(() -> call.accept(journal.client()));
  }

  /** Requests a round that is sent after this call. */
  public void submitConfirm(long epoch, ConfirmCallback callback) {
    submitCall(
        client -> {
          if (epoch == activeEpoch) {
            waiters.add(new Waiter(++lastSequence, commitTxid, callback));
            client.confirm(epoch, lastSequence);
          } else {
            callback.completeRound(false);
          }
        });
  }

  public void beginEpoch(long epoch) {
    activeEpoch = epoch;
  }

  /** Requests, on a standby, that the published version includes every earlier commit. */
  void submitStandbyConfirm(ConfirmCallback callback) {
    submitCall(
        client -> {
          standbyWaiters.add(new Waiter(++lastSequence, commitTxid, callback));
          client.confirmStandby(lastSequence);
        });
  }

  /** Must follow the submission of the sequencer task that publishes {@code txid}. */
  public void recordCommit(long txid) {
    commitTxid = txid;
  }

  public void confirmRequests(long requestSequence) {
    completeWaiters(waiters, requestSequence, 0, true);
  }

  public void completeStandbyRequests(long requestSequence, boolean isCurrent) {
    // This server may have been the active since the request.
    completeWaiters(standbyWaiters, requestSequence, commitTxid, isCurrent);
  }

  public void endEpoch() {
    activeEpoch = NO_EPOCH;
    completeWaiters(waiters, lastSequence, 0, false);
  }

  private void completeWaiters(
      ArrayDeque<Waiter> queue, long requestSequence, long minimumTxid, boolean isConfirmed) {
    while (!queue.isEmpty() && queue.element().requestSequence() <= requestSequence) {
      Waiter waiter = queue.remove();
      long requiredTxid = Math.max(minimumTxid, waiter.commitTxid());
      // A standby may already have shown a commit that the sequencer has yet to publish.
      if (isConfirmed && publishedTxid.getAsLong() < requiredTxid) {
        sequencer.execute(waiter);
      } else {
        waiter.callback().completeRound(isConfirmed);
      }
    }
  }
}
