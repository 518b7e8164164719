package io.qjfs.server.retry;

import java.util.Arrays;

/**
 * Hash chains through an {@link OutcomeLog}, newest entry first. A chain ends at the first evicted
 * position. New entries are linked in groups, so that their cache misses overlap. Not thread-safe.
 */
final class OutcomeIndex {
  static final long NO_POSITION = -1;

  /** 32 consecutive call IDs share a bucket, so that a busy client touches few buckets. */
  private static final int BUCKET_SEQUENCE_SHIFT = 5;

  private static final int GROUP_SIZE = 32;

  private final OutcomeLog log;

  /** Position of each bucket's newest entry. */
  private final long[] buckets;

  private final int[] unlinkedBuckets = new int[GROUP_SIZE];
  private final long[] unlinkedPositions = new long[GROUP_SIZE];
  private int unlinkedCount;

  /** No rollback makes an earlier entry visible again. */
  private long retainedPosition;

  /** Written so that the compiler keeps the prefetching loads. */
  long prefetchedSum;

  OutcomeIndex(OutcomeLog log, int maxOutcomeCount) {
    this.log = log;
    buckets = new long[Integer.highestOneBit(Math.max(maxOutcomeCount / 8, 1))];
    Arrays.fill(buckets, NO_POSITION);
  }

  void addEntry(long position, int clientIndex, long sequence, long committedStartPosition) {
    retainedPosition = committedStartPosition;
    unlinkedBuckets[unlinkedCount] = getBucketIndex(clientIndex, sequence);
    unlinkedPositions[unlinkedCount++] = position;
    if (unlinkedCount == GROUP_SIZE) {
      linkEntries();
    }
  }

  /** Returns the position of the call's entry if it is at or after startPosition. */
  long findEntry(int clientIndex, long sequence, long startPosition) {
    linkEntries();
    for (long position = buckets[getBucketIndex(clientIndex, sequence)];
        position >= startPosition;
        position = log.getPreviousPosition(position)) {
      if (log.getSequence(position) == sequence && log.getClientIndex(position) == clientIndex) {
        return position;
      }
    }
    return NO_POSITION;
  }

  /** Removes the entries after an earlier end position of the log. */
  void truncate(long endPosition) {
    linkEntries();
    for (long position = endPosition;
        position < log.getEndPosition();
        position = log.getEntryEnd(position)) {
      position = log.skipPadding(position);
      long previousPosition = log.getPreviousPosition(position);
      if (previousPosition < endPosition) {
        buckets[getBucketIndex(log.getClientIndex(position), log.getSequence(position))] =
            previousPosition;
      }
    }
  }

  private void linkEntries() {
    long sum = 0;
    for (int i = 0; i < unlinkedCount; i++) {
      sum += buckets[unlinkedBuckets[i]];
    }
    prefetchedSum = sum;
    for (int i = 0; i < unlinkedCount; i++) {
      // The page of an evicted entry may have been released.
      if (unlinkedPositions[i] >= retainedPosition) {
        long previous = buckets[unlinkedBuckets[i]];
        log.setPreviousPosition(
            unlinkedPositions[i], previous >= retainedPosition ? previous : NO_POSITION);
        buckets[unlinkedBuckets[i]] = unlinkedPositions[i];
      }
    }
    unlinkedCount = 0;
  }

  private int getBucketIndex(int clientIndex, long sequence) {
    long hash = Hashes.hashLocally(clientIndex, sequence >> BUCKET_SEQUENCE_SHIFT, 0);
    return (int) hash & (buckets.length - 1);
  }
}
