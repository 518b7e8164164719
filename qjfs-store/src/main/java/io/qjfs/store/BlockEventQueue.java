package io.qjfs.store;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Holds block changes from the time they are applied until they are committed. Sequencer only. */
final class BlockEventQueue {
  static final int ADDED = 0;
  static final int CHANGED = 1;
  static final int REMOVED = 2;

  // An event is the block ID, the generation stamp, the length and a word of flags.
  private static final int EVENT_WORDS = 4;
  private static final int TYPE_MASK = 3;
  private static final int HAS_CONSTRUCTION = 4;
  private static final int REPLICATION_SHIFT = 3;

  private final BlockListener listener;
  private final LongQueue events = new LongQueue();
  private final ArrayDeque<BlockConstruction> constructions = new ArrayDeque<>();

  BlockEventQueue(BlockListener listener) {
    this.listener = listener;
  }

  long getTailPosition() {
    return events.getTailPosition();
  }

  /** Adds an event for the last block of {@code blocks}. */
  void addLastBlockEvent(
      int type, BlockChain blocks, int replication, @Nullable BlockConstruction construction) {
    addEvent(
        type, blocks.blockId, blocks.generationStamp, blocks.length, replication, construction);
  }

  /** Adds an event for every block of {@code file}. */
  void addFileEvents(int type, Inode file, int replication) {
    int blockCount = file.getBlockCount();
    for (int i = 0; i < blockCount; i++) {
      addEvent(
          type,
          file.getBlockId(i),
          file.getBlockGenerationStamp(i),
          file.getBlockLength(i),
          replication,
          i == blockCount - 1 ? file.getConstruction() : null);
    }
  }

  void deliverEventsBefore(long endPosition) {
    for (long position = events.getHeadPosition();
        position < endPosition;
        position += EVENT_WORDS) {
      deliverEvent(position);
    }
    events.discardBefore(endPosition);
  }

  void discardEvents() {
    events.discardFrom(events.getHeadPosition());
    constructions.clear();
  }

  private void addEvent(
      int type,
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    int flags = type | (replication << REPLICATION_SHIFT);
    if (construction != null) {
      flags |= HAS_CONSTRUCTION;
      constructions.addLast(construction);
    }
    events.addLast(blockId);
    events.addLast(generationStamp);
    events.addLast(length);
    events.addLast(flags);
  }

  private void deliverEvent(long position) {
    long blockId = events.getElement(position);
    long generationStamp = events.getElement(position + 1);
    long length = events.getElement(position + 2);
    int flags = (int) events.getElement(position + 3);
    int replication = flags >>> REPLICATION_SHIFT;
    BlockConstruction construction =
        (flags & HAS_CONSTRUCTION) == 0 ? null : constructions.removeFirst();
    switch (flags & TYPE_MASK) {
      case ADDED ->
          listener.onBlockAdded(blockId, generationStamp, length, replication, construction);
      case CHANGED ->
          listener.onBlockChanged(blockId, generationStamp, length, replication, construction);
      default -> listener.onBlockRemoved(blockId, generationStamp);
    }
  }
}
