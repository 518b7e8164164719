package io.qjfs.blocks;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One node's reported replicas whose block IDs are above the last committed one, in arrival order.
 * Requires the node's exclusive right, except {@link #getMinBlockId}.
 */
final class DeferredReplicas {
  /** Block ID, generation stamp, length and state. */
  private static final int ENTRY_WORDS = 4;

  private static final int MAX_IDLE_WORDS = 16 * ENTRY_WORDS;
  private static final ReplicaState[] STATES = ReplicaState.values();

  private long[] words = new long[0];
  private int wordCount;
  private volatile long minBlockId = Long.MAX_VALUE;

  /** Returns {@link Long#MAX_VALUE} if there is no entry. */
  long getMinBlockId() {
    return minBlockId;
  }

  int getReplicaCount() {
    return wordCount / ENTRY_WORDS;
  }

  void addReplica(ReplicaBatch batch, int index) {
    if (wordCount == words.length) {
      words = Arrays.copyOf(words, 2 * wordCount + ENTRY_WORDS);
    }
    words[wordCount++] = batch.blockIds[index];
    words[wordCount++] = batch.generationStamps[index];
    words[wordCount++] = batch.lengths[index];
    words[wordCount++] = batch.getState(index).ordinal();
    if (batch.blockIds[index] < minBlockId) {
      minBlockId = batch.blockIds[index];
    }
  }

  /** Removes the entries with IDs up to {@code lastBlockId} and passes them to {@code sink}. */
  void removeReplicas(long lastBlockId, ReplicaBatch batch, Consumer<ReplicaBatch> sink) {
    batch.clear();
    int keptWordCount = 0;
    long minKeptId = Long.MAX_VALUE;
    for (int offset = 0; offset < wordCount; offset += ENTRY_WORDS) {
      long blockId = words[offset];
      if (blockId <= lastBlockId) {
        batch.addReplica(
            blockId, words[offset + 1], words[offset + 2], STATES[(int) words[offset + 3]], sink);
      } else {
        for (int i = 0; i < ENTRY_WORDS; i++) {
          words[keptWordCount++] = words[offset + i];
        }
        minKeptId = Math.min(minKeptId, blockId);
      }
    }
    wordCount = keptWordCount;
    minBlockId = minKeptId;
    if (wordCount == 0) {
      clear();
    }
    batch.flushTo(sink);
  }

  void clear() {
    wordCount = 0;
    minBlockId = Long.MAX_VALUE;
    if (words.length > MAX_IDLE_WORDS) {
      words = new long[0];
    }
  }
}
