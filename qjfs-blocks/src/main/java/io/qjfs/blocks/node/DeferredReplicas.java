package io.qjfs.blocks.node;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One node's reported replicas whose block IDs are above the last committed one, in arrival order.
 * Requires the node's report lock, except {@link #getMinBlockId}.
 */
public final class DeferredReplicas {
  // An entry is the block ID and a word with the state and the length. If the stamp is not the
  // initial one or the length does not fit, that word is negative and both follow it.
  private static final int SHORT_ENTRY_WORDS = 2;
  private static final int LONG_ENTRY_WORDS = 4;
  private static final int STATE_BITS = 3;
  private static final int STATE_MASK = (1 << STATE_BITS) - 1;
  private static final long MAX_SHORT_LENGTH = Long.MAX_VALUE >> STATE_BITS;

  private static final int MAX_IDLE_WORDS = 16 * LONG_ENTRY_WORDS;
  private static final ReplicaState[] STATES = ReplicaState.values();

  private long[] words = new long[0];
  private int wordCount;
  private int replicaCount;
  private volatile long minBlockId = Long.MAX_VALUE;

  /** Returns {@link Long#MAX_VALUE} if there is no entry. */
  public long getMinBlockId() {
    return minBlockId;
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  public void addReplica(ReplicaBatch batch, int index) {
    if (wordCount + LONG_ENTRY_WORDS > words.length) {
      words = Arrays.copyOf(words, 2 * wordCount + LONG_ENTRY_WORDS);
    }
    ReplicaState state = batch.getState(index);
    // A DataNode reports a deleted replica with an arbitrary length, which nothing reads.
    long length = state == ReplicaState.DELETED ? 0 : batch.lengths[index];
    long generationStamp = batch.generationStamps[index];
    replicaCount++;
    words[wordCount++] = batch.blockIds[index];
    if (generationStamp == INITIAL_GENERATION_STAMP && length >= 0 && length <= MAX_SHORT_LENGTH) {
      words[wordCount++] = (length << STATE_BITS) | state.ordinal();
    } else {
      words[wordCount++] = Long.MIN_VALUE | state.ordinal();
      words[wordCount++] = generationStamp;
      words[wordCount++] = length;
    }
    if (batch.getRowId(index) < minBlockId) {
      minBlockId = batch.getRowId(index);
    }
  }

  /** Removes the entries with IDs up to {@code lastBlockId} and passes them to {@code sink}. */
  public void removeReplicas(long lastBlockId, ReplicaBatch batch, Consumer<ReplicaBatch> sink) {
    batch.clear();
    int keptWordCount = 0;
    long minKeptId = Long.MAX_VALUE;
    for (int offset = 0; offset < wordCount; ) {
      long blockId = words[offset];
      long header = words[offset + 1];
      boolean isShort = header >= 0;
      int endOffset = offset + (isShort ? SHORT_ENTRY_WORDS : LONG_ENTRY_WORDS);
      if (InternalIds.getRowId(blockId) <= lastBlockId) {
        replicaCount--;
        batch.addReplica(
            blockId,
            isShort ? INITIAL_GENERATION_STAMP : words[offset + 2],
            isShort ? header >> STATE_BITS : words[offset + 3],
            STATES[(int) header & STATE_MASK],
            sink);
      } else {
        for (int i = offset; i < endOffset; i++) {
          words[keptWordCount++] = words[i];
        }
        minKeptId = Math.min(minKeptId, InternalIds.getRowId(blockId));
      }
      offset = endOffset;
    }
    // Before minBlockId rises, because a restart point skips a node that has no entry.
    batch.flushTo(sink);
    wordCount = keptWordCount;
    minBlockId = minKeptId;
    if (wordCount == 0) {
      clear();
    }
  }

  /** Passes every entry to {@code sink}, and keeps it. */
  public void forEachBatch(Consumer<ReplicaBatch> sink) {
    var copy = new DeferredReplicas();
    copy.words = words.clone();
    copy.wordCount = wordCount;
    copy.removeReplicas(Long.MAX_VALUE, new ReplicaBatch(), sink);
  }

  public void clear() {
    replicaCount = 0;
    wordCount = 0;
    minBlockId = Long.MAX_VALUE;
    if (words.length > MAX_IDLE_WORDS) {
      words = new long[0];
    }
  }
}
