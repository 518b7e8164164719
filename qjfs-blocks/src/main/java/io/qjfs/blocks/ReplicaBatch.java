package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

/** Consecutive entries of a block report, decoded together so that their cache misses overlap. */
final class ReplicaBatch {
  static final int CAPACITY = 256;

  private static final ReplicaState[] STATES = ReplicaState.values();
  private static final int FINALIZED = ReplicaState.FINALIZED.ordinal();

  final long[] blockIds = new long[CAPACITY];
  final long[] generationStamps = new long[CAPACITY];
  final long[] lengths = new long[CAPACITY];
  final long[] prefetchAddresses = new long[CAPACITY];
  int count;

  /** Ordinals, because storing a reference costs a garbage collector barrier. */
  private final byte[] states = new byte[CAPACITY];

  void addReplica(long blockId, long generationStamp, long length, ReplicaState state) {
    blockIds[count] = blockId;
    generationStamps[count] = generationStamp;
    lengths[count] = length;
    states[count] = (byte) state.ordinal();
    count++;
  }

  /** Returns whether the entry is finalized and has the initial generation stamp. */
  boolean isStandard(int index) {
    return states[index] == FINALIZED && generationStamps[index] == INITIAL_GENERATION_STAMP;
  }

  ReplicaState getState(int index) {
    return STATES[states[index]];
  }
}
