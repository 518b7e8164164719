package io.qjfs.storagesim.site;

/**
 * Finds the range that contains a key in about two memory accesses, where a binary search would
 * take a dozen dependent ones. Immutable.
 */
final class RangeIndex {
  private final long[] rangeStarts;
  private final int bucketShift;
  private final int[] firstRangesByBucket;

  /** {@code rangeStarts} ascends from 0. The last range has no end. */
  RangeIndex(long[] rangeStarts) {
    this.rangeStarts = rangeStarts;
    long lastStart = rangeStarts[rangeStarts.length - 1];
    bucketShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(lastStart / rangeStarts.length + 1);
    firstRangesByBucket = new int[(int) (lastStart >> bucketShift) + 1];
    int range = 0;
    for (int bucket = 0; bucket < firstRangesByBucket.length; bucket++) {
      range = scanRanges(range, (long) bucket << bucketShift);
      firstRangesByBucket[bucket] = range;
    }
  }

  /** Returns the highest index whose start is at most {@code key}. */
  int findRange(long key) {
    int bucket = (int) Math.min(key >> bucketShift, firstRangesByBucket.length - 1L);
    return scanRanges(firstRangesByBucket[bucket], key);
  }

  private int scanRanges(int firstRange, long key) {
    int range = firstRange;
    while (range + 1 < rangeStarts.length && rangeStarts[range + 1] <= key) {
      range++;
    }
    return range;
  }
}
