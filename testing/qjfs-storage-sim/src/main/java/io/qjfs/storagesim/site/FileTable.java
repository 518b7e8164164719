package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;
import static io.qjfs.storagesim.site.SiteModel.MAXIMUM_REPLICATION;
import static io.qjfs.storagesim.site.SiteModel.REPLICATION;
import static io.qjfs.storagesim.site.SiteModel.STRIPE_LAYOUT;

import io.qjfs.common.StripeLayout;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Lengths, creation order and block ranks of the files, by file index. Immutable.
 *
 * <p>One period of up to 131,072 files, about 30 s of the site's peak creation rate, is sampled and
 * then repeated with offsets. Within a period each file starts at a random time and allocates a
 * block about once a second; blocks are ranked by their allocation time.
 */
final class FileTable {
  private static final int MAXIMUM_PERIOD_FILE_COUNT = 1 << 17;
  private static final double EMPTY_FILE_FRACTION = 0.03;

  /** Pareto exponent that gives 2.99 blocks per file. */
  private static final double BLOCK_COUNT_EXPONENT = 1.3916;

  private static final int MINIMUM_FILE_LENGTH = 64;
  private static final int PERIOD_TICKS = 1 << 30;
  private static final int MEAN_BLOCK_INTERVAL_TICKS = PERIOD_TICKS / 30;

  private static final int FIELD_BITS = 21;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private static final int REPLICATION_SHIFT = 48;

  /** One job in this many writes erasure-coded files. */
  private static final int STRIPED_JOB_INTERVAL = 3;

  private final boolean hasStripedFiles;
  private final long periodCount;
  private final int periodFileCount;
  private final long[] cumulativeLengths;
  private final long[] cumulativeSpace;
  private final int[] cumulativeBlockCounts;
  private final int[] ranksByBlock;
  private final int[] lengthsByRank;

  /**
   * For each file of the period, its length and replication, and then a word with three fields: its
   * creation rank, its first block's rank and that block's position in ranksByBlock. Most files
   * need nothing else.
   */
  private final long[] rows;

  FileTable(long approximateFileCount, SiteParameters parameters, SplittableRandom random) {
    hasStripedFiles = parameters.age() == SiteAge.STRIPED;
    periodCount = Math.ceilDiv(approximateFileCount, MAXIMUM_PERIOD_FILE_COUNT);
    periodFileCount = (int) Math.ceilDiv(approximateFileCount, periodCount);
    cumulativeLengths = new long[periodFileCount + 1];
    cumulativeSpace = new long[periodFileCount + 1];
    cumulativeBlockCounts = new int[periodFileCount + 1];
    int[] quantiles = PseudoRandom.createPermutation(periodFileCount, random);
    for (int file = 0; file < periodFileCount; file++) {
      long length =
          parameters.emptyFiles()
              ? 0
              : sampleLength((quantiles[file] + 0.5) / periodFileCount, random);
      cumulativeLengths[file + 1] = cumulativeLengths[file] + length;
      cumulativeBlockCounts[file + 1] =
          cumulativeBlockCounts[file]
              + (int) Math.ceilDiv(length, getBlockCapacity(isStriped(file)));
    }

    int[] creationTicks = new int[periodFileCount];
    int[] allocationTicks = new int[cumulativeBlockCounts[periodFileCount]];
    for (int file = 0; file < periodFileCount; file++) {
      creationTicks[file] = sampleAllocationTicks(file, allocationTicks, random);
    }
    int[] creationRanks = computeRanks(creationTicks);
    ranksByBlock = computeRanks(allocationTicks);

    lengthsByRank = new int[ranksByBlock.length];
    rows = new long[2 * periodFileCount];
    for (int file = 0; file < periodFileCount; file++) {
      long remainingLength = cumulativeLengths[file + 1] - cumulativeLengths[file];
      int firstBlock = Objects.checkIndex(cumulativeBlockCounts[file], FIELD_MASK);
      long firstRank = remainingLength > 0 ? ranksByBlock[firstBlock] : 0;
      long replication =
          isStriped(file)
              ? STRIPE_LAYOUT.getCode()
              : chooseReplication(quantiles[file], parameters);
      // Full groups end with a full stripe, so the file's space is that of one long group.
      cumulativeSpace[file + 1] =
          cumulativeSpace[file]
              + (isStriped(file)
                  ? STRIPE_LAYOUT.computeSpaceConsumed(remainingLength)
                  : remainingLength * replication);
      long capacity = getBlockCapacity(isStriped(file));
      rows[2 * file] = remainingLength | replication << REPLICATION_SHIFT;
      rows[2 * file + 1] =
          creationRanks[file] | firstRank << FIELD_BITS | (long) firstBlock << (2 * FIELD_BITS);
      for (int block = cumulativeBlockCounts[file]; remainingLength > 0; block++) {
        lengthsByRank[ranksByBlock[block]] = (int) Math.min(remainingLength, capacity);
        remainingLength -= capacity;
      }
    }
  }

  private boolean isStriped(int fileInPeriod) {
    return hasStripedFiles && SiteHistory.getJob(fileInPeriod) % STRIPED_JOB_INTERVAL == 0;
  }

  private static long getBlockCapacity(boolean isStriped) {
    return isStriped ? BLOCK_SIZE * STRIPE_LAYOUT.dataUnits() : BLOCK_SIZE;
  }

  long getFileCount() {
    return periodCount * periodFileCount;
  }

  long getTotalBlockCount() {
    return periodCount * getPeriodBlockCount();
  }

  long getPeriodCount() {
    return periodCount;
  }

  int getPeriodFileCount() {
    return periodFileCount;
  }

  int getPeriodBlockCount() {
    return ranksByBlock.length;
  }

  /** Returns the total length of the files before {@code fileIndex}. */
  long getCumulativeLength(long fileIndex) {
    return getPrefixSum(cumulativeLengths, fileIndex);
  }

  /** Returns the total length of all replicas of the files before {@code fileIndex}. */
  long getCumulativeSpace(long fileIndex) {
    return getPrefixSum(cumulativeSpace, fileIndex);
  }

  private long getPrefixSum(long[] sumsInPeriod, long fileIndex) {
    return fileIndex / periodFileCount * sumsInPeriod[periodFileCount]
        + sumsInPeriod[(int) (fileIndex % periodFileCount)];
  }

  /** Reusable view of one file. It loads the row at once, so the cache miss overlaps other work. */
  final class Row {
    private long period;
    private long lengthAndReplication;
    private long fields;

    void selectFile(long fileIndex) {
      period = fileIndex / periodFileCount;
      int file = (int) (fileIndex - period * periodFileCount);
      lengthAndReplication = rows[2 * file];
      fields = rows[2 * file + 1];
    }

    long getLength() {
      return lengthAndReplication & ((1L << REPLICATION_SHIFT) - 1);
    }

    /** Returns the code of the layout for a striped file. */
    int getReplication() {
      return (int) (lengthAndReplication >>> REPLICATION_SHIFT);
    }

    boolean isStriped() {
      return StripeLayout.isStriped(getReplication());
    }

    long getBlockCapacity() {
      return FileTable.getBlockCapacity(isStriped());
    }

    int getBlockCount() {
      return (int) Math.ceilDiv(getLength(), getBlockCapacity());
    }

    long getCreationRank() {
      return period * periodFileCount + (fields & FIELD_MASK);
    }

    long getBlockRank(int blockIndex) {
      return period * getPeriodBlockCount()
          + (blockIndex == 0
              ? (fields >>> FIELD_BITS) & FIELD_MASK
              : ranksByBlock[(int) (fields >>> (2 * FIELD_BITS)) + blockIndex]);
    }
  }

  /**
   * Looks up ascending IDs of the fresh site. The loop of loads is minimal, so that their cache
   * misses overlap.
   */
  void getBlockLengths(long[] blockIds, int count, int[] lengths) {
    int[] table = lengthsByRank;
    for (int index = 0; index < count; ) {
      long periodId = blockIds[index] - (blockIds[index] - SiteModel.FIRST_BLOCK_ID) % table.length;
      for (; index < count && blockIds[index] - periodId < table.length; index++) {
        lengths[index] = (int) (blockIds[index] - periodId);
      }
    }
    for (int index = 0; index < count; index++) {
      lengths[index] = table[lengths[index]];
    }
  }

  int getBlockLength(long rank) {
    return lengthsByRank[(int) (rank % lengthsByRank.length)];
  }

  /**
   * On the aged site, 2% of the files have replication 2 and 1% has 4 to 10. They are spread evenly
   * over {@code lengthRank}, so that the blocks have about the same shares.
   */
  private static int chooseReplication(int lengthRank, SiteParameters parameters) {
    if (parameters.isAged() && lengthRank % 50 == 15) {
      return REPLICATION - 1;
    }
    if (parameters.isAged() && lengthRank % 100 == 30) {
      int replication = REPLICATION + 1 + lengthRank / 100 % (MAXIMUM_REPLICATION - REPLICATION);
      return parameters.emptyFiles() ? replication : Math.min(replication, parameters.nodeCount());
    }
    return REPLICATION;
  }

  private static long sampleLength(double quantile, SplittableRandom random) {
    long blockCount =
        (long) StrictMath.pow(quantile / (1 - EMPTY_FILE_FRACTION), -1 / BLOCK_COUNT_EXPONENT);
    if (blockCount == 1) {
      double ratio = (double) BLOCK_SIZE / MINIMUM_FILE_LENGTH;
      return (long) (MINIMUM_FILE_LENGTH * StrictMath.pow(ratio, random.nextDouble()));
    }
    return blockCount == 0 ? 0 : blockCount * BLOCK_SIZE - random.nextLong(BLOCK_SIZE);
  }

  /** Fills the file's range of {@code allocationTicks} and returns its creation time. */
  private int sampleAllocationTicks(int file, int[] allocationTicks, SplittableRandom random) {
    int firstBlock = cumulativeBlockCounts[file];
    int endBlock = cumulativeBlockCounts[file + 1];
    int duration =
        Math.clamp((long) (endBlock - firstBlock) * MEAN_BLOCK_INTERVAL_TICKS, 1, PERIOD_TICKS - 1);
    int creationTick = random.nextInt(PERIOD_TICKS - duration);
    for (int block = firstBlock; block < endBlock; block++) {
      allocationTicks[block] = creationTick + random.nextInt(duration);
    }
    Arrays.sort(allocationTicks, firstBlock, endBlock);
    return creationTick;
  }

  private static int[] computeRanks(int[] values) {
    long[] keys = new long[values.length];
    Arrays.setAll(keys, index -> ((long) values[index] << 32) | index);
    Arrays.sort(keys);
    int[] ranks = new int[values.length];
    for (int rank = 0; rank < keys.length; rank++) {
      ranks[(int) keys[rank]] = rank;
    }
    return ranks;
  }
}
