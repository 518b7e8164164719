package io.qjfs.server.state;

import io.qjfs.common.ParallelTask;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.replay.CompactedEdits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Consecutive committed batches on their way to the sequencer. A group grows until it is full or
 * the sequencer takes it, so the further a standby is behind, the larger its groups are. A {@link
 * CompactionPolicy} selects those to compact. Pool threads compact a full group in advance, and
 * fill the retry table while the sequencer changes the store.
 */
public final class ReplayGroup {
  /**
   * An eighth of what a standby may receive ahead, so that receiving, compacting and applying
   * overlap.
   */
  public static final int FULL_SIZE_BYTES = 8 << 20;

  private static final int MIN_PARALLEL_EDITS = 1024;
  private static final long MAX_EXCESS_UNDO_BYTES = 8 << 20;

  private final List<Batch> batches = new ArrayList<>();
  private final NamespaceStore store;
  private final CompactionPolicy policy;
  private final ParallelTask<CompactedEdits> compaction;
  private long sizeBytes;
  private boolean isSealed;
  private boolean isCompacted;

  ReplayGroup(NamespaceStore store, CompactionPolicy policy) {
    this.store = store;
    this.policy = policy;
    compaction = new ParallelTask<>(() -> store.compactEdits(extractPrimitives()));
  }

  /** Adds the batches that follow, unless the group is sealed. Any thread. */
  public synchronized boolean tryAddBatches(List<Batch> nextBatches) {
    if (isSealed) {
      return false;
    }
    for (Batch batch : nextBatches) {
      batches.add(batch);
      sizeBytes += batch.getSizeBytes();
    }
    if (sizeBytes >= FULL_SIZE_BYTES) {
      sealGroup();
      if (isCompacted) {
        compaction.submitToPool();
      }
    }
    return true;
  }

  /** Ends the group. The sequencer calls this before any of the methods below. */
  synchronized void sealGroup() {
    if (!isSealed) {
      isSealed = true;
      isCompacted = policy.shouldCompact(getEditCount()) && !store.hasSnapshotHistory();
    }
  }

  /**
   * Returns the parts after which the sequencer may publish, and so release the undo logs.
   * Compacted edits are indivisible, so a group that would retain too much is applied batch by
   * batch.
   */
  Stream<ReplayGroup> splitIntoSteps() {
    if (isCompacted
        && store.canReplay(compaction.getResult())
        && compaction.getResult().getExcessUndoBytes() <= MAX_EXCESS_UNDO_BYTES) {
      return Stream.of(this);
    }
    return batches.stream()
        .map(
            batch -> {
              ReplayGroup step = new ReplayGroup(store, _ -> false);
              step.tryAddBatches(List.of(batch));
              return step;
            });
  }

  long getFirstTxid() {
    return batches.getFirst().getFirstTxid();
  }

  public long getLastTxid() {
    return batches.getLast().getLastTxid();
  }

  long getLastEpoch() {
    return batches.getLast().getEpoch();
  }

  /** Returns the digest that the writer journaled last. An epoch-start record has none. */
  long getLastDigest(long previousDigest) {
    for (Batch batch : batches.reversed()) {
      if (batch.getPayload().hasRemaining()) {
        return BatchHeader.readFrom(batch.getPayload()).digest();
      }
    }
    return previousDigest;
  }

  void applyEdits(RetryTable retryTable) {
    if (getEditCount() > MIN_PARALLEL_EDITS) {
      ParallelTask.runBoth(() -> replayOutcomes(retryTable), this::updateStore);
    } else {
      updateStore();
      replayOutcomes(retryTable);
    }
  }

  private long getEditCount() {
    return getLastTxid() - getFirstTxid() + 1;
  }

  private void updateStore() {
    if (isCompacted) {
      store.replayEdits(compaction.getResult());
    } else {
      forEachEdit(store::applyCommittedEdit);
    }
  }

  private ByteBuffer extractPrimitives() {
    ByteBuffer primitives = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
    forEachEdit(primitives::put);
    return primitives.flip();
  }

  /** Passes the primitives of each edit, in a buffer that is valid until {@code action} returns. */
  private void forEachEdit(Consumer<ByteBuffer> action) {
    for (Batch batch : batches) {
      ByteBuffer payload = batch.getPayload();
      ByteBuffer primitives = payload.duplicate();
      if (payload.hasRemaining()) {
        BatchHeader _ = BatchHeader.readFrom(payload);
      }
      while (payload.hasRemaining()) {
        EditReader.skipOutcome(payload);
        int offset = EditReader.skipBytes(payload, payload.getInt());
        action.accept(primitives.limit(payload.position()).position(offset));
      }
    }
  }

  private void replayOutcomes(RetryTable retryTable) {
    for (Batch batch : batches) {
      ByteBuffer payload = batch.getPayload();
      if (payload.hasRemaining()) {
        replayOutcomes(payload, retryTable);
      }
    }
  }

  private static void replayOutcomes(ByteBuffer payload, RetryTable retryTable) {
    BatchHeader header = BatchHeader.readFrom(payload);
    retryTable.setServiceMillis(header.serviceMillis());
    while (payload.hasRemaining()) {
      EditReader.recordOutcome(payload, retryTable);
      EditReader.skipBytes(payload, payload.getInt());
    }
    for (int count = 0; count < header.evictionCount(); count++) {
      retryTable.evictOldestOutcome();
    }
    if (header.expiryCutoffMillis() > 0) {
      retryTable.expireClients(header.expiryCutoffMillis());
    }
  }
}
