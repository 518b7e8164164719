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
  final long[] rowAddresses = new long[CAPACITY + 1];
  final long[] oldWords = new long[CAPACITY];
  final long[] newWords = new long[CAPACITY];
  final int[] oldCodes = new int[CAPACITY];

  int count;

  /** The window of a full report that contains the entries; see {@link ReportDecoder}. */
  int windowIndex;

  /** Ordinals, because storing a reference costs a garbage collector barrier. */
  private final byte[] states = new byte[CAPACITY];

  private boolean mayHaveNonstandardEntry;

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
    mayHaveNonstandardEntry |= !isStandard(count);
    if (++count == CAPACITY) {
      flushTo(sink);
    }
  }

  /** Like {@link #addReplica}, for standard entries whose IDs and lengths are already stored. */
  void addStandardReplicas(int endIndex, Consumer<ReplicaBatch> sink) {
    Arrays.fill(generationStamps, count, endIndex, INITIAL_GENERATION_STAMP);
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
    mayHaveNonstandardEntry = false;
  }

  /** Returns whether the entry is finalized and has the initial generation stamp. */
  private boolean isStandard(int index) {
    return states[index] == FINALIZED && generationStamps[index] == INITIAL_GENERATION_STAMP;
  }

  /** Returns the first index from {@code startIndex} that is not standard, or the count. */
  int findNonstandardEntry(int startIndex) {
    int index = mayHaveNonstandardEntry ? startIndex : count;
    while (index < count && isStandard(index)) {
      index++;
    }
    return index;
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
    hashStandardReplicas(blockIds, lengths, count, hashes);
    for (int i = findNonstandardEntry(0); i < count; i = findNonstandardEntry(i + 1)) {
      hashes[i] =
          ReplicaChecksums.hashReplica(blockIds[i], generationStamps[i], lengths[i], getState(i));
    }
  }

  private static void hashStandardReplicas(
      long[] blockIds, long[] lengths, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = ReplicaChecksums.hashStandardReplica(blockIds[i], lengths[i]);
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
