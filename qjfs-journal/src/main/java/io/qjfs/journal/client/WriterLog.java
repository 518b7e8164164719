package io.qjfs.journal.client;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.BatchCache;
import io.qjfs.journal.protocol.EpochHistory;
import java.nio.ByteBuffer;

/** The writer's log: the adopted prefix, which journal servers hold, and its own recent batches. */
final class WriterLog {
  private final long epoch;
  private final long epochStartTxid;
  private final EpochHistory history;
  private final BatchCache cache = new BatchCache();
  private long lastTxid;
  private long commitTxid;
  private long purgedTxid;

  /** Continues {@code adopted} with the epoch-start record. */
  WriterLog(long epoch, AdoptedLog adopted) {
    this.epoch = epoch;
    epochStartTxid = adopted.lastTxid() + 1;
    lastTxid = adopted.lastTxid();
    commitTxid = adopted.commitTxid();
    purgedTxid = adopted.purgedTxid();
    Batch epochStart = Batch.encode(epoch, epochStartTxid, 1, ByteBuffer.allocate(0));
    history = adopted.history().withBatch(epochStart);
    appendBatch(epochStart);
  }

  void appendBatch(Batch batch) {
    if (batch.getFirstTxid() != lastTxid + 1) {
      throw new IllegalStateException("Non-contiguous %s: lastTxid=%d".formatted(batch, lastTxid));
    }
    lastTxid = batch.getLastTxid();
    cache.addBatch(batch);
  }

  /**
   * Commits what a majority has synced, and returns whether that is progress. Adopted records
   * commit only with the epoch-start record: until then a log of an epoch in between outranks them.
   */
  boolean advanceCommit(long majorityTxid) {
    if (majorityTxid < epochStartTxid || majorityTxid <= commitTxid) {
      return false;
    }
    commitTxid = majorityTxid;
    return true;
  }

  /** Records the purge point of a server that has accepted this epoch. */
  void advancePurgePoint(long txid) {
    purgedTxid = Math.max(purgedTxid, txid);
  }

  /** Throws unless {@code batch}, read from a journal server, is part of this log. */
  void checkBatch(Batch batch) {
    if (history.getPositionAt(batch.getLastTxid()).epoch() != batch.getEpoch()) {
      throw new IllegalStateException("Fetched %s contradicts %s".formatted(batch, history));
    }
  }

  long getEpoch() {
    return epoch;
  }

  EpochHistory getHistory() {
    return history;
  }

  BatchCache getCache() {
    return cache;
  }

  long getLastTxid() {
    return lastTxid;
  }

  long getCommitTxid() {
    return commitTxid;
  }

  long getPurgedTxid() {
    return purgedTxid;
  }
}
