package io.qjfs.blocks.table;

import io.qjfs.blocks.memory.LazyRegion;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.RegionSource;
import java.util.function.LongConsumer;
import org.agrona.BitUtil;

/**
 * The row arrays of a {@link SparseTable}. Each segment is a hash table with bidirectional linear
 * probing: rows are sorted by key, and no free position lies between a row and its home position.
 * Callers provide the synchronization.
 *
 * <p>Memory is a sequence of layers, each with 16 positions of every segment. A segment therefore
 * grows and shrinks in place, and the used memory is contiguous.
 *
 * <p>A row's first word is not zero. Its key is in the high bits of the second word, and in a wide
 * row continues in the low bits of the third.
 */
public final class SparseSegments implements AutoCloseable {
  static final int SEGMENT_BITS = 16;
  public static final int SEGMENT_COUNT = 1 << SEGMENT_BITS;
  static final int LAYER_POSITIONS = 16;
  static final int MAX_CAPACITY = 1 << 18;

  // A key consists of these two parts. The first determines the home position.
  static final int REMAINDER_BITS = 26;
  static final int HIGH_ID_BITS = 21;
  public static final long HIGH_ID_MASK = (1L << HIGH_ID_BITS) - 1;
  static final int REMAINDER_SHIFT = Long.SIZE - REMAINDER_BITS;

  private static final int LAYER_SHIFT = Integer.numberOfTrailingZeros(LAYER_POSITIONS);

  /** Spreads a segment over the cache sets, and is a multiple of the page size. */
  private static final int LAYER_PADDING_BYTES = 4096;

  private static final ThreadLocal<RehashBuffers> REHASH_BUFFERS =
      ThreadLocal.withInitial(RehashBuffers::new);

  private static final class RehashBuffers {
    long[] words = new long[0];

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("unused")
    long prefetchedSum;

    // Per cluster: the sum of home position minus row index, and the number of rows.
    long[] offsetSums = new long[0];
    int[] rowCounts = new int[0];

    void ensureCapacity(int rowCount) {
      if (rowCounts.length < rowCount) {
        rowCounts = new int[2 * rowCount];
        offsetSums = new long[rowCounts.length];
        words = new long[3 * rowCounts.length];
      }
    }
  }

  private final boolean isWide;
  private final int rowWords;
  private final long layerBytes;
  private final LazyRegion region;

  SparseSegments(RegionSource regions, boolean isWide) {
    this.isWide = isWide;
    rowWords = isWide ? 3 : 2;
    layerBytes =
        (long) SEGMENT_COUNT * LAYER_POSITIONS * rowWords * Long.BYTES + LAYER_PADDING_BYTES;
    region =
        new LazyRegion(regions, isWide ? "wide-rows" : "narrow-rows", getSizeBytes(MAX_CAPACITY));
  }

  /** Must happen before any access to a position below {@code capacity}. */
  void reserveCapacity(int capacity) {
    region.ensureReserved().preparePages(0, getSizeBytes(capacity));
  }

  /** Opens the retained rows, and frees the layers that follow {@code capacity} positions. */
  void truncateAt(int capacity) {
    region.truncateAt(getSizeBytes(capacity));
  }

  long getSizeBytes(int capacity) {
    return (capacity >>> LAYER_SHIFT) * layerBytes;
  }

  long getRowAddress(int segment, int position) {
    long rowIndex = (long) segment * LAYER_POSITIONS + (position & (LAYER_POSITIONS - 1));
    return region.getAddress() + getSizeBytes(position) + rowIndex * rowWords * Long.BYTES;
  }

  static int getHomePosition(long key, int capacity) {
    return (int) (((key >>> HIGH_ID_BITS) * capacity) >>> REMAINDER_BITS);
  }

  long getKey(long rowAddress) {
    long key = NativeMemory.getLong(rowAddress + Long.BYTES) >>> REMAINDER_SHIFT << HIGH_ID_BITS;
    return isWide ? key | (NativeMemory.getLong(rowAddress + 2 * Long.BYTES) & HIGH_ID_MASK) : key;
  }

  /** Returns -1 for a position that is free or out of bounds. */
  private long getKeyAt(int segment, int capacity, int position) {
    if (position < 0 || position >= capacity) {
      return -1;
    }
    long rowAddress = getRowAddress(segment, position);
    return NativeMemory.getLong(rowAddress) == 0 ? -1 : getKey(rowAddress);
  }

  /** Returns -1 if the key is absent. Terminates also while another thread moves rows. */
  int findPosition(int segment, int capacity, long key) {
    int position = getHomePosition(key, capacity);
    long foundKey = getKeyAt(segment, capacity, position);
    int step = Long.signum(key - foundKey);
    while (foundKey >= 0 && (key - foundKey) * step > 0) {
      position += step;
      foundKey = getKeyAt(segment, capacity, position);
    }
    return foundKey == key ? position : -1;
  }

  /** Passes the keys from {@code minKey} through {@code maxKey}. */
  void visitKeys(int segment, int capacity, long minKey, long maxKey, LongConsumer visitor) {
    int position = getHomePosition(minKey, capacity);
    while (getKeyAt(segment, capacity, position - 1) >= minKey) {
      position--;
    }
    for (int lastHome = getHomePosition(maxKey, capacity); position < capacity; position++) {
      long key = getKeyAt(segment, capacity, position);
      if (key > maxKey || (key < 0 && position >= lastHome)) {
        return;
      }
      if (key >= minKey) {
        visitor.accept(key);
      }
    }
  }

  /** Moves rows to make room for an absent key, and returns its position. One must be free. */
  int openPosition(int segment, int capacity, long key) {
    int position = getHomePosition(key, capacity);
    if (getKeyAt(segment, capacity, position) < 0) {
      return position;
    }
    while (Long.compareUnsigned(getKeyAt(segment, capacity, position), key) < 0) {
      position++;
    }
    while (getKeyAt(segment, capacity, position - 1) > key) {
      position--;
    }
    for (int distance = 0; distance < capacity; distance++) {
      int right = position + distance;
      if (right < capacity && NativeMemory.getLong(getRowAddress(segment, right)) == 0) {
        return moveFreePosition(segment, right, position);
      }
      int left = position - 1 - distance;
      if (left >= 0 && NativeMemory.getLong(getRowAddress(segment, left)) == 0) {
        return moveFreePosition(segment, left, position - 1);
      }
    }
    throw new IllegalStateException("The segment has no free position: capacity=" + capacity);
  }

  /** Frees a position, and moves the rows that it would separate from their home positions. */
  void freePosition(int segment, int capacity, int position) {
    int step = isDisplaced(segment, capacity, position + 1, 1) ? 1 : -1;
    int lastPosition = position;
    while (isDisplaced(segment, capacity, lastPosition + step, step)) {
      lastPosition += step;
    }
    NativeMemory.putLong(
        getRowAddress(segment, moveFreePosition(segment, position, lastPosition)), 0);
  }

  private boolean isDisplaced(int segment, int capacity, int position, int direction) {
    long key = getKeyAt(segment, capacity, position);
    return key >= 0 && (position - getHomePosition(key, capacity)) * direction > 0;
  }

  /** Shifts the rows up to {@code targetPosition} toward {@code freePosition}. */
  private int moveFreePosition(int segment, int freePosition, int targetPosition) {
    int step = Integer.signum(targetPosition - freePosition);
    long freeAddress = getRowAddress(segment, freePosition);
    for (int position = freePosition; position != targetPosition; position += step) {
      long rowAddress = getRowAddress(segment, position + step);
      storeRow(
          freeAddress,
          NativeMemory.getLong(rowAddress),
          NativeMemory.getLong(rowAddress + Long.BYTES),
          getThirdWord(rowAddress));
      freeAddress = rowAddress;
    }
    return targetPosition;
  }

  /** Returns 0 unless the rows are wide. */
  long getThirdWord(long rowAddress) {
    return isWide ? NativeMemory.getLong(rowAddress + 2 * Long.BYTES) : 0;
  }

  void storeRow(long rowAddress, long firstWord, long secondWord, long thirdWord) {
    NativeMemory.putLong(rowAddress, firstWord);
    NativeMemory.putLong(rowAddress + Long.BYTES, secondWord);
    if (isWide) {
      NativeMemory.putLong(rowAddress + 2 * Long.BYTES, thirdWord);
    }
  }

  /** Redistributes a segment's rows, with each cluster centered on its rows' home positions. */
  void rehashSegment(int segment, int oldCapacity, int newCapacity) {
    RehashBuffers buffers = REHASH_BUFFERS.get();
    buffers.ensureCapacity(oldCapacity + 1);
    long[] words = buffers.words;
    buffers.prefetchedSum = prefetchSegment(segment, oldCapacity);
    int rowCount = extractRows(segment, oldCapacity, words);
    int clusterCount = computeClusters(buffers, rowCount, newCapacity);
    int rowIndex = 0;
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      int clusterSize = buffers.rowCounts[cluster];
      int offset = Math.clamp(buffers.offsetSums[cluster] / clusterSize, 0, newCapacity - rowCount);
      for (int endIndex = rowIndex + clusterSize; rowIndex < endIndex; rowIndex++) {
        storeRow(
            getRowAddress(segment, rowIndex + offset),
            words[3 * rowIndex],
            words[3 * rowIndex + 1],
            words[3 * rowIndex + 2]);
      }
    }
  }

  /** Overlaps the cache misses, which no hardware prefetcher predicts across layers. */
  private long prefetchSegment(int segment, int capacity) {
    long sum = 0;
    long stride = layerBytes;
    long start = getRowAddress(segment, 0);
    long end = start + getSizeBytes(capacity);
    for (int offset = 0;
        offset < LAYER_POSITIONS * rowWords * Long.BYTES;
        offset += BitUtil.CACHE_LINE_LENGTH) {
      for (long address = start + offset; address < end; address += stride) {
        sum += NativeMemory.getLong(address);
      }
    }
    return sum;
  }

  /** Moves the rows to {@code words}, three elements each, and returns their number. */
  private int extractRows(int segment, int capacity, long[] words) {
    int rowCount = 0;
    for (int position = 0; position < capacity; position++) {
      long rowAddress = getRowAddress(segment, position);
      long word = NativeMemory.getLong(rowAddress);
      words[3 * rowCount] = word;
      words[3 * rowCount + 1] = NativeMemory.getLong(rowAddress + Long.BYTES);
      words[3 * rowCount + 2] = getThirdWord(rowAddress);
      NativeMemory.putLong(rowAddress, 0);
      rowCount += Long.signum(word) & 1;
    }
    return rowCount;
  }

  /** Merges overlapping clusters (the pool adjacent violators algorithm) and returns the count. */
  private static int computeClusters(RehashBuffers buffers, int rowCount, int capacity) {
    long[] offsetSums = buffers.offsetSums;
    int[] rowCounts = buffers.rowCounts;
    int clusterCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long key = buffers.words[3 * rowIndex + 1] >>> REMAINDER_SHIFT << HIGH_ID_BITS;
      long offsetSum = (long) getHomePosition(key, capacity) - rowIndex;
      int clusterSize = 1;
      while (clusterCount > 0
          && offsetSums[clusterCount - 1] * clusterSize
              >= offsetSum * rowCounts[clusterCount - 1]) {
        clusterCount--;
        offsetSum += offsetSums[clusterCount];
        clusterSize += rowCounts[clusterCount];
      }
      offsetSums[clusterCount] = offsetSum;
      rowCounts[clusterCount++] = clusterSize;
    }
    return clusterCount;
  }

  /** Returns the layer that follows {@code capacity} positions to the operating system. */
  void releaseLayer(int capacity) {
    region.ensureReserved().releasePages(getSizeBytes(capacity), layerBytes);
  }

  @Override
  public void close() {
    region.close();
  }
}
