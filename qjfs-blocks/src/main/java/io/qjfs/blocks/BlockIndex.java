package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.store.BlockConstruction;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Maps block IDs to {@link BlockRecord}s. A block is stored in its table row if it fits {@link
 * RowFormat}, and otherwise in the side table. Thread-safe.
 */
final class BlockIndex implements AutoCloseable {
  /** Result of {@link #tryMarkFinalized}: the case needs a {@link BlockRecord}. */
  static final int NOT_APPLIED = -1;

  private static final long NOT_INLINE = -1;

  private final BlockTable table = new BlockTable();
  private final OverflowColumn highLaps = new OverflowColumn();
  private final OverflowColumn highLengths = new OverflowColumn();
  private final NodeRegistry registry;
  private final SideTable sideTable;
  private final AtomicLong lastBlockId = new AtomicLong();

  BlockIndex(NodeRegistry registry) {
    this.registry = registry;
    sideTable = new SideTable(registry);
  }

  BlockTable getTable() {
    return table;
  }

  /**
   * Returns the highest committed block ID. A block at or below it that a <em>later</em> lookup
   * does not find has been deleted permanently.
   */
  long getLastBlockId() {
    return lastBlockId.get();
  }

  /** Sequencer only, after the block is stored. */
  void raiseLastBlockId(long blockId) {
    lastBlockId.setRelease(Math.max(lastBlockId.getPlain(), blockId));
  }

  int getSideRecordCount() {
    return sideTable.getRecordCount();
  }

  /** Returns an upper bound: untouched pages of the overflow columns use no memory. */
  long getUsedBytes() {
    int overflowBytes = highLaps.getBytesPerSlot() + highLengths.getBytesPerSlot();
    return table.getUsedBytes() + overflowBytes * table.getSlotLimit();
  }

  /** Loads the block's cache lines and returns an unspecified value. */
  long prefetchBlock(long blockId) {
    long slot = BlockIds.getSlot(blockId);
    if (slot >= table.getSlotLimit()) {
      return 0;
    }
    return table.getWord(BlockTable.getWordOffset(slot))
        + highLaps.getValue(slot)
        + highLengths.getValue(slot);
  }

  /** Like {@link BlockTable#prefetchRows}, including the overflow columns. */
  void prefetchBlocks(long[] blockIds, int firstIndex, int count, long[] addresses) {
    long sum = table.prefetchRows(blockIds, firstIndex, count, addresses);
    if (highLaps.getBytesPerSlot() + highLengths.getBytesPerSlot() > 0) {
      for (int i = 0; i < count; i++) {
        sum += prefetchBlock(blockIds[firstIndex + i]);
      }
    }
    // Storing the sum keeps the loads from being optimized away.
    addresses[0] = sum;
  }

  /** Like {@link #readSlot}, but returns false unless the slot holds {@code blockId}. */
  boolean readBlock(long blockId, BlockRecord block) {
    long slot = BlockIds.getSlot(blockId);
    return slot < table.getSlotLimit() && readSlot(slot, block) && block.blockId == blockId;
  }

  /**
   * Decodes a slot and returns whether it is in use. Without the row's lock the state and replicas
   * are consistent, but the length and lap may mix two versions.
   */
  boolean readSlot(long slot, BlockRecord block) {
    long wordOffset = BlockTable.getWordOffset(slot);
    while (true) {
      long word = table.getWord(wordOffset);
      if (word == 0) {
        return false;
      }
      if (word != RowFormat.SIDE_TABLE_WORD) {
        decodeRow(slot, wordOffset, word, block);
        return true;
      }
      if (sideTable.readRecord(slot, block)) {
        return true;
      }
    }
  }

  private void decodeRow(long slot, long wordOffset, long word, BlockRecord block) {
    block.resetBlock(BlockIds.composeId(getLap(slot, word), slot));
    block.length = getLength(slot, wordOffset, word);
    block.replication = RowFormat.getReplication(word);
    if ((word & RowFormat.CONSTRUCTION_FLAG) != 0) {
      block.constructionState = BlockConstruction.State.UNDER_CONSTRUCTION;
    }
    for (int position = 0; position < BlockRecord.INLINE_REPLICA_COUNT; position++) {
      int code = RowFormat.getCode(word, position);
      if (code != 0) {
        boolean isFinalized = (code & RowFormat.FINALIZED_FLAG) != 0;
        block
            .appendReplica(registry.getNode(RowFormat.getNodeIndex(code)), RowFormat.getMark(code))
            .setContent(
                isFinalized ? ReplicaState.FINALIZED : ReplicaState.EXPECTED,
                INITIAL_GENERATION_STAMP,
                block.length);
      }
    }
  }

  private long getLap(long slot, long word) {
    return (highLaps.getValue(slot) << RowFormat.LAP_BITS) | RowFormat.getLowLap(word);
  }

  private long getLength(long slot, long wordOffset, long word) {
    return (highLengths.getValue(slot) << RowFormat.LENGTH_BITS)
        | RowFormat.getLowLength(word, table.getExtension(wordOffset));
  }

  /** Locks and decodes a block. Returns false, holding no lock, if the block is absent. */
  boolean lockBlock(long blockId, BlockRecord block) {
    long slot = BlockIds.getSlot(blockId);
    if (slot >= table.getSlotLimit()) {
      return false;
    }
    if (lockSlot(slot, block) && block.blockId == blockId) {
      return true;
    }
    unlockSlot(slot);
    return false;
  }

  /** Locks a slot, whether in use or not, and returns the result of {@link #readSlot}. */
  boolean lockSlot(long slot, BlockRecord block) {
    table.lockRow(BlockTable.getWordOffset(slot));
    return readSlot(slot, block);
  }

  void unlockSlot(long slot) {
    table.unlockRow(BlockTable.getWordOffset(slot));
  }

  /** Decodes one exact version of a block. Returns false if the block is absent. */
  boolean snapshotBlock(long blockId, BlockRecord block) {
    boolean isPresent = lockBlock(blockId, block);
    if (isPresent) {
      unlockSlot(BlockIds.getSlot(blockId));
    }
    return isPresent;
  }

  void storeAndUnlock(BlockRecord block) {
    long slot = BlockIds.getSlot(block.blockId);
    long length = getInlineLength(block);
    if (length == NOT_INLINE) {
      sideTable.putRecord(slot, block);
      replaceWordAndUnlock(slot, RowFormat.SIDE_TABLE_WORD);
      return;
    }
    long word = storeFields(block.blockId, block.replication, length);
    if (!block.isComplete()) {
      word |= RowFormat.CONSTRUCTION_FLAG;
    }
    for (int position = 0; position < block.getReplicaCount(); position++) {
      Replica replica = block.getReplica(position);
      boolean isFinalized = replica.state == ReplicaState.FINALIZED;
      int code = RowFormat.encodeReplica(replica.node.getIndex(), replica.mark, isFinalized);
      word = RowFormat.setCode(word, position, code);
    }
    replaceWordAndUnlock(slot, word);
  }

  /** Stores the parts of a row that are outside its word, and returns the word without replicas. */
  private long storeFields(long blockId, int replication, long length) {
    long slot = BlockIds.getSlot(blockId);
    long lap = BlockIds.getLap(blockId);
    highLaps.setValue(slot, lap >>> RowFormat.LAP_BITS);
    highLengths.setValue(slot, length >>> RowFormat.LENGTH_BITS);
    table.setExtension(BlockTable.getWordOffset(slot), length & BlockTable.EXTENSION_MASK);
    return RowFormat.encodeBlock(replication, lap, length);
  }

  /** Returns the length to store in the block's row, or NOT_INLINE if the block does not fit. */
  private static long getInlineLength(BlockRecord block) {
    if (block.generationStamp != INITIAL_GENERATION_STAMP
        || !isInlineReplication(block.replication)
        || block.getReplicaCount() > BlockRecord.INLINE_REPLICA_COUNT
        || block.recoveryId != 0) {
      return NOT_INLINE;
    }
    long length = block.length;
    boolean isLengthFixed = block.isComplete();
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      if (replica.generationStamp != INITIAL_GENERATION_STAMP) {
        return NOT_INLINE;
      }
      if (replica.state == ReplicaState.FINALIZED && (!isLengthFixed || replica.length == length)) {
        length = replica.length;
        isLengthFixed = true;
      } else if (replica.state != ReplicaState.EXPECTED) {
        return NOT_INLINE;
      }
    }
    return length;
  }

  private static boolean isInlineReplication(int replication) {
    return replication >= 1 && replication <= BlockRecord.INLINE_REPLICA_COUNT;
  }

  /** Frees the slot of a locked block whose replicas have been removed. */
  void freeAndUnlock(BlockRecord block) {
    long slot = BlockIds.getSlot(block.blockId);
    table.addUsedSlots(slot, -1);
    replaceWordAndUnlock(slot, 0);
  }

  private void replaceWordAndUnlock(long slot, long word) {
    long wordOffset = BlockTable.getWordOffset(slot);
    long previousWord = table.getWord(wordOffset);
    table.setWord(wordOffset, word);
    if (previousWord == RowFormat.SIDE_TABLE_WORD && word != previousWord) {
      sideTable.removeRecord(slot);
    }
    table.unlockRow(wordOffset);
  }

  /**
   * Fast path of reports: stores {@code code} for a finalized replica with the initial generation
   * stamp, if the block's row has this length and a position for the node.
   *
   * @return the node's previous replica code, 0 if it had none, or {@link #NOT_APPLIED}
   */
  int tryMarkFinalized(long blockId, long length, int code) {
    long slot = BlockIds.getSlot(blockId);
    if (slot >= table.getSlotLimit()) {
      return NOT_APPLIED;
    }
    long wordOffset = BlockTable.getWordOffset(slot);
    int previousCode = NOT_APPLIED;
    table.lockRow(wordOffset);
    long word = table.getWord(wordOffset);
    // Unused positions are last, so the node's own position takes precedence.
    int position =
        Math.min(
            RowFormat.findPosition(word, RowFormat.getNodeIndex(code)),
            RowFormat.findPosition(word, 0));
    if (position < RowFormat.getReplication(word)
        && getLap(slot, word) == BlockIds.getLap(blockId)
        && getLength(slot, wordOffset, word) == length) {
      previousCode = RowFormat.getCode(word, position);
      table.setWord(wordOffset, RowFormat.setCode(word, position, code));
    }
    table.unlockRow(wordOffset);
    return previousCode;
  }

  @Override
  public void close() {
    table.close();
    highLaps.close();
    highLengths.close();
  }
}
