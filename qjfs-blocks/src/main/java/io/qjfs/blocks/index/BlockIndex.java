package io.qjfs.blocks.index;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.OverflowRecords;
import io.qjfs.blocks.table.RowTable;
import io.qjfs.blocks.table.SlotPolicy;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.table.StampBases;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.memory.RegionSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongArrayList;

/**
 * Maps block IDs to {@link BlockRecord}s, off the heap. Each block has one row: in its slot of the
 * {@link BlockTable} or, failing that, in a {@link SparseTable}. A block that does not fit {@link
 * RowFormat} has an overflow record too. Thread-safe.
 *
 * <p>The methods that take a {@link BlockRecord} also accept the {@link InternalIds} of a group,
 * and select that internal block in the record.
 *
 * <p>Whoever locks a block calls {@link #unlockBlock} in a {@code finally} clause.
 */
public final class BlockIndex implements AutoCloseable {
  /** A result of {@link #tryReplaceCode}. */
  static final int NOT_REPLACED = -1;

  private final BlockTable table;
  private final SlotPolicy slotPolicy;
  private final StampBases stampBases;
  private final SparseTable narrowTable;
  private final SparseTable wideTable;
  private final List<SparseTable> sparseTables;
  private final OverflowRecords records;
  private final ReplicaChecksums checksums = new ReplicaChecksums();
  private final NodeRegistry registry;
  private final AtomicLong lastBlockId = new AtomicLong();
  private volatile boolean isImported;
  private volatile boolean isRecounting;

  /** Those of the last epoch in which this server was the active. */
  private volatile GenerationStamps stamps = BlockRecord.INITIAL_STAMPS;

  /** The complete blocks whose repair an operator has forced since this server's last takeover. */
  private final Set<Long> forcedBlockIds = ConcurrentHashMap.newKeySet();

  /** {@code regions} holds the rows and the records. Everything derived is private memory. */
  public BlockIndex(NodeRegistry registry, RegionSource regions) {
    this.registry = registry;
    table = new BlockTable(regions);
    slotPolicy = new SlotPolicy(table);
    stampBases = new StampBases(regions, SparseTable.MIN_WIDE_ID);
    narrowTable = new SparseTable(regions, false, stampBases);
    wideTable = new SparseTable(regions, true, stampBases);
    sparseTables = List.of(narrowTable, wideTable);
    records = new OverflowRecords(regions);
  }

  public GenerationStamps getStamps() {
    return stamps;
  }

  /** Call it at a takeover. Forgets the forced repairs. */
  public void setStamps(GenerationStamps stamps) {
    forcedBlockIds.clear();
    this.stamps = stamps;
  }

  /** Accepts the block's newer replicas with any stamp. */
  public void forceRepair(long blockId) {
    forcedBlockIds.add(blockId);
  }

  public BlockTable getTable() {
    return table;
  }

  public List<SparseTable> getSparseTables() {
    return sparseTables;
  }

  SparseTable getSparseTable(long blockId) {
    return blockId < SparseTable.MIN_WIDE_ID ? narrowTable : wideTable;
  }

  boolean mayHaveSparseRows() {
    return narrowTable.mayHaveRows() || wideTable.mayHaveRows();
  }

  public OverflowRecords getRecords() {
    return records;
  }

  public ReplicaChecksums getChecksums() {
    return checksums;
  }

  /**
   * Returns the highest applied block ID. A block at or below it that a <em>later</em> lookup does
   * not find has been deleted permanently.
   */
  public long getLastBlockId() {
    return lastBlockId.get();
  }

  /** One thread at a time, after the block is stored. */
  public void raiseLastBlockId(long blockId) {
    lastBlockId.setRelease(Math.max(lastBlockId.getPlain(), blockId));
  }

  /** Returns false if neither the ID nor the slot of a new block is in use. */
  public boolean mayConflict(long blockId) {
    return blockId <= getLastBlockId() || table.getWordOrZero(BlockIds.getSlot(blockId)) != 0;
  }

  public long getBlockCount() {
    return table.getUsedSlotCount() + narrowTable.getRowCount() + wideTable.getRowCount();
  }

  /** Returns the size of the records that reports have enlarged. */
  public long getExcessBytes() {
    return records.getExcessBytes();
  }

  public long getUsedBytes() {
    return table.getUsedBytes()
        + narrowTable.getUsedBytes()
        + wideTable.getUsedBytes()
        + stampBases.getUsedBytes()
        + records.getUsedBytes()
        + ReplicaChecksums.getUsedBytes(registry.getNodes().size());
  }

  /** Copies a block's row and record without its lock. Returns false if the block is absent. */
  public boolean readRow(long blockId, Row row) {
    if (!findRow(blockId, row)) {
      return false;
    }
    return !RecordFormat.hasRecord(row.word) || readRowWithRecord(blockId, row);
  }

  private boolean findRow(long blockId, Row row) {
    return table.readRow(blockId, row) || getSparseTable(blockId).readRow(blockId, row);
  }

  private boolean readRowWithRecord(long blockId, Row row) {
    long version;
    do {
      version = records.getVersion(blockId);
      if (!findRow(blockId, row)) {
        return false;
      }
      records.copyRecord(row);
    } while (records.getVersion(blockId) != version);
    return true;
  }

  /**
   * Decodes a block without its lock, and returns false if it is absent. The state and the replicas
   * are consistent, but the length may mix two versions.
   */
  public boolean readBlock(long blockId, BlockRecord block) {
    if (!readRow(InternalIds.getRowId(blockId), block.row)) {
      return false;
    }
    decodeBlock(block.row, block);
    return trySelectBlock(blockId, block);
  }

  /** Returns false if {@code blockId} is an internal ID that the decoded block does not have. */
  private static boolean trySelectBlock(long blockId, BlockRecord block) {
    if (!InternalIds.isInternalId(blockId)) {
      return true;
    }
    int index = InternalIds.getInternalIndex(blockId);
    boolean hasIndex = block.layout != null && index < block.layout.getTotalUnits();
    if (hasIndex) {
      block.selectInternalBlock(index);
    }
    return hasIndex;
  }

  public void decodeBlock(Row row, BlockRecord block) {
    block.resetBlock(row.blockId);
    block.stamps = stamps;
    block.forcedBlockIds = forcedBlockIds;
    if (RecordFormat.hasRecord(row.word)) {
      RecordFormat.decodeRecord(row, registry, block);
    } else if (row.word != 0) {
      RowFormat.decodeRow(row, registry, block);
    }
  }

  private boolean lockRow(long blockId, Row row) {
    return table.lockExistingRow(blockId, row)
        || getSparseTable(blockId).lockExistingRow(blockId, row);
  }

  /** Locks and decodes a block. Returns false, holding no lock, if the block is absent. */
  public boolean lockBlock(long blockId, BlockRecord block) {
    if (!lockRow(InternalIds.getRowId(blockId), block.row)) {
      return false;
    }
    try {
      records.copyRecord(block.row);
      decodeBlock(block.row, block);
      boolean isFound = trySelectBlock(blockId, block);
      if (!isFound) {
        unlockBlock(block);
      }
      return isFound;
    } catch (RuntimeException | Error e) {
      unlockBlock(block);
      throw e;
    }
  }

  /** Returns whether a new block belongs in its slot, which is then below the limit. */
  public boolean admitToSlot(long blockId, long generationStamp) {
    // Leaves a duplicate of a sparse row to lockNewRow, which rejects it.
    return !(blockId <= getLastBlockId() && getSparseTable(blockId).readRow(blockId, new Row()))
        && slotPolicy.admitBlock(blockId, generationStamp);
  }

  /**
   * Locks the row of a block that is not in the index.
   *
   * @param isSlotAdmitted the result of {@link #admitToSlot}
   */
  public void lockNewRow(long blockId, boolean isSlotAdmitted, Row row) {
    if (blockId <= 0) {
      throw new IllegalArgumentException("blockId must be positive: blockId=" + blockId);
    }
    if (isSlotAdmitted && table.lockSlot(blockId, row) == 0) {
      return;
    }
    row.releaseLock();
    if (table.readRow(blockId, row) || !getSparseTable(blockId).lockNewRow(blockId, row)) {
      throw new IllegalStateException("Added block is already in the index: blockId=" + blockId);
    }
  }

  /** Releases the lock that was acquired with {@code block}, if it is still held. */
  public void unlockBlock(BlockRecord block) {
    block.row.releaseLock();
  }

  /** Copies one exact version of a block's row and record. Returns false if the block is absent. */
  public boolean snapshotRow(long blockId, Row row) {
    try {
      boolean isPresent = lockRow(blockId, row);
      if (isPresent) {
        records.copyRecord(row);
      }
      return isPresent;
    } finally {
      row.releaseLock();
    }
  }

  /** Stores a copied record in the block's free slot, whose page no other thread accesses. */
  public void storeCopiedRecord(Row row) {
    table.storeRow(
        row.blockId,
        table.getRowAddress(BlockIds.getSlot(row.blockId)),
        records.addRecord(row, row.word ^ RecordFormat.getHandle(row.word)),
        row.extension);
  }

  /** Decodes one exact version of a block. Returns false if the block is absent. */
  public boolean snapshotBlock(long blockId, BlockRecord block) {
    boolean isPresent = lockBlock(blockId, block);
    unlockBlock(block);
    return isPresent;
  }

  /**
   * Stores the code of a finalized replica without decoding its block, and returns the previous
   * code. Returns {@link #NOT_REPLACED} unless the stamp and the length match and the node has, or
   * can take, a position within the replication.
   */
  int tryReplaceCode(long blockId, long generationStamp, long length, int code, Row row) {
    if (!lockRow(InternalIds.getRowId(blockId), row)) {
      return NOT_REPLACED;
    }
    try {
      boolean hasRecord = RecordFormat.hasRecord(row.word);
      records.copyRecord(row);
      if (InternalIds.isInternalId(blockId)) {
        return row.isCompactGroup() && row.getBlockStamp() == generationStamp
            ? tryReplaceGroupCode(InternalIds.getInternalIndex(blockId), length, code, row)
            : NOT_REPLACED;
      }
      if ((hasRecord && !row.isPlain())
          || row.getBlockStamp() != generationStamp
          || row.getLength() != length) {
        return NOT_REPLACED;
      }
      int position = findOwnOrFreePosition(row, RowFormat.getNodeIndex(code));
      if (position >= row.getReplication()) {
        return NOT_REPLACED;
      }
      if (hasRecord) {
        records.setCode(row.word, position, code);
      } else {
        BlockTable.setWord(row.address, RowFormat.setCode(row.word, position, code));
      }
      return row.getCode(position);
    } finally {
      row.releaseLock();
    }
  }

  private int tryReplaceGroupCode(int index, long length, int code, Row row) {
    int mask = row.getIndexMask();
    int position = GroupIndexes.getPosition(mask, index);
    int oldCode = row.getCode(position);
    if (!GroupIndexes.contains(mask, index)
        || row.getLayout().getInternalBlockLength(row.getLength(), index) != length
        || (oldCode != 0 && RowFormat.getNodeIndex(oldCode) != RowFormat.getNodeIndex(code))) {
      return NOT_REPLACED;
    }
    records.setCode(row.word, position, code);
    return oldCode;
  }

  private static int findOwnOrFreePosition(Row row, int nodeIndex) {
    if (!RecordFormat.hasRecord(row.word)) {
      return RowFormat.findOwnOrFreePosition(row.word, nodeIndex);
    }
    for (int position = 0; ; position++) {
      int code = RecordFormat.getCode(row, position);
      if (code == 0 || RowFormat.getNodeIndex(code) == nodeIndex) {
        return position;
      }
    }
  }

  public void storeAndUnlock(BlockRecord block) {
    long selectedId = block.blockId;
    block.selectWholeBlock();
    storeWholeBlock(block);
    block.selectBlock(selectedId);
  }

  private void storeWholeBlock(BlockRecord block) {
    Row row = block.row;
    RowTable rowTable = getLockedTable(row);
    if (block.getReplicaCount() > RecordFormat.MAX_REPLICA_COUNT) {
      limitReplicaCount(block);
    }
    BlockRecord previous = block.getScratchRecord();
    decodeBlock(row, previous);
    checksums.replaceEntries(previous, block);

    long rowStamp = rowTable.chooseRowStamp(block.blockId, block.generationStamp);
    long lengthCode = RowFormat.getInlineLengthCode(block, rowStamp);
    long word;
    if (lengthCode != RowFormat.NO_LENGTH_CODE) {
      word = RowFormat.encodeRow(block, lengthCode);
    } else {
      word = RecordFormat.encodeRecord(block, rowStamp, row);
      word =
          records.addRecord(
              row, isExcess(previous, block, word) ? word | RecordFormat.EXCESS_FLAG : word);
      lengthCode =
          RecordFormat.hasLength(word) ? row.extension : RowFormat.encodeLength(block.length);
    }
    rowTable.writeRow(row, word, lengthCode & RowFormat.EXTENSION_MASK, rowStamp);
    records.freeRecord(row);
    row.releaseLock();
  }

  private RowTable getLockedTable(Row row) {
    if (!row.isLocked) {
      throw new IllegalStateException("The row is not locked: blockId=" + row.blockId);
    }
    return row.isSparse ? getSparseTable(row.blockId) : table;
  }

  /** Drops the oldest entries, outdated ones first, after thousands of changes of one pipeline. */
  private static void limitReplicaCount(BlockRecord block) {
    block.removeReplicas(replica -> replica.generationStamp < block.generationStamp);
    int excessCount = Math.max(0, block.getReplicaCount() - RecordFormat.MAX_REPLICA_COUNT);
    block.removeReplicas(Set.copyOf(block.getReplicas().subList(0, excessCount))::contains);
  }

  /** Returns whether excess or irregular replicas have enlarged the block's encoded record. */
  private boolean isExcess(BlockRecord previous, BlockRecord block, long word) {
    Row row = block.row;
    boolean hasExcess =
        block.getReplicaCount() > Math.max(block.replication, BlockRecord.INLINE_REPLICA_COUNT);
    boolean wasExcess =
        RecordFormat.hasRecord(row.word) && (row.word & RecordFormat.EXCESS_FLAG) != 0;
    // Lowering the replication leaves excess replicas in memory that was admitted for an edit.
    return block.isComplete()
        && (hasExcess || (RecordFormat.isDetailed(word) && !RecordFormat.isCompactGroup(word)))
        && (wasExcess || !previous.isComplete() || row.recordSize > records.getSizeBytes(row.word));
  }

  /** Returns whether storing a locked block would need more memory than it has. */
  public boolean needsLargerRecord(BlockRecord block) {
    Row row = block.row;
    if (RowFormat.getInlineLengthCode(block, row.generationStamp) != RowFormat.NO_LENGTH_CODE) {
      return false;
    }
    Row encodedRow = block.getScratchRecord().row;
    long _ =
        block.queryWholeBlock(
            () -> RecordFormat.encodeRecord(block, row.generationStamp, encodedRow));
    return encodedRow.recordSize > records.getSizeBytes(row.word);
  }

  /** Removes a locked block. {@code block} still lists the replicas afterwards. */
  public void freeAndUnlock(BlockRecord block) {
    int rangeIndex = ReplicaChecksums.getRangeIndex(block.blockId);
    for (int i = 0; i < block.getReplicaCount(); i++) {
      Replica replica = block.getReplica(i);
      replica.node.addReplicas(replica.reportParity, -1);
      checksums.addToChecksum(
          replica.node.getIndex(), rangeIndex, -ReplicaChecksums.hashEntry(block, replica));
    }
    Row row = block.row;
    getLockedTable(row).removeRow(row);
    records.freeRecord(row);
    row.releaseLock();
  }

  /** Prepares an empty index for the rows of another server, which stay in their tables. */
  public void beginImport() {
    isImported = true;
    table.beginCounting();
  }

  /** Returns whether the rows are retained ones that are not yet all counted and verified. */
  public boolean isRecounting() {
    return isRecounting;
  }

  public void setRecounting(boolean isRecounting) {
    this.isRecounting = isRecounting;
  }

  /** Ends the load, while no other thread changes the index. */
  public void finishLoad(long loadedLastBlockId) {
    if (!isImported) {
      table.finishLoad();
      for (SparseTable sparseTable : sparseTables) {
        sparseTable.streamSegments().forEach(segment -> moveBlocksToSlots(sparseTable, segment));
      }
    }
    sparseTables.forEach(SparseTable::finishLoad);
    if (!narrowTable.mayHaveRows()) {
      stampBases.clearBases();
    }
    slotPolicy.finishLoad();
    raiseLastBlockId(loadedLastBlockId);
  }

  /** Moves the blocks that were loaded before the table had grown to include their slots. */
  private void moveBlocksToSlots(SparseTable sparseTable, int segment) {
    LongArrayList blockIds = new LongArrayList();
    sparseTable.visitSegment(
        segment,
        (blockId, _) -> {
          if (slotPolicy.admitLoadedBlock(blockId)) {
            blockIds.addLong(blockId);
          }
        });
    var block = new BlockRecord();
    blockIds.forEachOrderedLong(blockId -> moveBlockToSlot(blockId, block));
  }

  private void moveBlockToSlot(long blockId, BlockRecord block) {
    try {
      lockBlock(blockId, block);
      freeAndUnlock(block);
      block.getReplicas().forEach(replica -> replica.node.addReplicas(replica.reportParity, 1));
      lockNewRow(blockId, true, block.row);
      storeAndUnlock(block);
    } finally {
      unlockBlock(block);
    }
  }

  /** Releases some of the memory of removed blocks, in bounded time. One thread only. */
  public void runShrinkStep() {
    narrowTable.runShrinkStep();
    wideTable.runShrinkStep();
  }

  @Override
  public void close() {
    table.close();
    narrowTable.close();
    wideTable.close();
    stampBases.close();
    records.close();
    checksums.close();
  }
}
