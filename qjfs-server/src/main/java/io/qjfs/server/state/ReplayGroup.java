package io.qjfs.server.state;

import io.qjfs.common.ParallelTask;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.CompactedEdits;
import io.qjfs.store.NamespaceStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * Consecutive committed batches on their way to the sequencer. For a large group, pool threads
 * compact the primitives in advance, and fill the retry table while the sequencer changes the
 * store.
 */
public final class ReplayGroup {
  private static final int MIN_PARALLEL_EDITS = 1024;

  private final List<Batch> batches;
  private final NamespaceStore store;
  private final boolean isParallel;
  private final ParallelTask<CompactedEdits> compaction;

  ReplayGroup(List<Batch> batches, NamespaceStore store) {
    this.batches = batches;
    this.store = store;
    isParallel = getLastTxid() - getFirstTxid() >= MIN_PARALLEL_EDITS;
    compaction = startTask(() -> store.compactEdits(extractPrimitives(batches)));
  }

  long getFirstTxid() {
    return batches.getFirst().getFirstTxid();
  }

  public long getLastTxid() {
    return batches.getLast().getLastTxid();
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
    ParallelTask<RetryTable> outcomes = startTask(() -> replayOutcomes(retryTable));
    store.replayEdits(compaction.getResult());
    RetryTable _ = outcomes.getResult();
  }

  private <T> ParallelTask<T> startTask(Supplier<T> computation) {
    ParallelTask<T> task = new ParallelTask<>(computation);
    if (isParallel) {
      task.submitToPool();
    }
    return task;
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

  private RetryTable replayOutcomes(RetryTable retryTable) {
    for (Batch batch : batches) {
      ByteBuffer payload = batch.getPayload();
      if (payload.hasRemaining()) {
        replayOutcomes(payload, retryTable);
      }
    }
    return retryTable;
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
