package io.qjfs.storagesim.site;

/**
 * Inputs of a {@link SiteModel}.
 *
 * @param scale multiplier of the namespace size; 1 is 400 million inodes
 * @param seed source of all pseudo-random values
 * @param nodeCount number of storage nodes; it affects only replica placement
 * @param emptyFiles whether every file has length 0 and no blocks
 * @param age the variant of the site
 */
public record SiteParameters(
    double scale, long seed, int nodeCount, boolean emptyFiles, SiteAge age) {
  public static final double MINIMUM_SCALE = 0.00001;
  public static final double MAXIMUM_SCALE = 10;

  private static final int SITE_NODE_COUNT = 4000;
  private static final int MINIMUM_DEFAULT_NODE_COUNT = 8;

  public SiteParameters {
    if (!(scale >= MINIMUM_SCALE && scale <= MAXIMUM_SCALE)) {
      throw new IllegalArgumentException(
          "scale must be between %.5f and %.0f: scale=%s"
              .formatted(MINIMUM_SCALE, MAXIMUM_SCALE, scale));
    }
    if (!emptyFiles && nodeCount < SiteModel.REPLICATION) {
      throw new IllegalArgumentException(
          "Generated blocks need at least %d storage nodes: nodeCount=%d"
              .formatted(SiteModel.REPLICATION, nodeCount));
    }
    if (!emptyFiles
        && age == SiteAge.STRIPED
        && nodeCount < SiteModel.STRIPE_LAYOUT.getTotalUnits()) {
      throw new IllegalArgumentException(
          "Generated block groups need at least %d storage nodes: nodeCount=%d"
              .formatted(SiteModel.STRIPE_LAYOUT.getTotalUnits(), nodeCount));
    }
  }

  /** Parameters with the default node count and files that have blocks. */
  public SiteParameters(double scale, long seed, SiteAge age) {
    this(scale, seed, getDefaultNodeCount(scale, age), false, age);
  }

  public boolean isAged() {
    return age != SiteAge.FRESH;
  }

  public static int getDefaultNodeCount(double scale, SiteAge age) {
    int minimumCount =
        age == SiteAge.STRIPED
            ? SiteModel.STRIPE_LAYOUT.getTotalUnits()
            : MINIMUM_DEFAULT_NODE_COUNT;
    return (int) Math.max(minimumCount, Math.round(SITE_NODE_COUNT * scale));
  }
}
