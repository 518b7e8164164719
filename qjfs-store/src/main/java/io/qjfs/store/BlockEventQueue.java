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

  void addLastBlockEvent(int type, OpenFile file) {
    addEvent(
        type,
        file.blockId,
        file.generationStamp,
        file.blockLength,
        file.header.replication(),
        file.construction);
  }

  /** Adds an event for every block of {@code file} from {@code firstIndex} on. */
  void addFileEvents(int type, Inode file, int firstIndex, int replication) {
    int blockCount = file.getBlockCount();
    for (int i = firstIndex; i < blockCount; i++) {
      addEvent(
          type,
          file.getBlockId(i),
          file.getBlockGenerationStamp(i),
          file.getBlockLength(i),
          replication,
          i == blockCount - 1 ? file.getConstruction() : null);
    }
  }

  /** Moves the events before {@code endPosition} from {@code source} to this queue. */
  void transferEvents(BlockEventQueue source, long endPosition) {
    LongQueue words = source.events;
    while (words.getHeadPosition() < endPosition) {
      for (int i = 1; i < EVENT_WORDS; i++) {
        events.addLast(words.removeFirst());
      }
      long flags = words.removeFirst();
      events.addLast(flags);
      if ((flags & HAS_CONSTRUCTION) != 0) {
        constructions.addLast(source.constructions.removeFirst());
      }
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
