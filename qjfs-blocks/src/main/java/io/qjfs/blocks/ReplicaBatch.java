package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Consecutive entries of a block report, decoded together so that their cache misses overlap. */
final class ReplicaBatch {
  static final int CAPACITY = 256;

  private static final ReplicaState[] STATES = ReplicaState.values();
  private static final byte FINALIZED = (byte) ReplicaState.FINALIZED.ordinal();

  final long[] blockIds = new long[CAPACITY];
  final long[] generationStamps = new long[CAPACITY];
  final long[] lengths = new long[CAPACITY];

  /** The terms of {@link ReplicaChecksums}: as reported, or as stored once the batch is applied. */
  final long[] hashes = new long[CAPACITY];

  // Intermediate results of StandardRows.
  final BlockPrefetcher prefetcher = new BlockPrefetcher();
  final Row row = new Row();
  final long[] extensions = new long[CAPACITY];
  final long[] oldWords = new long[CAPACITY];
  final long[] newWords = new long[CAPACITY];
  final int[] oldCodes = new int[CAPACITY];

  int count;

  /** The window of a full report that contains the entries; see {@link ReportDecoder}. */
  int windowIndex;

  /** Ordinals, because storing a reference costs a garbage collector barrier. */
  private final byte[] states = new byte[CAPACITY];

  /** Appends an entry, and flushes the batch if that fills it. */
  void addReplica(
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

  void flushTo(Consumer<ReplicaBatch> sink) {
    if (count > 0) {
      sink.accept(this);
      clear();
    }
  }

  void clear() {
    count = 0;
  }

  /** Returns whether the entry is finalized and has the initial generation stamp. */
  boolean isStandard(int index) {
    return isFinalized(index) && generationStamps[index] == INITIAL_GENERATION_STAMP;
  }

  boolean isFinalized(int index) {
    return states[index] == FINALIZED;
  }

  /** Returns whether every entry is standard and has an ID of at most {@code lastBlockId}. */
  boolean isStandardThrough(long lastBlockId) {
    for (int i = 0; i < count; i++) {
      if (blockIds[i] > lastBlockId || !isStandard(i)) {
        return false;
      }
    }
    return true;
  }

  ReplicaState getState(int index) {
    return STATES[states[index]];
  }

  void computeHashes() {
    for (int i = 0; i < count; i++) {
      hashes[i] =
          ReplicaChecksums.hashReplica(blockIds[i], generationStamps[i], lengths[i], states[i]);
    }
  }

  void retainBlocks(LongPredicate filter) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if (filter.test(blockIds[i])) {
        blockIds[keptCount] = blockIds[i];
        generationStamps[keptCount] = generationStamps[i];
        lengths[keptCount] = lengths[i];
        states[keptCount++] = states[i];
      }
    }
    count = keptCount;
  }
}
