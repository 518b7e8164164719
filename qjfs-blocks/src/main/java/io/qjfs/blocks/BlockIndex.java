package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.store.BlockConstruction;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Maps block IDs to {@link BlockRecord}s. A block is stored in its table row if it fits {@link
 * RowFormat}, and otherwise in the side table. Thread-safe.
 *
 * <p>Whoever locks a block calls {@link #unlockBlock} in a {@code finally} clause.
 */
final class BlockIndex implements AutoCloseable {

  private static final long NOT_INLINE = -1;

  private final BlockTable table = new BlockTable();
  private final OverflowColumn highLaps = new OverflowColumn();
  private final OverflowColumn highLengths = new OverflowColumn();
  private final ReplicaChecksums checksums = new ReplicaChecksums();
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

  ReplicaChecksums getChecksums() {
    return checksums;
  }

  /**
   * Returns the highest applied block ID. A block at or below it that a <em>later</em> lookup does
   * not find has been deleted permanently.
   */
  long getLastBlockId() {
    return lastBlockId.get();
  }

  /** One thread at a time, after the block is stored. */
  void raiseLastBlockId(long blockId) {
    lastBlockId.setRelease(Math.max(lastBlockId.getPlain(), blockId));
  }

  int getSideRecordCount() {
    return sideTable.getRecordCount();
  }

  /** Returns an upper bound: untouched pages of the overflow columns use no memory. */
  long getUsedBytes() {
    int overflowBytes = highLaps.getBytesPerSlot() + highLengths.getBytesPerSlot();
    return table.getUsedBytes()
        + ReplicaChecksums.getUsedBytes(registry.getNodes().size())
        + overflowBytes * table.getSlotLimit();
  }

  /**
   * Like {@link BlockTable#prefetchRows}, including the overflow columns. {@code rowAddresses} has
   * more than {@code count} elements.
   */
  void prefetchBlocks(long[] blockIds, int count, long[] rowAddresses) {
    long sum = table.prefetchRows(blockIds, count, rowAddresses);
    sum += highLaps.prefetchValues(blockIds, count, table.getSlotLimit());
    sum += highLengths.prefetchValues(blockIds, count, table.getSlotLimit());
    // Storing the sum keeps the loads from being optimized away.
    rowAddresses[count] = sum;
  }

  /** Returns the first index in a range whose lap or length differs from the overflow columns. */
  int matchHighBits(long[] blockIds, long[] lengths, int startIndex, int endIndex) {
    boolean hasOverflow = highLaps.getBytesPerSlot() + highLengths.getBytesPerSlot() > 0;
    for (int i = startIndex; i < endIndex; i++) {
      long lapDifference = BlockIds.getLap(blockIds[i]) >>> RowFormat.LAP_BITS;
      long lengthDifference = lengths[i] >>> RowFormat.LENGTH_BITS;
      if (hasOverflow) {
        long slot = Math.min(BlockIds.getSlot(blockIds[i]), table.getSlotLimit());
        lapDifference ^= highLaps.getValue(slot);
        lengthDifference ^= highLengths.getValue(slot);
      }
      if ((lapDifference | lengthDifference) != 0) {
        return i;
      }
    }
    return endIndex;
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
    long rowAddress = table.getRowAddress(slot);
    while (true) {
      long word = BlockTable.getWord(rowAddress);
      if (word == 0) {
        return false;
      }
      if (word != RowFormat.SIDE_TABLE_WORD) {
        decodeRow(slot, rowAddress, word, block);
        return true;
      }
      if (sideTable.readRecord(slot, block)) {
        return true;
      }
    }
  }

  private void decodeRow(long slot, long rowAddress, long word, BlockRecord block) {
    block.resetBlock(BlockIds.composeId(getLap(slot, word), slot));
    block.length = getLength(slot, rowAddress, word);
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

  long getLap(long slot, long word) {
    return (highLaps.getValue(slot) << RowFormat.LAP_BITS) | RowFormat.getLowLap(word);
  }

  long getLength(long slot, long rowAddress, long word) {
    return (highLengths.getValue(slot) << RowFormat.LENGTH_BITS)
        | RowFormat.getLowLength(word, BlockTable.getExtension(rowAddress));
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
    unlockBlock(block);
    return false;
  }

  /** Locks a slot, whether in use or not, and returns the result of {@link #readSlot}. */
  boolean lockSlot(long slot, BlockRecord block) {
    long rowAddress = table.getRowAddress(slot);
    BlockTable.lockRow(rowAddress);
    block.lockedRowAddress = rowAddress;
    try {
      return readSlot(slot, block);
    } catch (RuntimeException | Error e) {
      unlockBlock(block);
      throw e;
    }
  }

  /** Releases the lock that was acquired with {@code block}, if it is still held. */
  void unlockBlock(BlockRecord block) {
    if (block.lockedRowAddress != 0) {
      BlockTable.unlockRow(block.lockedRowAddress);
      block.lockedRowAddress = 0;
    }
  }

  /** Decodes one exact version of a block. Returns false if the block is absent. */
  boolean snapshotBlock(long blockId, BlockRecord block) {
    boolean isPresent = lockBlock(blockId, block);
    unlockBlock(block);
    return isPresent;
  }

  void storeAndUnlock(BlockRecord block) {
    long slot = BlockIds.getSlot(block.blockId);
    updateChecksums(slot, block);
    long length = getInlineLength(block);
    if (length == NOT_INLINE) {
      sideTable.putRecord(slot, block);
      replaceWordAndUnlock(block, RowFormat.SIDE_TABLE_WORD);
      return;
    }
    long word = storeFields(block.blockId, block.lockedRowAddress, block.replication, length);
    if (!block.isComplete()) {
      word |= RowFormat.CONSTRUCTION_FLAG;
    }
    for (int position = 0; position < block.getReplicaCount(); position++) {
      Replica replica = block.getReplica(position);
      boolean isFinalized = replica.state == ReplicaState.FINALIZED;
      int code = RowFormat.encodeReplica(replica.node.getIndex(), replica.mark, isFinalized);
      word = RowFormat.setCode(word, position, code);
    }
    replaceWordAndUnlock(block, word);
  }

  private void updateChecksums(long slot, BlockRecord block) {
    BlockRecord previous = block.getScratchRecord();
    if (!readSlot(slot, previous)) {
      previous.resetBlock(block.blockId);
    }
    checksums.replaceEntries(previous, block);
  }

  /** Stores the parts of a row that are outside its word, and returns the word without replicas. */
  long storeFields(long blockId, long rowAddress, int replication, long length) {
    long slot = BlockIds.getSlot(blockId);
    long lap = BlockIds.getLap(blockId);
    highLaps.setValue(slot, lap >>> RowFormat.LAP_BITS);
    highLengths.setValue(slot, length >>> RowFormat.LENGTH_BITS);
    BlockTable.setExtension(rowAddress, length & BlockTable.EXTENSION_MASK);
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

  static boolean isInlineReplication(int replication) {
    return replication >= 1 && replication <= BlockRecord.INLINE_REPLICA_COUNT;
  }

  /** Frees the slot of a locked block. {@code block} still lists the replicas afterwards. */
  void freeAndUnlock(BlockRecord block) {
    int rangeIndex = ReplicaChecksums.getRangeIndex(block.blockId);
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      replica.node.addReplicas(replica.mark, -1);
      checksums.addToChecksum(
          replica.node.getIndex(), rangeIndex, -ReplicaChecksums.hashEntry(block, replica));
    }
    table.addUsedSlots(BlockIds.getSlot(block.blockId), -1);
    replaceWordAndUnlock(block, 0);
  }

  private void replaceWordAndUnlock(BlockRecord block, long word) {
    long previousWord = BlockTable.getWord(block.lockedRowAddress);
    BlockTable.setWord(block.lockedRowAddress, word);
    if (previousWord == RowFormat.SIDE_TABLE_WORD && word != previousWord) {
      sideTable.removeRecord(BlockIds.getSlot(block.blockId));
    }
    unlockBlock(block);
  }

  @Override
  public void close() {
    table.close();
    highLaps.close();
    highLengths.close();
    checksums.close();
  }
}
