package io.qjfs.blocks.policy;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.wire.InternalIds;

/** The blocks imported from HDFS, whose replicas are retained until the import is finalized. */
public final class RetainedBlocks {
  private final NodeRegistry registry;
  private volatile long lastImportedId;
  private volatile boolean isPending;

  public RetainedBlocks(NodeRegistry registry) {
    this.registry = registry;
  }

  boolean isRetained(long blockId) {
    return InternalIds.getRowId(blockId) <= lastImportedId && isPending;
  }

  /** Returns whether this file system has imported the ID, or could have allocated it. */
  public boolean isOwnId(long blockId) {
    return blockId >= BlockIds.FIRST_ID || (blockId > 0 && blockId <= lastImportedId);
  }

  /** Returns whether blocks were released. */
  public boolean setImport(long lastBlockId, boolean isStillPending) {
    boolean isRelease = isPending && !isStillPending;
    isPending = isStillPending;
    lastImportedId = lastBlockId;
    if (isRelease) {
      // Only the nodes still know the replicas of the blocks that were removed meanwhile.
      registry.getNodes().forEach(node -> node.getReports().requireReport());
    }
    return isRelease;
  }
}
