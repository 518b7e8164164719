package io.qjfs.journal.protocol;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A contiguous suffix of a log, in memory. Not thread-safe. */
public final class BatchCache {
  private final NavigableMap<Long, Batch> batchesByLastTxid = new TreeMap<>();
  private long sizeBytes;

  /** Adds the batch that follows the last one. */
  public void addBatch(Batch batch) {
    batchesByLastTxid.put(batch.getLastTxid(), batch);
    sizeBytes += batch.getSizeBytes();
  }

  /** Returns the batch that contains {@code txid}, or null if it is not cached. */
  public @Nullable Batch findBatch(long txid) {
    Map.Entry<Long, Batch> entry = batchesByLastTxid.ceilingEntry(txid);
    return entry == null || entry.getValue().getFirstTxid() > txid ? null : entry.getValue();
  }

  /** Drops the oldest batches that end at or before {@code txid}, down to {@code retainedBytes}. */
  public void evictThrough(long txid, long retainedBytes) {
    while (sizeBytes > retainedBytes && batchesByLastTxid.firstKey() <= txid) {
      sizeBytes -= batchesByLastTxid.pollFirstEntry().getValue().getSizeBytes();
    }
  }

  /** Drops the batches after {@code txid}. */
  public void truncateAfter(long txid) {
    while (sizeBytes > 0 && batchesByLastTxid.lastKey() > txid) {
      sizeBytes -= batchesByLastTxid.pollLastEntry().getValue().getSizeBytes();
    }
  }
}
