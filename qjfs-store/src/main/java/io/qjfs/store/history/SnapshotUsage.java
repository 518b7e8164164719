package io.qjfs.store.history;

import io.qjfs.store.inode.Summary;

/**
 * What snapshots add to the totals of a subtree.
 *
 * @param removed the inodes that were deleted from or moved out of one of its directories
 * @param truncatedSpace the space of the blocks that a truncation has removed from its files
 * @param snapshottableCount its snapshottable directories
 * @param snapshotCount their snapshots
 */
public record SnapshotUsage(
    Summary removed, long truncatedSpace, long snapshottableCount, long snapshotCount) {
  public static final SnapshotUsage ZERO = ofRemoved(Summary.ZERO);

  public static SnapshotUsage ofRemoved(Summary removed) {
    return new SnapshotUsage(removed, 0, 0, 0);
  }

  public SnapshotUsage add(SnapshotUsage other) {
    return new SnapshotUsage(
        removed.add(other.removed),
        truncatedSpace + other.truncatedSpace,
        snapshottableCount + other.snapshottableCount,
        snapshotCount + other.snapshotCount);
  }

  public SnapshotUsage negate() {
    return new SnapshotUsage(
        removed.negate(), -truncatedSpace, -snapshottableCount, -snapshotCount);
  }

  /** Returns the totals that quotas limit. */
  public Summary addTo(Summary current) {
    return current.add(removed).add(new Summary(0, 0, 0, truncatedSpace));
  }
}
