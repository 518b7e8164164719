package io.qjfs.server.copy;

import io.qjfs.journal.JournalListener;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.server.state.ReplayGroup;
import io.qjfs.server.state.ReplicatedState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings a state that has no pipeline yet to one txid. It listens to a journal client that is not
 * eligible, and so only tails. Thread-safe.
 */
final class JournalReplay implements JournalListener {
  private final long lastTxid;
  private final Duration timeout;
  private final Deque<List<Batch>> deliveries = new ArrayDeque<>();
  private final Deque<ReplayGroup> groups = new ArrayDeque<>();
  private @Nullable String failure;

  /** {@code timeout} limits each wait for edits. */
  JournalReplay(long lastTxid, Duration timeout) {
    this.lastTxid = lastTxid;
    this.timeout = timeout;
  }

  /** Applies and publishes the edits on the calling thread, and checks their digests. */
  void replayEdits(ReplicatedState state, LongConsumer appliedTxidListener)
      throws IOException, InterruptedException {
    while (state.getCommittedVersion().txid() < lastTxid) {
      state.replayBatches(takeGroup(state), state::publishReplayedBatches);
      if (!state.publishReplayedBatches() || state.isDiverged()) {
        throw new IOException("The journal has another digest than " + state.getCommittedVersion());
      }
      appliedTxidListener.accept(state.getCommittedVersion().txid());
    }
  }

  private synchronized ReplayGroup takeGroup(ReplicatedState state)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (failure == null && deliveries.isEmpty() && groups.isEmpty()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        recordFailure("The journal servers have sent no edit: timeout=" + timeout);
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    checkNoFailure();
    for (List<Batch> batches; (batches = deliveries.poll()) != null; ) {
      if (groups.isEmpty() || !groups.getLast().tryAddBatches(batches)) {
        groups.add(state.prepareReplay(batches));
      }
    }
    return groups.remove();
  }

  synchronized void recordFailure(String message) {
    failure = message;
    notifyAll();
  }

  synchronized void checkNoFailure() throws IOException {
    if (failure != null) {
      throw new IOException(failure);
    }
  }

  @Override
  public synchronized void onEdits(List<Batch> batches) {
    List<Batch> requiredBatches =
        batches.stream().filter(batch -> batch.getFirstTxid() <= lastTxid).toList();
    if (!requiredBatches.isEmpty()) {
      deliveries.add(requiredBatches);
      notifyAll();
    }
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    recordFailure("The journal does not continue the checkpoint: purgedTxid=" + purgedTxid);
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    recordFailure("The journal does not continue the checkpoint: " + rollback);
  }

  @Override
  public void onActive(long epoch, long txid) {
    throw new IllegalStateException("A client that is not eligible has claimed epoch=" + epoch);
  }

  @Override
  public void onCommit(long epoch, long txid) {}

  @Override
  public void onConfirm(long epoch, long requestSequence) {}

  @Override
  public void onStepDown(long epoch, long commitTxid, long lastSentTxid) {}

  @Override
  public void onActiveSuspected(boolean suspected) {}
}
