package io.qjfs.bench.workload;

import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;

/** The site's namespace as the cluster is expected to hold it. Thread-safe. */
public final class SiteNamespace {
  private final SiteModel model;
  private volatile boolean generated;
  private volatile boolean fullyReported = true;
  private volatile long excludedSubtree = -1;

  /**
   * With {@code generated} false, client calls create the namespace, so the servers choose its IDs,
   * owners, times and replica locations.
   */
  public SiteNamespace(SiteModel model, boolean generated) {
    this.model = model;
    this.generated = generated;
  }

  public SiteModel getModel() {
    return model;
  }

  public boolean isGenerated() {
    return generated;
  }

  boolean isFullyReported() {
    return fullyReported;
  }

  /**
   * Sets whether a block must have all its locations. One suffices while initial reports arrive.
   */
  public void setFullyReported(boolean fullyReported) {
    this.fullyReported = fullyReported;
  }

  void markRewritten() {
    generated = false;
  }

  /** Stops new operations on the model's large subtree, so that it can be deleted. */
  public void excludeLargeSubtree() {
    excludedSubtree = model.getLargeSubtree();
  }

  public boolean isExcluded(SiteInode inode) {
    long subtree = excludedSubtree;
    return subtree >= 0 && inode.isInSubtree(subtree);
  }
}
