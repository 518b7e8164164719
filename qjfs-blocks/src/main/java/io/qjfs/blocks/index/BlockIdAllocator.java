package io.qjfs.blocks.index;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.SlotPolicy;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;

/**
 * Finds the next free slot after the last block ID. At the end of the table it wraps around if
 * enough slots are free, and otherwise grows the table. Sequencer only.
 */
public final class BlockIdAllocator {
  /** A wraparound requires that one in this many slots is free. */
  private static final int FREE_SLOT_DIVISOR = 32;

  private final BlockIndex index;
  private final BlockTable table;
  private final long minReusableSlots;

  public BlockIdAllocator(BlockIndex index, long minReusableSlots) {
    this.index = index;
    this.minReusableSlots = minReusableSlots;
    table = index.getTable();
  }

  public long allocateBlockId(long lastBlockId) throws RemoteError {
    if (lastBlockId == Long.MAX_VALUE) {
      throw new RemoteError(ErrorType.IO, "No block ID is left: lastBlockId=" + lastBlockId);
    }
    long firstCandidate = Math.max(lastBlockId + 1, BlockIds.FIRST_ID);
    long firstUncommittedId = Math.max(index.getLastBlockId() + 1, BlockIds.FIRST_ID);
    long slotLimit = table.getSlotLimit();
    long wrapCount = BlockIds.getWrapCount(firstCandidate);
    long slot = table.findFreeSlot(BlockIds.getSlot(firstCandidate));
    if (slot >= slotLimit + SlotPolicy.MAX_UNUSED_SLOTS) {
      // The last ID is an imported one, whose slot is not in the table.
      if (wrapCount == BlockIds.MAX_WRAP_COUNT) {
        return firstCandidate;
      }
      wrapCount++;
      slot = table.findFreeSlot(0);
    } else if (slot >= slotLimit
        && wrapCount == BlockIds.getWrapCount(firstUncommittedId)
        && wrapCount < BlockIds.MAX_WRAP_COUNT
        && slotLimit - table.getUsedSlotCount()
            >= Math.max(minReusableSlots, slotLimit / FREE_SLOT_DIVISOR)) {
      wrapCount++;
      slot = table.findFreeSlot(0);
    }
    // One wraparound after the first uncommitted block, slots that look free may hold uncommitted
    // blocks.
    if (lastBlockId - firstUncommittedId < BlockIds.SLOT_COUNT
        && BlockIds.composeId(wrapCount, slot) - firstUncommittedId >= BlockIds.SLOT_COUNT) {
      slot = Math.max(slot, slotLimit);
    }
    if (slot >= BlockIds.SLOT_COUNT - 1) {
      throw new RemoteError(ErrorType.IO, "The block table is full: slotCount=" + slot);
    }
    if (table.includeSlot(slot)) {
      table.pretouchRows();
    }
    return BlockIds.composeId(wrapCount, slot);
  }
}
