package io.qjfs.store.heap;

/**
 * Converts between a node's 32-bit reference and its position, a count of 16-byte granules. The
 * {@link NodeHeap} consists of tiers of 32 GiB. Nodes in tier {@code t} are aligned to {@code 2^t}
 * granules, so a heap pays for a coarser alignment only with the nodes beyond each 32 GiB.
 *
 * <pre>
 * reference: | t ones | 0 | position within the tier / 2^t |
 * </pre>
 */
public final class NodeReferences {
  static final int GRANULE_SHIFT = 4;
  private static final int TIER_SHIFT = 31;
  private static final int TIER_COUNT = 5;
  static final long TIER_GRANULES = 1L << TIER_SHIFT;

  /** What a reference can address: 160 GiB. */
  public static final long MAX_CAPACITY_BYTES = (TIER_COUNT * TIER_GRANULES) << GRANULE_SHIFT;

  private NodeReferences() {}

  public static long toGranule(int node) {
    int tier = Integer.numberOfLeadingZeros(~node);
    return ((long) tier << TIER_SHIFT) | Integer.toUnsignedLong(node << tier);
  }

  /** {@code granule} must have the alignment of its tier. */
  public static int toNode(long granule) {
    int tier = (int) (granule >>> TIER_SHIFT);
    return ~(-1 >>> tier) | (int) ((granule & (TIER_GRANULES - 1)) >>> tier);
  }

  public static int toGranules(int sizeBytes) {
    return (sizeBytes + (1 << GRANULE_SHIFT) - 1) >>> GRANULE_SHIFT;
  }

  public static int toBytes(int granules) {
    return granules << GRANULE_SHIFT;
  }

  /** Returns the granules that a node of {@code sizeBytes} occupies at {@code firstGranule}. */
  public static int getAllocatedGranules(long firstGranule, int sizeBytes) {
    int alignment = 1 << (firstGranule >>> TIER_SHIFT);
    return (toGranules(sizeBytes) + alignment - 1) & -alignment;
  }

  /** Returns the first granule of the tier after that of {@code granule}. */
  static long getTierEnd(long granule) {
    return (granule | (TIER_GRANULES - 1)) + 1;
  }
}
