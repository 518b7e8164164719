package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.PseudoRandom.computeHash;
import static io.qjfs.storagesim.site.PseudoRandom.reduceHash;

import java.time.Duration;

/**
 * When the aged site's files were written, and the state of the server's counters then. A job
 * writes 1,024 files with consecutive indexes in six hours. Times are milliseconds since the site's
 * start. The counters advance at the site's rates at every scale.
 *
 * <p>A lap is one pass of the block ID allocator over its table. A file's lap is the sum of an
 * offset of its {@link FileTable} period and an offset of its index in the period.
 */
record SiteHistory(long seed, int periodFileCount) {
  static final long DURATION_MILLIS = Duration.ofDays(6 * 365).toMillis();
  static final int JOB_DURATION_MILLIS = (int) Duration.ofHours(6).toMillis();

  private static final int JOB_FILE_COUNT_BITS = 10;
  private static final int CREATES_PER_SECOND = 4500;

  /** The time in which 13,450 allocations per second use up the 35.5 million free block slots. */
  private static final int LAP_MILLIS = 2_638_000;

  private static final int LAP_COUNT = (int) (DURATION_MILLIS / LAP_MILLIS);

  /** About 3% of a lap's 35.5 million blocks get a new generation stamp. */
  private static final int STAMPS_PER_LAP = 1 << 20;

  /** The inode IDs of about four hours. */
  private static final long INTERLEAVED_ID_COUNT = 1 << 26;

  /** Returns the end of the job that wrote a file. */
  long getJobMillis(long fileIndex) {
    int lapOffset = getJobLapOffset((int) (fileIndex % periodFileCount));
    return getLapStartMillis(fileIndex, lapOffset) + JOB_DURATION_MILLIS;
  }

  long getFileMillis(long fileIndex) {
    int lapOffset = getFileLapOffset((int) (fileIndex % periodFileCount));
    return getLapStartMillis(fileIndex, lapOffset)
        + reduceHash(computeHash(seed, fileIndex), LAP_MILLIS);
  }

  int getPeriodLapOffset(long period) {
    return reduceHash(computeHash(seed + 1, period), LAP_COUNT);
  }

  int getFileLapOffset(int fileInPeriod) {
    int lapInJob =
        reduceHash(computeHash(seed + 2, fileInPeriod), JOB_DURATION_MILLIS / LAP_MILLIS);
    return (getJobLapOffset(fileInPeriod) + lapInJob) % LAP_COUNT;
  }

  private int getJobLapOffset(int fileInPeriod) {
    return reduceHash(computeHash(seed + 3, fileInPeriod >>> JOB_FILE_COUNT_BITS), LAP_COUNT);
  }

  private long getLapStartMillis(long fileIndex, int lapOffset) {
    return (getLap(getPeriodLapOffset(fileIndex / periodFileCount), lapOffset) - 1) * LAP_MILLIS;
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

  /** Returns the block ID allocator's lap, the first of which is 1. */
  static long getLap(int periodLapOffset, int fileLapOffset) {
    // The remainder of the sum, without a division or an unpredictable branch.
    int difference = periodLapOffset + fileLapOffset - LAP_COUNT;
    return 1L + difference + ((difference >> 31) & LAP_COUNT);
  }

  /** Returns a stamp that an append or a recovery obtained during {@code lap}. */
  static long getRaisedStamp(long lap, long hash) {
    return SiteModel.GENERATION_STAMP + lap * STAMPS_PER_LAP + (hash & (STAMPS_PER_LAP - 1));
  }
}
