package io.qjfs.store.inode;

import io.qjfs.store.encoding.LongQueue;
import org.jspecify.annotations.Nullable;

/** Holds block changes from the time they are applied until they are committed. Not thread-safe. */
public final class BlockEventQueue {
  static final int ADDED = 0;
  public static final int CHANGED = 1;
  public static final int REMOVED = 2;

  /** One word that stands for the events of {@code CompactedEdits} before a position. */
  private static final int FOLDED = 3;

  // An event is a word of flags, the block ID, the generation stamp and the length. That of an
  // incomplete block continues with the recovery ID, the excess bytes and the target keys.
  private static final int TYPE_MASK = 3;
  private static final int POSITION_SHIFT = 2;
  private static final int STATE_SHIFT = 2;
  private static final int STATE_MASK = 0xf;
  private static final int REPLICATION_SHIFT = 16;
  private static final int TARGET_COUNT_SHIFT = 32;

  private final BlockListener listener;
  private final LongQueue events = new LongQueue();

  public BlockEventQueue(BlockListener listener) {
    this.listener = listener;
  }

  public long getTailPosition() {
    return events.getTailPosition();
  }

  public long getSizeBytes() {
    return (events.getTailPosition() - events.getHeadPosition()) * Long.BYTES;
  }

  public void addLastBlockEvent(int type, OpenFile file) {
    addEvent(
        type,
        file.blockId,
        file.generationStamp,
        file.blockLength,
        file.header.replication(),
        file.construction);
  }

  /** Adds an event for every block of {@code file} from {@code firstIndex} on. */
  public void addFileEvents(int type, Inode file, int firstIndex, int replication) {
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

  /** Adds a reference to the next folded events, which end at {@code endPosition}. */
  public void addFoldedEvents(long endPosition) {
    events.addLast((endPosition << POSITION_SHIFT) | FOLDED);
  }

  /** Moves all events to an empty queue, which another thread may then deliver. */
  public void moveEventsTo(BlockEventQueue target) {
    events.moveAllTo(target.events);
  }

  public BlockEventQueue newQueueWithSameListener() {
    return new BlockEventQueue(listener);
  }

  /** Delivers all events, and those of {@code foldedEvents} that they refer to. */
  public void deliverEventsWith(BlockEventQueue foldedEvents) {
    while (!events.isEmpty()) {
      if ((events.getElement(events.getHeadPosition()) & TYPE_MASK) == FOLDED) {
        long endPosition = events.removeFirst() >>> POSITION_SHIFT;
        while (foldedEvents.events.getHeadPosition() < endPosition) {
          foldedEvents.deliverFirstEvent(listener);
        }
      } else {
        deliverFirstEvent(listener);
      }
    }
    events.discardBefore(events.getTailPosition());
  }

  public void deliverEventsBefore(long endPosition) {
    while (events.getHeadPosition() < endPosition) {
      deliverFirstEvent(listener);
    }
    events.discardBefore(endPosition);
  }

  public void discardEvents() {
    events.discardFrom(events.getHeadPosition());
  }

  public void addEvent(
      int type,
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    long flags = type | ((long) replication << REPLICATION_SHIFT);
    if (construction != null) {
      flags |= (long) construction.getStateCode() << STATE_SHIFT;
      flags |= (long) construction.targetKeys().length << TARGET_COUNT_SHIFT;
    }
    events.addLast(flags);
    events.addLast(blockId);
    events.addLast(generationStamp);
    events.addLast(length);
    if (construction != null) {
      events.addLast(construction.recoveryId());
      events.addLast(construction.excessBytes());
      for (long targetKey : construction.targetKeys()) {
        events.addLast(targetKey);
      }
    }
  }

  private void deliverFirstEvent(BlockListener target) {
    long flags = events.removeFirst();
    long blockId = events.removeFirst();
    long generationStamp = events.removeFirst();
    long length = events.removeFirst();
    int replication = (int) flags >>> REPLICATION_SHIFT;
    BlockConstruction construction = removeConstruction(flags);
    switch ((int) flags & TYPE_MASK) {
      case ADDED ->
          target.onBlockAdded(blockId, generationStamp, length, replication, construction);
      case CHANGED ->
          target.onBlockChanged(blockId, generationStamp, length, replication, construction);
      default -> target.onBlockRemoved(blockId, generationStamp);
    }
  }

  private @Nullable BlockConstruction removeConstruction(long flags) {
    int stateCode = ((int) flags >>> STATE_SHIFT) & STATE_MASK;
    if (stateCode == 0) {
      return null;
    }
    long recoveryId = events.removeFirst();
    long excessBytes = events.removeFirst();
    long[] targetKeys = new long[(int) (flags >>> TARGET_COUNT_SHIFT)];
    for (int i = 0; i < targetKeys.length; i++) {
      targetKeys[i] = events.removeFirst();
    }
    return BlockConstruction.fromStateCode(stateCode, recoveryId, excessBytes, targetKeys);
  }
}
