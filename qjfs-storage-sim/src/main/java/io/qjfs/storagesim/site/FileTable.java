package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;

import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Lengths, creation order and block slots of the files, by file index. Immutable.
 *
 * <p>One period of up to 131,072 files, about 30 s of the site's peak creation rate, is sampled and
 * then repeated with offsets. Within a period each file starts at a random time and allocates a
 * block about once a second; a block's slot is the rank of its allocation time.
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

  private final long periodCount;
  private final int periodFileCount;
  private final long[] cumulativeLengths;
  private final int[] cumulativeBlockCounts;
  private final int[] slotsByBlock;
  private final int[] lengthsBySlot;

  /**
   * For each file of the period, its length and then a word with three fields: its creation rank,
   * its first block's slot and that block's position in slotsByBlock. Most files need nothing else.
   */
  private final long[] rows;

  FileTable(long approximateFileCount, boolean emptyFiles, SplittableRandom random) {
    periodCount = Math.ceilDiv(approximateFileCount, MAXIMUM_PERIOD_FILE_COUNT);
    periodFileCount = (int) Math.ceilDiv(approximateFileCount, periodCount);
    cumulativeLengths = new long[periodFileCount + 1];
    cumulativeBlockCounts = new int[periodFileCount + 1];
    int[] quantiles = PseudoRandom.createPermutation(periodFileCount, random);
    for (int file = 0; file < periodFileCount; file++) {
      long length =
          emptyFiles ? 0 : sampleLength((quantiles[file] + 0.5) / periodFileCount, random);
      cumulativeLengths[file + 1] = cumulativeLengths[file] + length;
      cumulativeBlockCounts[file + 1] =
          cumulativeBlockCounts[file] + (int) Math.ceilDiv(length, BLOCK_SIZE);
    }

    int[] creationTicks = new int[periodFileCount];
    int[] allocationTicks = new int[cumulativeBlockCounts[periodFileCount]];
    for (int file = 0; file < periodFileCount; file++) {
      creationTicks[file] = sampleAllocationTicks(file, allocationTicks, random);
    }
    int[] creationRanks = computeRanks(creationTicks);
    slotsByBlock = computeRanks(allocationTicks);

    lengthsBySlot = new int[slotsByBlock.length];
    rows = new long[2 * periodFileCount];
    for (int file = 0; file < periodFileCount; file++) {
      long remainingLength = cumulativeLengths[file + 1] - cumulativeLengths[file];
      int firstBlock = Objects.checkIndex(cumulativeBlockCounts[file], FIELD_MASK);
      long firstSlot = remainingLength > 0 ? slotsByBlock[firstBlock] : 0;
      rows[2 * file] = remainingLength;
      rows[2 * file + 1] =
          creationRanks[file] | firstSlot << FIELD_BITS | (long) firstBlock << (2 * FIELD_BITS);
      for (int block = cumulativeBlockCounts[file]; remainingLength > 0; block++) {
        lengthsBySlot[slotsByBlock[block]] = (int) Math.min(remainingLength, BLOCK_SIZE);
        remainingLength -= BLOCK_SIZE;
      }
    }
  }

  long getFileCount() {
    return periodCount * periodFileCount;
  }

  long getTotalBlockCount() {
    return periodCount * getPeriodBlockCount();
  }

  int getPeriodBlockCount() {
    return slotsByBlock.length;
  }

  /** Returns the total length of the files before {@code fileIndex}. */
  long getCumulativeLength(long fileIndex) {
    return fileIndex / periodFileCount * cumulativeLengths[periodFileCount]
        + cumulativeLengths[(int) (fileIndex % periodFileCount)];
  }

  /** Reusable view of one file. It loads the row at once, so the cache miss overlaps other work. */
  final class Row {
    private long period;
    private long length;
    private long fields;

    void selectFile(long fileIndex) {
      period = fileIndex / periodFileCount;
      int file = (int) (fileIndex - period * periodFileCount);
      length = rows[2 * file];
      fields = rows[2 * file + 1];
    }

    long getLength() {
      return length;
    }

    long getCreationRank() {
      return period * periodFileCount + (fields & FIELD_MASK);
    }

    long getBlockSlot(int blockIndex) {
      return period * getPeriodBlockCount()
          + (blockIndex == 0
              ? (fields >>> FIELD_BITS) & FIELD_MASK
              : slotsByBlock[(int) (fields >>> (2 * FIELD_BITS)) + blockIndex]);
    }
  }

  /** Looks up ascending IDs. The loop of loads is minimal, so that their cache misses overlap. */
  void getBlockLengths(long[] blockIds, int count, int[] lengths) {
    int[] table = lengthsBySlot;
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

  int getBlockLength(int slotInPeriod) {
    return lengthsBySlot[slotInPeriod];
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
