package io.qjfs.blocks.event;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.BlockPrefetcher;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.index.InlineRows;
import io.qjfs.blocks.memory.LongRing;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the index off the sequencer: the listener only queues the frequent block changes. A timer
 * applies them, and so does the {@link CurrentIndex}. Removals, which no reader waits for, have
 * their own queue. Thread-safe, with one caller of the listener at a time.
 *
 * <pre>
 * change:  | block ID | length | flags | stamp | up to three target keys |
 * removal: | block ID | tail of the change queue when it was queued |
 * </pre>
 */
public final class IndexUpdateQueue implements BlockListener, AutoCloseable {
  private static final int CHANGE_CAPACITY_WORDS = 1 << 19;

  /** Two million removals, so that a standby that catches up need not wait for them. */
  private static final int REMOVAL_CAPACITY_WORDS = 1 << 22;

  private static final int CHANGE_HEADER_WORDS = 4;
  private static final int REMOVAL_WORDS = 2;

  // A change without ADDED_FLAG leaves the block complete.
  private static final int TARGET_COUNT_MASK = 3;
  private static final int ADDED_FLAG = 4;
  private static final int REPLICATION_SHIFT = 3;

  private static final long[] NO_KEYS = {};
  private static final ThreadLocal<BlockPrefetcher> LOAD_PREFETCHERS =
      ThreadLocal.withInitial(BlockPrefetcher::new);

  private final BlockIndex index;
  private final IndexLifecycle lifecycle;
  private final BlockEventApplier applier;
  private final RingReader changes = new RingReader(CHANGE_CAPACITY_WORDS);
  private final RingReader removals = new RingReader(REMOVAL_CAPACITY_WORDS);
  private final LongRing changeRing = changes.ring;
  private final LongRing removalRing = removals.ring;

  // Running totals, each with one writer at a time.
  private final AtomicLong queuedCostBytes = new AtomicLong();
  private final AtomicLong appliedCostBytes = new AtomicLong();

  /** Reused arguments, by target count. Guarded by {@code changes}. */
  private final BlockConstruction[] constructions = new BlockConstruction[TARGET_COUNT_MASK + 1];

  /** The sum of {@link #hashBlockId} over the namespace's blocks, not over the index. */
  private final LongAdder idDigest = new LongAdder();

  private final List<Pin> pins = new CopyOnWriteArrayList<>();
  private long lastAddedBlockId;

  /** Keeps the versions of blocks that a {@link Pin} refers to. */
  public interface BlockPreserver {
    /** Precedes each change of a block after the pin. {@code block} is a buffer. Any thread. */
    void preserveBlock(long blockId, BlockRecord block);

    /** Precedes the addition of a block after the pin. */
    void recordAddition(long blockId);

    long getUndoBytes();
  }

  /** A position in the sequence of changes, with the state of the namespace there. */
  public record Pin(
      BlockPreserver preserver,
      long changePosition,
      long removalPosition,
      long lastBlockId,
      long idDigest) {}

  /** The lock and the buffers of one queue's reader. Lock {@code changes} first. */
  private static final class RingReader {
    final LongRing ring;
    final BlockRecord block = new BlockRecord();
    final long[] blockIds = new long[ReplicaBatch.CAPACITY];
    final BlockPrefetcher prefetcher = new BlockPrefetcher();

    RingReader(int capacityWords) {
      ring = new LongRing(capacityWords);
    }
  }

  public IndexUpdateQueue(BlockIndex index, IndexLifecycle lifecycle, BlockEventApplier applier) {
    this.index = index;
    this.lifecycle = lifecycle;
    this.applier = applier;
  }

  public void pretouchQueues() {
    changeRing.pretouchPages();
    removalRing.pretouchPages();
  }

  /**
   * Lets {@code preserver} preserve each block before any later change. The listener's thread only.
   */
  public Pin addPin(BlockPreserver preserver) {
    var pin =
        new Pin(
            preserver,
            changeRing.getTail(),
            removalRing.getTail(),
            Math.max(lastAddedBlockId, index.getLastBlockId()),
            idDigest.sum());
    pins.add(pin);
    return pin;
  }

  public void removePin(BlockPreserver preserver) {
    pins.removeIf(pin -> pin.preserver().equals(preserver));
  }

  private void preserveBlock(long blockId, RingReader reader, long position) {
    if (pins.isEmpty()) {
      return;
    }
    for (Pin pin : pins) {
      if (position >= (reader.equals(changes) ? pin.changePosition() : pin.removalPosition())) {
        pin.preserver().preserveBlock(blockId, reader.block);
      }
    }
  }

  /** Returns a block's term in the digest of the set of block IDs. */
  public static long hashBlockId(long blockId) {
    return BlockIds.mixBits(blockId);
  }

  /** Adds the terms of imported blocks. */
  public void addToIdDigest(long sum) {
    idDigest.add(sum);
  }

  @Override
  public int getIndexBytesPerBlock(int replication) {
    return BlockTable.MIN_ROW_BYTES
        + (replication > BlockRecord.INLINE_REPLICA_COUNT
            ? RecordFormat.getHealthySizeBytes(replication, 0)
            : 0);
  }

  @Override
  public void onBlocksLoaded(
      long[] blockIds, long[] generationStamps, long[] lengths, int[] replications, int count) {

    long digestSum = 0;
    for (int i = 0; i < count; i++) {
      digestSum += hashBlockId(blockIds[i]);
    }
    idDigest.add(digestSum);
    LOAD_PREFETCHERS.get().prefetchNewRows(index, blockIds, generationStamps, count);
    applier.loadBlocks(blockIds, generationStamps, lengths, replications, count);
  }

  @Override
  public void onBlockAdded(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {

    idDigest.add(hashBlockId(blockId));
    if (!lifecycle.isLoaded()) {
      applier.loadBlock(blockId, generationStamp, length, replication, construction);
      return;
    }
    lastAddedBlockId = Math.max(lastAddedBlockId, blockId);
    if (construction != null
        && InlineRows.isInlineBlock(generationStamp, replication, construction)) {
      queueChange(
          blockId, generationStamp, length, replication, ADDED_FLAG, construction.targetKeys());
    } else {
      synchronized (changes) {
        applyChanges();
        addBlock(blockId, generationStamp, length, replication, construction, changeRing.getHead());
      }
    }
  }

  @Override
  public void onBlockChanged(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    if (construction == null) {
      queueChange(blockId, generationStamp, length, replication, 0, NO_KEYS);
    } else {
      // A recovery must reach the scheduler of the epoch that journaled it, and no later one.
      synchronized (changes) {
        applyChanges();
        preserveBlock(blockId, changes, changeRing.getTail());
        applier.changeBlock(
            blockId, generationStamp, length, replication, construction, changes.block);
      }
    }
  }

  private void queueChange(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      int flags,
      long[] targetKeys) {
    long position = changeRing.getTail();
    long endPosition = position + CHANGE_HEADER_WORDS + targetKeys.length;
    while (!changeRing.canWriteUntil(endPosition)) {
      applyChangeBatch(position);
    }
    changeRing.setElement(position, blockId);
    changeRing.setElement(position + 1, length);
    changeRing.setElement(
        position + 2, ((long) replication << REPLICATION_SHIFT) | flags | targetKeys.length);
    changeRing.setElement(position + 3, generationStamp);
    for (int i = 0; i < targetKeys.length; i++) {
      changeRing.setElement(position + CHANGE_HEADER_WORDS + i, targetKeys[i]);
    }
    queuedCostBytes.setRelease(queuedCostBytes.getPlain() + getCostBytes(position));
    changeRing.setTail(endPosition);
  }

  /** Returns an upper bound on the memory that a queued change needs. */
  private long getCostBytes(long position) {
    int replication = (int) (changeRing.getElement(position + 2) >>> REPLICATION_SHIFT);
    return (long) BlockTable.MIN_ROW_BYTES
        + RecordFormat.getHealthySizeBytes(replication, 2 * Long.BYTES);
  }

  /**
   * Returns an upper bound on the memory that the queued changes and the undo logs add to the
   * index.
   */
  public long getPendingBytes() {
    long appliedBytes = appliedCostBytes.get();
    long undoBytes =
        pins.isEmpty() ? 0 : pins.stream().mapToLong(pin -> pin.preserver().getUndoBytes()).sum();
    return queuedCostBytes.get() - appliedBytes + undoBytes;
  }

  @Override
  public void onBlockRemoved(long blockId, long generationStamp) {
    idDigest.add(-hashBlockId(blockId));
    long position = removalRing.getTail();
    while (!removalRing.canWriteUntil(position + REMOVAL_WORDS)) {
      if (!applyRemovalBatch(changeRing.getHead())) {
        applyChanges();
      }
    }
    removalRing.setElement(position, blockId);
    removalRing.setElement(position + 1, changeRing.getTail());
    removalRing.setTail(position + REMOVAL_WORDS);
  }

  /** Applies every change that is queued now, except removals. The caller holds no row lock. */
  void applyChanges() {
    long endPosition = changeRing.getTail();
    while (changeRing.getHead() < endPosition) {
      applyChangeBatch(endPosition);
    }
  }

  private void applyChangeBatch(long endPosition) {
    synchronized (changes) {
      long position = changeRing.getHead();
      int count = 0;
      for (long next = position;
          next < endPosition && count < ReplicaBatch.CAPACITY;
          next = skipChange(next)) {
        changes.blockIds[count++] = changeRing.getElement(next);
      }
      changes.prefetcher.prefetchBlocks(index, changes.blockIds, count);
      long costBytes = 0;
      try {
        for (int i = 0; i < count; i++) {
          applyChange(position);
          costBytes += getCostBytes(position);
          position = skipChange(position);
        }
      } finally {
        // A change that fails stays queued, so that the timer thread reports the violation too.
        changeRing.setHead(position);
        appliedCostBytes.setRelease(appliedCostBytes.getPlain() + costBytes);
      }
    }
  }

  private long skipChange(long position) {
    return position
        + CHANGE_HEADER_WORDS
        + (changeRing.getElement(position + 2) & TARGET_COUNT_MASK);
  }

  private void applyChange(long position) {
    long blockId = changeRing.getElement(position);
    long length = changeRing.getElement(position + 1);
    long flags = changeRing.getElement(position + 2);
    long generationStamp = changeRing.getElement(position + 3);
    int replication = (int) (flags >>> REPLICATION_SHIFT);
    if ((flags & ADDED_FLAG) == 0) {
      preserveBlock(blockId, changes, position);
      applier.changeBlock(blockId, generationStamp, length, replication, null, changes.block);
      return;
    }
    BlockConstruction construction = getConstruction((int) flags & TARGET_COUNT_MASK);
    long[] targetKeys = construction.targetKeys();
    for (int i = 0; i < targetKeys.length; i++) {
      targetKeys[i] = changeRing.getElement(position + CHANGE_HEADER_WORDS + i);
    }
    addBlock(blockId, generationStamp, length, replication, construction, position);
  }

  private BlockConstruction getConstruction(int targetCount) {
    if (constructions[targetCount] == null) {
      constructions[targetCount] = BlockConstruction.ofTargets(new long[targetCount]);
    }
    return constructions[targetCount];
  }

  private void addBlock(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction,
      long changePosition) {
    // The active may have reused a slot whose removal is still queued here.
    boolean hasRemovals = true;
    while (hasRemovals && index.mayConflict(blockId)) {
      hasRemovals = applyRemovalBatch(changePosition);
    }
    for (Pin pin : pins) {
      if (blockId > pin.lastBlockId()) {
        pin.preserver().recordAddition(blockId);
      }
    }
    applier.addBlock(blockId, generationStamp, length, replication, construction);
  }

  /** Applies every change and removal that is queued now. */
  public void applyChangesAndRemovals() {
    long endPosition = removalRing.getTail();
    applyChanges();
    while (removalRing.getHead() < endPosition) {
      applyRemovalBatch(changeRing.getHead());
    }
  }

  /** Applies some removals that precede {@code changePosition}. Returns whether there were any. */
  private boolean applyRemovalBatch(long changePosition) {
    synchronized (removals) {
      long position = removalRing.getHead();
      long endPosition = removalRing.getTail();
      int count = 0;
      for (long next = position;
          next < endPosition
              && count < ReplicaBatch.CAPACITY
              && removalRing.getElement(next + 1) <= changePosition;
          next += REMOVAL_WORDS) {
        removals.blockIds[count++] = removalRing.getElement(next);
      }
      removals.prefetcher.prefetchBlocks(index, removals.blockIds, count);
      for (int i = 0; i < count; i++) {
        preserveBlock(removals.blockIds[i], removals, position);
        applier.removeBlock(removals.blockIds[i], removals.block);
        position += REMOVAL_WORDS;
        removalRing.setHead(position);
      }
      return count > 0;
    }
  }

  @Override
  public void close() {
    changeRing.close();
    removalRing.close();
  }
}
