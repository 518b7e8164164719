package io.qjfs.blocks.index;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.store.inode.BlockConstruction;
import org.jspecify.annotations.Nullable;

/**
 * The most frequent edits of blocks, directly on row words. Each is equivalent to an update through
 * a {@link BlockRecord}, which the caller performs if the method declines. Thread-safe.
 */
public final class InlineRows {
  private final BlockTable table;
  private final NodeRegistry registry;

  public InlineRows(BlockTable table, NodeRegistry registry) {
    this.table = table;
    this.registry = registry;
  }

  /** Returns whether a new block fits a row. */
  public static boolean isInlineBlock(
      long generationStamp, int replication, @Nullable BlockConstruction construction) {
    return generationStamp == INITIAL_GENERATION_STAMP
        && RowFormat.isInlineReplication(replication)
        && (construction == null
            || (construction.state() == BlockConstruction.State.UNDER_CONSTRUCTION
                && construction.recoveryId() == 0
                && construction.targetKeys().length <= BlockRecord.INLINE_REPLICA_COUNT));
  }

  /** Stores a block that {@link #isInlineBlock} accepts. Its slot is below the limit. */
  public boolean tryAddBlock(
      long blockId, long length, int replication, @Nullable BlockConstruction construction) {
    long rowAddress = table.getRowAddress(BlockIds.getSlot(blockId));
    long lengthCode = RowFormat.encodeLength(length);
    BlockTable.lockRow(rowAddress);
    try {
      if (BlockTable.getWord(rowAddress) != 0 || lengthCode == RowFormat.NO_LENGTH_CODE) {
        return false;
      }
      long word = RowFormat.encodeBlock(replication, lengthCode);
      table.storeRow(
          blockId,
          rowAddress,
          construction == null ? word : addTargets(word, construction.targetKeys()),
          lengthCode & RowFormat.EXTENSION_MASK);
      return true;
    } finally {
      BlockTable.unlockRow(rowAddress);
    }
  }

  private long addTargets(long blockWord, long[] targetKeys) {
    long word = blockWord | RowFormat.CONSTRUCTION_FLAG;
    int position = 0;
    for (long targetKey : targetKeys) {
      StorageNode node = registry.findOrAddNode(targetKey);
      if (node != null && RowFormat.findPosition(word, node.getIndex()) >= position) {
        int reportParity = node.getReportParity();
        node.addReplicas(reportParity, 1);
        word =
            RowFormat.setCode(
                word, position++, RowFormat.encodeReplica(node.getIndex(), reportParity, false));
      }
    }
    return word;
  }

  /** Completes a block. Declines unless it then needs no repair. */
  public boolean tryCompleteBlock(long blockId, long length, int replication) {
    long slot = BlockIds.getSlot(blockId);
    long lengthCode = RowFormat.encodeLength(length);
    if (slot >= table.getSlotLimit()
        || lengthCode == RowFormat.NO_LENGTH_CODE
        || !RowFormat.isInlineReplication(replication)) {
      return false;
    }
    long rowAddress = table.getRowAddress(slot);
    BlockTable.lockRow(rowAddress);
    try {
      long word = BlockTable.getWord(rowAddress);
      if (RowFormat.getReplication(word) != replication
          || !table.isRowOf(blockId, word)
          || (RowFormat.hasFinalizedReplica(word)
              && RowFormat.getLength(word, BlockTable.getExtension(rowAddress)) != length)
          || !hasExactlyPresentReplicas(word, replication)) {
        return false;
      }
      table.storeRow(
          blockId,
          rowAddress,
          RowFormat.encodeBlock(replication, lengthCode) | (word & RowFormat.CODES_MASK),
          lengthCode & RowFormat.EXTENSION_MASK);
      return true;
    } finally {
      BlockTable.unlockRow(rowAddress);
    }
  }

  private boolean hasExactlyPresentReplicas(long word, int expectedCount) {
    int replicaCount = 0;
    for (long codes = word & RowFormat.CODES_MASK; codes != 0; codes >>>= RowFormat.CODE_BITS) {
      int code = RowFormat.getCode(codes, 0);
      StorageNode node = registry.getNode(RowFormat.getNodeIndex(code));
      if (!node.isLive() || node.isOmittedParity(RowFormat.getReportParity(code))) {
        return false;
      }
      replicaCount++;
    }
    return replicaCount == expectedCount;
  }
}
