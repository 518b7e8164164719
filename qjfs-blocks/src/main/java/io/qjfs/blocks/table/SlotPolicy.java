package io.qjfs.blocks.table;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockIds;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Decides which new blocks get a slot of the {@link BlockTable}, and grows that table. Thread-safe.
 *
 * <p>An ID does not show whether {@code BlockIdAllocator} chose it, and the slot bits of any other
 * ID would grow the table to 2^34 rows. So the table grows only for blocks with the initial stamp,
 * and only where their slots are dense. A decision affects memory and speed, never a result, so
 * servers may decide differently.
 */
public final class SlotPolicy {
  /** More free slots than the allocator of a small table leaves before it wraps around. */
  public static final long MAX_UNUSED_SLOTS = 1 << 23;

  /** A range of slots is dense if one in this many has a block. */
  private static final int DENSITY_DIVISOR = 256;

  private static final int REGION_SLOTS = 1 << 22;

  private final BlockTable table;

  // The blocks with the initial stamp whose slots were beyond the limit.
  private final AtomicLongArray candidatesByRegion =
      new AtomicLongArray((int) (BlockIds.SLOT_COUNT / REGION_SLOTS));
  private final AtomicLong candidateCount = new AtomicLong();

  /**
   * The lowest wrap count of a block with the initial stamp and a slot. Imported IDs are below it.
   */
  private final AtomicLong minAllocatedWrapCount = new AtomicLong(Long.MAX_VALUE);

  private final AtomicLong maxRejectedSlot = new AtomicLong(-1);
  private volatile boolean isLoaded;

  public SlotPolicy(BlockTable table) {
    this.table = table;
  }

  /** Returns whether the block belongs in its slot, which the table then includes. */
  public boolean admitBlock(long blockId, long generationStamp) {
    long slot = BlockIds.getSlot(blockId);
    boolean isAdmitted =
        blockId >= BlockIds.FIRST_ID
            && (generationStamp == INITIAL_GENERATION_STAMP
                ? admitAllocatedId(slot, BlockIds.getWrapCount(blockId))
                : isNearAllocatedIds(slot, BlockIds.getWrapCount(blockId)));
    if (!isAdmitted) {
      if (slot > maxRejectedSlot.get()) {
        maxRejectedSlot.accumulateAndGet(slot, Math::max);
      }
    } else if (table.includeSlot(slot) && isLoaded) {
      table.pretouchRows();
    }
    return isAdmitted;
  }

  private boolean admitAllocatedId(long slot, long wrapCount) {
    if (slot >= table.getSlotLimit() && !isWithinAllocatorGrowth(slot) && !countCandidate(slot)) {
      return false;
    }
    if (wrapCount < minAllocatedWrapCount.get()) {
      minAllocatedWrapCount.accumulateAndGet(wrapCount, Math::min);
    }
    return true;
  }

  private boolean isWithinAllocatorGrowth(long slot) {
    return slot < MAX_UNUSED_SLOTS + table.getUsedSlotCount() * 9 / 8;
  }

  /** Returns whether the slot's region and the range that the table would gain are both dense. */
  private boolean countCandidate(long slot) {
    long regionCount = candidatesByRegion.incrementAndGet((int) (slot / REGION_SLOTS));
    long totalCount = candidateCount.incrementAndGet();
    return regionCount * DENSITY_DIVISOR >= REGION_SLOTS
        && totalCount * DENSITY_DIVISOR >= slot - table.getSlotLimit();
  }

  private boolean isNearAllocatedIds(long slot, long wrapCount) {
    // A replay of compacted edits adds a recovered block with its final stamp.
    return isLoaded
        ? slot < table.getSlotLimit()
            || (slot < table.getSlotLimit() + BlockTable.PAGE_SLOTS
                && isWithinAllocatorGrowth(slot))
        : slot < table.getSlotLimit()
            && wrapCount >= minAllocatedWrapCount.get()
            && table.isKnownWrapCount(wrapCount);
  }

  /** Returns whether a block that was rejected early in the load belongs in its slot after all. */
  public boolean admitLoadedBlock(long blockId) {
    long slot = BlockIds.getSlot(blockId);
    long wrapCount = BlockIds.getWrapCount(blockId);
    long slotBound = table.getSlotLimit() + MAX_UNUSED_SLOTS;
    boolean hasImportedIds = maxRejectedSlot.get() >= slotBound;
    boolean isAdmitted =
        blockId >= BlockIds.FIRST_ID
            && (!hasImportedIds
                || (wrapCount >= minAllocatedWrapCount.get()
                    && table.isKnownWrapCount(wrapCount)
                    && (slot < table.getSlotLimit() || isWithinAllocatorGrowth(slot))));
    if (isAdmitted) {
      table.includeSlot(slot);
    }
    return isAdmitted;
  }

  public void finishLoad() {
    isLoaded = true;
  }
}
