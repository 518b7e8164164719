package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.PseudoRandom.computeHash;
import static io.qjfs.storagesim.site.PseudoRandom.reduceHash;

import java.time.Duration;

/**
 * When the aged site's files were written, and the state of the server's counters then. A job
 * writes 1,024 files with consecutive indexes in six hours. Times are milliseconds since the site's
 * start. The counters advance at the site's rates at every scale.
 *
 * <p>A wrap count numbers the passes of the block ID allocator over its table. A file's wrap count
 * is the sum of an offset of its {@link FileTable} period and an offset of its index in the period.
 */
record SiteHistory(long seed, int periodFileCount) {
  static final long DURATION_MILLIS = Duration.ofDays(6 * 365).toMillis();
  static final int JOB_DURATION_MILLIS = (int) Duration.ofHours(6).toMillis();

  private static final int JOB_FILE_COUNT_BITS = 10;
  private static final int CREATES_PER_SECOND = 4500;

  /** The time in which 13,450 allocations per second use up the 35.5 million free block slots. */
  private static final int WRAP_MILLIS = 2_638_000;

  private static final int TOTAL_WRAP_COUNT = (int) (DURATION_MILLIS / WRAP_MILLIS);

  static final long BLOCKS_PER_WRAP = 13_450L * WRAP_MILLIS / 1000;

  /** About 3% of one pass's 35.5 million blocks get a new generation stamp. */
  private static final int STAMPS_PER_WRAP = 1 << 20;

  /** The inode IDs of about four hours. */
  private static final long INTERLEAVED_ID_COUNT = 1 << 26;

  static int getJob(int fileInPeriod) {
    return fileInPeriod >>> JOB_FILE_COUNT_BITS;
  }

  /** Returns the end of the job that wrote a file. */
  long getJobMillis(long fileIndex) {
    int wrapOffset = getJobWrapOffset((int) (fileIndex % periodFileCount));
    return getWrapStartMillis(fileIndex, wrapOffset) + JOB_DURATION_MILLIS;
  }

  long getFileMillis(long fileIndex) {
    int wrapOffset = getFileWrapOffset((int) (fileIndex % periodFileCount));
    return getWrapStartMillis(fileIndex, wrapOffset)
        + reduceHash(computeHash(seed, fileIndex), WRAP_MILLIS);
  }

  int getPeriodWrapOffset(long period) {
    return reduceHash(computeHash(seed + 1, period), TOTAL_WRAP_COUNT);
  }

  int getFileWrapOffset(int fileInPeriod) {
    int wrapInJob =
        reduceHash(computeHash(seed + 2, fileInPeriod), JOB_DURATION_MILLIS / WRAP_MILLIS);
    return (getJobWrapOffset(fileInPeriod) + wrapInJob) % TOTAL_WRAP_COUNT;
  }

  private int getJobWrapOffset(int fileInPeriod) {
    return reduceHash(computeHash(seed + 3, getJob(fileInPeriod)), TOTAL_WRAP_COUNT);
  }

  private long getWrapStartMillis(long fileIndex, int wrapOffset) {
    return (getWrapCount(getPeriodWrapOffset(fileIndex / periodFileCount), wrapOffset) - 1)
        * WRAP_MILLIS;
  }

  /**
   * Returns the number of inode IDs assigned before {@code millis}, within {@code inodeCount}. Its
   * remainder modulo {@code inodeCount} is a permutation of {@code inodeIndex}, so it is unique.
   */
  static long getInodeIdOffset(long millis, long inodeIndex, long inodeCount) {
    long firstIndex = inodeIndex & -INTERLEAVED_ID_COUNT;
    long rangeSize = Math.min(INTERLEAVED_ID_COUNT, inodeCount - firstIndex);
    return millis * CREATES_PER_SECOND / 1000 / inodeCount * inodeCount
        + firstIndex
        + (inodeIndex - firstIndex) * PseudoRandom.LARGE_PRIME % rangeSize;
  }

  /** Returns the block ID allocator's wrap count, the first of which is 1. */
  static long getWrapCount(int periodWrapOffset, int fileWrapOffset) {
    // The remainder of the sum, without a division or an unpredictable branch.
    int difference = periodWrapOffset + fileWrapOffset - TOTAL_WRAP_COUNT;
    return 1L + difference + ((difference >> 31) & TOTAL_WRAP_COUNT);
  }

  /** Returns a stamp that an append or a recovery obtained during {@code wrapCount}. */
  static long getRaisedStamp(long wrapCount, long hash) {
    return SiteModel.GENERATION_STAMP
        + wrapCount * STAMPS_PER_WRAP
        + (hash & (STAMPS_PER_WRAP - 1));
  }
}
