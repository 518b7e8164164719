package io.qjfs.server.state;

import io.qjfs.common.ParallelTask;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.CompactedEdits;
import io.qjfs.store.NamespaceStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive committed batches on their way to the sequencer. A group grows until it is full or
 * the sequencer takes it, so the further a standby is behind, the more edits are compacted
 * together. Pool threads compact a full group in advance, and fill the retry table while the
 * sequencer changes the store.
 */
public final class ReplayGroup {
  /**
   * An eighth of what a standby may receive ahead, so that receiving, compacting and applying
   * overlap.
   */
  public static final int FULL_SIZE_BYTES = 8 << 20;

  private static final int MIN_PARALLEL_EDITS = 1024;

  private final List<Batch> batches = new ArrayList<>();
  private final NamespaceStore store;
  private final ParallelTask<CompactedEdits> compaction;
  private long sizeBytes;
  private boolean isSealed;

  ReplayGroup(NamespaceStore store) {
    this.store = store;
    compaction = new ParallelTask<>(() -> store.compactEdits(extractPrimitives(batches)));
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
      isSealed = true;
      compaction.submitToPool();
    }
    return true;
  }

  /** Ends the group. The sequencer calls this before any of the methods below. */
  synchronized void sealGroup() {
    isSealed = true;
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
    Runnable storeUpdate = () -> store.replayEdits(compaction.getResult());
    if (getLastTxid() - getFirstTxid() >= MIN_PARALLEL_EDITS) {
      ParallelTask.runBoth(() -> replayOutcomes(retryTable), storeUpdate);
    } else {
      storeUpdate.run();
      replayOutcomes(retryTable);
    }
  }

  private static ByteBuffer extractPrimitives(List<Batch> batches) {
    ByteBuffer primitives =
        ByteBuffer.allocate(batches.stream().mapToInt(Batch::getSizeBytes).sum());
    for (Batch batch : batches) {
      ByteBuffer payload = batch.getPayload();
      if (payload.hasRemaining()) {
        BatchHeader _ = BatchHeader.readFrom(payload);
      }
      while (payload.hasRemaining()) {
        EditReader.skipOutcome(payload);
        int length = payload.getInt();
        primitives.put(
            payload.array(), payload.arrayOffset() + EditReader.skipBytes(payload, length), length);
      }
    }
    return primitives.flip();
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
