package io.qjfs.blocks.wire;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.common.ThreadScheduling;
import java.util.Arrays;
import java.util.function.Consumer;

/** Consecutive entries of a block report, decoded together so that their cache misses overlap. */
public final class ReplicaBatch {
  public static final int CAPACITY = 256;

  private static final ReplicaState[] STATES = ReplicaState.values();
  private static final byte FINALIZED = (byte) ReplicaState.FINALIZED.ordinal();

  public final long[] blockIds = new long[CAPACITY];
  public final long[] generationStamps = new long[CAPACITY];
  public final long[] lengths = new long[CAPACITY];

  /** The checksum terms: as reported, or as stored once the batch is applied. */
  public final long[] hashes = new long[CAPACITY];

  public int count;

  /** Ordinals, because storing a reference costs a garbage collector barrier. */
  public final byte[] states = new byte[CAPACITY];

  /** Appends an entry, and flushes the batch if that fills it. */
  public void addReplica(
      long blockId,
      long generationStamp,
      long length,
      ReplicaState state,
      Consumer<ReplicaBatch> sink) {
    blockIds[count] = blockId;
    generationStamps[count] = generationStamp;
    lengths[count] = length;
    states[count] = (byte) state.ordinal();
    if (++count == CAPACITY) {
      flushTo(sink);
    }
  }

  /** Like {@link #addReplica}, for finalized entries whose other fields are already stored. */
  void addFinalizedReplicas(int endIndex, Consumer<ReplicaBatch> sink) {
    Arrays.fill(states, count, endIndex, FINALIZED);
    count = endIndex;
    if (count == CAPACITY) {
      flushTo(sink);
    }
  }

  public void flushTo(Consumer<ReplicaBatch> sink) {
    if (count > 0) {
      sink.accept(this);
      clear();
      ThreadScheduling.yieldPeriodically();
    }
  }

  public void clear() {
    count = 0;
  }

  /** Returns whether the entry is finalized and has the initial generation stamp. */
  public boolean isFinalizedWithInitialStamp(int index) {
    return isFinalized(index) && generationStamps[index] == INITIAL_GENERATION_STAMP;
  }

  public boolean isFinalized(int index) {
    return states[index] == FINALIZED;
  }

  /**
   * Returns whether every entry is finalized with the initial stamp, and has an ID of at most
   * {@code lastBlockId}.
   */
  public boolean isFinalizedWithInitialStampThrough(long lastBlockId) {
    for (int i = 0; i < count; i++) {
      if (getRowId(i) > lastBlockId || !isFinalizedWithInitialStamp(i)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the ID of the entry's block or group in the index. */
  public long getRowId(int index) {
    return InternalIds.getRowId(blockIds[index]);
  }

  public ReplicaState getState(int index) {
    return STATES[states[index]];
  }
}
