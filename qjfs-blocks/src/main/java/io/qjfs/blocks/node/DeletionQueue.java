package io.qjfs.blocks.node;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.wire.InternalIds;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One node's replicas of deleted blocks, oldest first. Thread-safe. */
public final class DeletionQueue {
  /** Receives a block ID and the generation stamp that the node's replica must have. */
  @FunctionalInterface
  public interface Sink {
    void acceptDeletion(long blockId, long generationStamp);
  }

  /**
   * A block ID with the initial stamp, a negated block ID followed by the stamp, or an internal ID
   * followed by the negated stamp.
   */
  private @Nullable LongArrayQueue values;

  private int entryCount;

  /** {@code generationStamp} must be positive. */
  public synchronized void addDeletion(long blockId, long generationStamp) {
    entryCount++;
    if (values == null) {
      values = new LongArrayQueue();
    }
    if (InternalIds.isInternalId(blockId)) {
      values.addLong(blockId);
      values.addLong(-generationStamp);
    } else if (generationStamp == INITIAL_GENERATION_STAMP) {
      values.addLong(blockId);
    } else {
      values.addLong(-blockId);
      values.addLong(generationStamp);
    }
  }

  /** Removes up to {@code maxCount} entries and returns their number. */
  public synchronized int drainDeletions(int maxCount, Sink sink) {
    int count = 0;
    for (; count < maxCount && values != null; count++) {
      long value = values.pollLong();
      long stamp = value > 0 ? INITIAL_GENERATION_STAMP : values.pollLong();
      sink.acceptDeletion(stamp < 0 ? value : Math.abs(value), Math.abs(stamp));
      if (values.isEmpty()) {
        values = null;
      }
    }
    entryCount -= count;
    return count;
  }

  /** Removes all entries and returns their number. Takes constant time: report threads call it. */
  public synchronized int discardDeletions() {
    int count = entryCount;
    entryCount = 0;
    values = null;
    return count;
  }
}
