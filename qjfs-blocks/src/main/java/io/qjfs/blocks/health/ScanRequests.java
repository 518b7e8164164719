package io.qjfs.blocks.health;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.index.BlockIndex;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Collects the changes of the index that call for a scan. Thread-safe. */
public final class ScanRequests {
  private static final int MAX_UNCHECKED_BLOCKS = 1024;

  private final BlockIndex index;
  private final UnhealthyBlockCounts counts;
  private final BooleanSupplier isActive;
  private final AtomicBoolean isScanRequested = new AtomicBoolean();
  private final Queue<Long> uncheckedBlockIds = new ArrayBlockingQueue<>(MAX_UNCHECKED_BLOCKS);
  private final BlockRecord checkedBlock = new BlockRecord();

  /** Whether the last or the running scan has counted a block, so that removals affect counts. */
  private volatile boolean mayCountUnhealthyBlocks;

  public ScanRequests(BlockIndex index, UnhealthyBlockCounts counts, BooleanSupplier isActive) {
    this.index = index;
    this.counts = counts;
    this.isActive = isActive;
  }

  /** Reports that some block may need repair. */
  public void requestScan() {
    counts.recordChange();
    if (!isScanRequested.get()) {
      isScanRequested.set(true);
    }
  }

  /** Reports a change that may have made any number of blocks unhealthy. */
  public void requestRecount() {
    counts.invalidateCounts();
    requestScan();
  }

  /**
   * Requests a scan; on a standby only if the block still exists at the next step. A standby often
   * learns of a replica's deletion just before it removes the block, which would keep it scanning.
   */
  public void requestCheck(BlockRecord block) {
    if (isActive.getAsBoolean()) {
      counts.recordBlock(block);
      requestScan();
    } else if (!uncheckedBlockIds.offer(block.blockId)) {
      requestRecount();
    }
  }

  /**
   * Runs {@code applyRemovals}, then decides the checks requested before it. Maintenance thread
   * only.
   */
  public void decideChecks(Runnable applyRemovals) {
    int checkCount = uncheckedBlockIds.size();
    applyRemovals.run();
    for (int i = 0; i < checkCount; i++) {
      if (index.readBlock(uncheckedBlockIds.remove(), checkedBlock)) {
        counts.recordBlock(checkedBlock);
        requestScan();
      }
    }
  }

  /** Call it for a locked block before its removal. */
  public void recordRemoval(BlockRecord block) {
    if (block.needsRepair() && mayCountUnhealthyBlocks) {
      requestScan();
    }
  }

  public boolean mayCountUnhealthyBlocks() {
    return mayCountUnhealthyBlocks;
  }

  public void setMayCountUnhealthyBlocks(boolean mayCountUnhealthyBlocks) {
    this.mayCountUnhealthyBlocks = mayCountUnhealthyBlocks;
  }

  public boolean takeScanRequest() {
    return isScanRequested.getAndSet(false);
  }

  /** Stores a locked block and requests a scan if it needs repair. */
  public void storeAndCheckBlock(BlockRecord block) {
    index.storeAndUnlock(block);
    if (block.needsRepair()) {
      counts.recordBlock(block);
      requestScan();
    }
  }
}
