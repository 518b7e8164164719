package io.qjfs.store.version;

import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import io.qjfs.store.table.DirectoryRow;

/** Reads the {@link MemoryUsage} from the latest version. */
public record LatestMemoryUsage(LatestVersion latest, ReaderRegistry registry)
    implements MemoryUsage {
  /** Leaves an eighth of the address space for snapshots, fragmentation and deletes. */
  private static final long MAX_NODE_BYTES = NodeReferences.MAX_CAPACITY_BYTES / 8 * 7;

  @Override
  public long getTableBytes() {
    return latest.getUsedBytes();
  }

  @Override
  public long getFreedTableBytes() {
    return latest.getResidentBytes() - latest.getUsedBytes();
  }

  @Override
  public long getFreeAddressBytes() {
    return MAX_NODE_BYTES - latest.tables.heap.getUsedBytes();
  }

  @Override
  public long getBlockIndexBytes() {
    return latest.accounts.getBlockIndexBytes();
  }

  @Override
  public long getOpenFileBytes() {
    return latest.accounts.getOpenFileBytes();
  }

  @Override
  public long getOwnerOpenFileBytes(InodeAttributes attributes) {
    return latest.accounts.getOpenFileBytes(attributes.accountKey);
  }

  @Override
  public long getOwnerBytes(InodeAttributes attributes) {
    return latest.accounts.getTotalBytes(attributes.accountKey);
  }

  @Override
  public long getUnpublishedBytes() {
    return latest.blockEvents.getSizeBytes() + getUndoBytes();
  }

  @Override
  public long getUndoBytes() {
    Version published = registry.getPublished();
    long rowCount = latest.tables.directories.undoLog.getTailPosition() - published.undoLimit();
    long logEntryCount =
        (latest.allocator.getAllocationPosition() - published.allocationPosition())
            + (latest.allocator.getRetirementPosition() - published.retirementPosition())
            + (latest.accounts.getUndoPosition() - published.accountsPosition());
    return rowCount * (DirectoryRow.SIZE_BYTES + Integer.BYTES)
        + logEntryCount * Long.BYTES
        + (latest.counters.releasedOpenFileBytes - published.counters().releasedOpenFileBytes);
  }
}
