package io.qjfs.namespace.fsck;

import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.erasure.Policies;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@link FileSystemCheck} keeps of an inode after its view has ended.
 *
 * @param path formats the path, which a healthy file rarely needs
 * @param replication as stored, so for a striped file the code of its layout
 */
record FsckEntry(
    Supplier<String> path,
    boolean isDirectory,
    boolean isOpen,
    long length,
    int replication,
    List<Block> blocks) {
  /** {@code isHealthy} is false if the block needs a closer look. */
  record Block(long id, long generationStamp, long length, boolean isHealthy) {}

  @Nullable StripeLayout findLayout() {
    return Policies.findLayout(replication);
  }

  String describeRedundancy() {
    StripeLayout layout = findLayout();
    return layout == null
        ? "replicated: replication=" + replication
        : "erasure-coded: policy=" + layout.getPolicyName();
  }

  /**
   * Returns the ID by which clients and DataNodes know a block, or an internal block of a group.
   */
  long getWireId(Block block, int internalIndex) {
    return StripeLayout.isStriped(replication)
        ? InternalIds.composeInternalId(block.id(), internalIndex)
        : block.id();
  }

  /** Returns the replicas or the different internal blocks that {@code block} should have. */
  int getExpectedCount(Block block) {
    StripeLayout layout = findLayout();
    return layout == null ? replication : getRequiredCount(block) + layout.parityUnits();
  }

  /** Returns those that a reader needs. */
  int getRequiredCount(Block block) {
    StripeLayout layout = findLayout();
    return layout == null ? 1 : layout.countDataBlocks(block.length());
  }
}
