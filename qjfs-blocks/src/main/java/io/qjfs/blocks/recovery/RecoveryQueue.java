package io.qjfs.blocks.recovery;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The recovery commands that one node is due or has not answered. A DataNode executes those of one
 * heartbeat reply in sequence, so each result is progress for the later ones. Not thread-safe.
 */
final class RecoveryQueue {
  private static final int MAX_UNANSWERED_COUNT = 1024;

  /** The commands of one heartbeat reply. */
  private static final class Batch {
    final long sentMillis;
    long progressMillis;
    int commandCount;

    /** The commands before this index have been answered or have failed. */
    int nextIndex;

    Batch(long sentMillis) {
      this.sentMillis = sentMillis;
      progressMillis = sentMillis;
    }
  }

  /** One sent command. */
  static final class Command {
    private final RecoveryQueue queue;
    private final Batch batch;
    private final int index;

    private Command(RecoveryQueue queue, Batch batch) {
      this.queue = queue;
      this.batch = batch;
      index = batch.commandCount++;
    }

    /** Returns the time from which the command's timeout counts. */
    long getStartMillis() {
      return index < batch.nextIndex ? batch.sentMillis : batch.progressMillis;
    }

    /** Returns whether the node has answered an earlier command of the batch, and no later one. */
    boolean followsResult() {
      return batch.nextIndex > 0 && index >= batch.nextIndex;
    }

    void recordResult(long timeMillis) {
      queue.lastResultMillis = timeMillis;
      batch.progressMillis = timeMillis;
      batch.nextIndex = Math.max(batch.nextIndex, index + 1);
    }
  }

  private final List<Batch> batches = new ArrayList<>(0);
  private SequencedSet<Long> dueBlockIds = new LinkedHashSet<>();
  private long lastResultMillis = Long.MIN_VALUE;

  void addBlock(long blockId) {
    dueBlockIds.add(blockId);
  }

  void removeBlock(long blockId) {
    if (dueBlockIds.remove(blockId) && dueBlockIds.isEmpty()) {
      // The table would not shrink.
      dueBlockIds = new LinkedHashSet<>();
    }
  }

  boolean hasDueBlocks() {
    return !dueBlockIds.isEmpty();
  }

  long removeFirstBlock() {
    long blockId = dueBlockIds.getFirst();
    removeBlock(blockId);
    return blockId;
  }

  boolean hasResultSince(long sinceMillis) {
    return lastResultMillis >= sinceMillis;
  }

  /**
   * Starts a heartbeat reply, and returns the number of commands that it may carry. A batch without
   * progress for {@code windowMillis} is blocked or has failed, and no longer delays others.
   */
  int beginBatch(long timeMillis, long windowMillis) {
    batches.removeIf(
        batch ->
            batch.nextIndex == batch.commandCount
                || timeMillis - batch.progressMillis > windowMillis);
    int unansweredCount =
        batches.stream().mapToInt(batch -> batch.commandCount - batch.nextIndex).sum();
    batches.add(new Batch(timeMillis));
    return MAX_UNANSWERED_COUNT - unansweredCount;
  }

  /** Appends a command to the batch that was begun last. */
  Command addCommand() {
    return new Command(this, batches.getLast());
  }
}
