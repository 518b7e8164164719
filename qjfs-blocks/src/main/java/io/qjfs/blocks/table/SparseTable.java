package io.qjfs.blocks.table;

import static io.qjfs.blocks.table.SparseSegments.HIGH_ID_BITS;
import static io.qjfs.blocks.table.SparseSegments.HIGH_ID_MASK;
import static io.qjfs.blocks.table.SparseSegments.LAYER_POSITIONS;
import static io.qjfs.blocks.table.SparseSegments.REMAINDER_SHIFT;
import static io.qjfs.blocks.table.SparseSegments.SEGMENT_COUNT;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.memory.SpinLocks;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table for blocks that have no slot in the {@link BlockTable}, such as imported ones.
 *
 * <pre>
 * word 0  {@link RowFormat}, with the low 6 bits of the stamp code instead of the wrap count
 * word 1  | remainder of the hash (26) | high bits of the stamp code (17) | extension (21) |
 * word 2  | stamp (43) | high bits of the ID (21) |
 * </pre>
 *
 * <p>A <em>wide</em> table holds the IDs from 2^42. Only it has word 2, and it has no stamp codes.
 *
 * <p>The rows of a segment share one lock. Readers validate the segment's version, which is odd
 * while rows move. Segments adopt a new capacity one at a time, so nothing waits for the whole
 * table.
 */
public final class SparseTable implements RowTable, AutoCloseable {
  public static final long MIN_WIDE_ID = 1L << SparseKeys.HASHED_ID_BITS;

  // A segment's header is a word with the lock and the row count, and a state word with the version
  // above the capacity.
  private static final int HEADER_BYTES = 16;
  private static final int STATE_OFFSET = 8;
  private static final long VERSION_INCREMENT = 1L << Integer.SIZE;

  /**
   * The table grows by one in {@code growthDivisor} positions when less than one in {@code
   * freeDivisor} positions of some segment is free.
   */
  private record GrowthPolicy(int freeDivisor, int growthDivisor) {}

  private static final GrowthPolicy LOADING_GROWTH = new GrowthPolicy(16, 12);

  /** Small steps, because the first segment to grow takes a page fault in every new layer. */
  private static final GrowthPolicy SERVING_GROWTH = new GrowthPolicy(128, 256);

  /** After shrinking, one in this many positions of the fullest segment is free. */
  private static final int SHRUNK_FREE_DIVISOR = 64;

  /** The table shrinks once one in this many rows has been removed. */
  private static final int SHRINK_DIVISOR = 12;

  private static final int SHRINK_STEP_POSITIONS = 1 << 18;
  private static final int POSITIONS_PER_RANGE = 4;
  private static final int MIN_PARALLEL_ROW_COUNT = 1 << 15;

  /** Most rows are at most this far from their home position. */
  private static final int PREFETCH_DISTANCE = 4;

  private final boolean isWide;
  private final SparseSegments segments;
  private final StampBases stampBases;
  private final NativeRegion headerRegion;
  private final long headersAddress;
  private final LongAdder rowCount = new LongAdder();
  private volatile GrowthPolicy growthPolicy = LOADING_GROWTH;

  // Written under this object's monitor, which a thread may acquire while it holds a segment's
  // lock.
  private volatile int targetCapacity;
  private volatile int residentCapacity;

  /** The row count from which the next shrinking is measured. Maintenance thread only. */
  private long peakRowCount;

  /** The next segment to shrink, or SEGMENT_COUNT. Maintenance thread only. */
  private int nextShrunkSegment = SEGMENT_COUNT;

  /** Null unless some retained rows may still await their adoption. */
  private volatile @Nullable PendingRows pendingRows;

  private @Nullable PendingRows ownedPendingRows;

  /** Reduces a key to the number of its range, which is a part of {@link #pendingRows}. */
  private int rangeShift;

  public SparseTable(RegionSource regions, boolean isWide, StampBases stampBases) {
    this.isWide = isWide;
    this.stampBases = stampBases;
    segments = new SparseSegments(regions, isWide);
    headerRegion =
        regions.openRegion(
            isWide ? "wide-headers" : "narrow-headers", (long) SEGMENT_COUNT * HEADER_BYTES);
    headersAddress = headerRegion.getAddress();
  }

  /**
   * Takes over the retained rows of the previous process: releases its locks and counts the rows.
   *
   * @throws IOException if that process was killed while it moved the rows of a segment
   */
  public synchronized void adoptRows() throws IOException {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      if ((getState(segment) & VERSION_INCREMENT) != 0
          || getCapacity(segment) > SparseSegments.MAX_CAPACITY) {
        throw new IOException("A segment of the sparse block table is torn: segment=" + segment);
      }
      residentCapacity = Math.max(residentCapacity, getCapacity(segment));
      SpinLocks.unlockWord(getHeaderAddress(segment));
      rowCount.add(getSegmentRowCount(segment));
    }
    targetCapacity = residentCapacity;
    growthPolicy = SERVING_GROWTH;
    segments.truncateAt(residentCapacity);
  }

  /** Makes each access adopt the retained rows first. A unit is a segment. */
  public PendingRows beginAdoption(Supplier<PendingRows.Adopter> adopterFactory) {
    int rangeCount =
        Math.max(Long.SIZE, Integer.highestOneBit(residentCapacity / POSITIONS_PER_RANGE));
    rangeShift = SparseKeys.KEY_BITS - Integer.numberOfTrailingZeros(rangeCount);
    var pending = new PendingRows(SEGMENT_COUNT, rangeCount, adopterFactory);
    ownedPendingRows = pending;
    pendingRows = pending;
    return pending;
  }

  /** Appends the IDs in some ranges of keys, for their adopter. */
  public void listPendingRows(int segment, int firstRange, int endRange, LongArrayList blockIds) {
    SpinLocks.lockWord(getHeaderAddress(segment));
    try {
      segments.visitKeys(
          segment,
          getSegmentRowCount(segment) == 0 ? 0 : getCapacity(segment),
          (long) firstRange << rangeShift,
          ((long) endRange << rangeShift) - 1,
          key -> blockIds.addLong(SparseKeys.restoreBlockId(segment, key)));
    } finally {
      SpinLocks.unlockWord(getHeaderAddress(segment));
    }
  }

  private void adoptRange(long hash) {
    PendingRows pending = pendingRows;
    if (pending != null) {
      pending.adoptPart(
          SparseKeys.getSegment(hash), (int) (SparseKeys.getKey(hash) >>> rangeShift));
    }
  }

  /** Follows the adoption of every segment. */
  public void finishAdoption() {
    pendingRows = null;
    Optional.ofNullable(ownedPendingRows).ifPresent(PendingRows::releaseBitmap);
  }

  /** Returns false if the table is certainly empty. */
  public boolean mayHaveRows() {
    return residentCapacity != 0;
  }

  private boolean mayHaveRow(long blockId) {
    return mayHaveRows() && blockId >= 0 && isWide == (blockId >= MIN_WIDE_ID);
  }

  public long getRowCount() {
    return rowCount.sum();
  }

  public long getUsedBytes() {
    return mayHaveRows()
        ? segments.getSizeBytes(residentCapacity) + headerRegion.getSizeBytes()
        : 0;
  }

  private long getHeaderAddress(int segment) {
    return headersAddress + (long) segment * HEADER_BYTES;
  }

  private long getState(int segment) {
    long state = NativeMemory.getLong(getHeaderAddress(segment) + STATE_OFFSET);
    VarHandle.acquireFence();
    return state;
  }

  private int getCapacity(int segment) {
    return (int) getState(segment);
  }

  private int getSegmentRowCount(int segment) {
    return (int) NativeMemory.getLong(getHeaderAddress(segment));
  }

  private void addRows(int segment, int delta) {
    long address = getHeaderAddress(segment);
    NativeMemory.putLong(address, NativeMemory.getLong(address) + delta);
    rowCount.add(delta);
  }

  /** Begins or ends a change that readers must not see in part. Requires the segment's lock. */
  private void incrementVersion(int segment, int capacity) {
    long version = (getState(segment) & -VERSION_INCREMENT) + VERSION_INCREMENT;
    VarHandle.releaseFence();
    NativeMemory.putLong(getHeaderAddress(segment) + STATE_OFFSET, version | capacity);
    VarHandle.releaseFence();
  }

  /**
   * Loads the probable rows of {@code count} blocks and returns an unspecified value.
   *
   * @param addresses a buffer with three elements per block
   */
  public long prefetchRows(long[] blockIds, int count, long[] addresses) {
    if (!mayHaveRows()) {
      return 0;
    }
    long sum = 0;
    int hashCount = 0;
    for (int i = 0; i < count; i++) {
      if (mayHaveRow(blockIds[i])) {
        addresses[3 * hashCount++] = SparseKeys.hashBlockId(blockIds[i]);
      }
    }
    for (int i = 0; i < count && !isWide; i++) {
      sum += stampBases.getBase(blockIds[i] & (MIN_WIDE_ID - 1), 0);
    }
    for (int i = 0; i < 3 * hashCount; i += 3) {
      addresses[i + 1] = getCapacity(SparseKeys.getSegment(addresses[i]));
    }
    for (int i = 0; i < 3 * hashCount; i += 3) {
      int segment = SparseKeys.getSegment(addresses[i]);
      int capacity = Math.max(1, (int) addresses[i + 1]);
      int position = SparseSegments.getHomePosition(SparseKeys.getKey(addresses[i]), capacity);
      addresses[i] = segments.getRowAddress(segment, Math.max(position - PREFETCH_DISTANCE, 0));
      addresses[i + 1] = segments.getRowAddress(segment, position);
      addresses[i + 2] =
          segments.getRowAddress(segment, Math.min(position + PREFETCH_DISTANCE, capacity - 1));
    }
    for (int i = 0; i < 3 * hashCount; i++) {
      sum += NativeMemory.getLong(addresses[i]);
    }
    return sum;
  }

  @Override
  public boolean readRow(long blockId, Row row) {
    if (!mayHaveRow(blockId)) {
      return false;
    }
    long hash = SparseKeys.hashBlockId(blockId);
    int segment = SparseKeys.getSegment(hash);
    adoptRange(hash);
    for (long attempt = 0; ; attempt++) {
      long state = getState(segment);
      if ((state & VERSION_INCREMENT) == 0) {
        boolean isFound = copyRow(blockId, hash, (int) state, row);
        VarHandle.acquireFence();
        if (getState(segment) == state) {
          return isFound;
        }
      }
      SpinLocks.delayRetry(attempt);
    }
  }

  private boolean copyRow(long blockId, long hash, int capacity, Row row) {
    int segment = SparseKeys.getSegment(hash);
    int position = segments.findPosition(segment, capacity, SparseKeys.getKey(hash));
    if (position < 0) {
      return false;
    }
    long address = segments.getRowAddress(segment, position);
    long word = NativeMemory.getLong(address);
    long fields = NativeMemory.getLong(address + Long.BYTES) & ((1L << REMAINDER_SHIFT) - 1);
    long stampCode =
        (fields >>> RowFormat.EXTENSION_BITS << RowFormat.WRAP_COUNT_BITS)
            | RowFormat.getLowWrapCount(word);
    row.blockId = blockId;
    row.address = address;
    row.word = word;
    row.extension = fields & RowFormat.EXTENSION_MASK;
    row.generationStamp =
        isWide
            ? segments.getThirdWord(address) >>> HIGH_ID_BITS
            : stampBases.decodeStamp(blockId, stampCode);
    return true;
  }

  @Override
  public boolean lockExistingRow(long blockId, Row row) {
    if (mayHaveRow(blockId) && lockSegment(blockId, row)) {
      return true;
    }
    row.releaseLock();
    return false;
  }

  /** Locks the row of a new block. Returns false, holding no lock, if the block exists. */
  public boolean lockNewRow(long blockId, Row row) {
    if (lockSegment(blockId, row)) {
      row.releaseLock();
      return false;
    }
    row.blockId = blockId;
    row.word = 0;
    row.extension = 0;
    return true;
  }

  private boolean lockSegment(long blockId, Row row) {
    long hash = SparseKeys.hashBlockId(blockId);
    int segment = SparseKeys.getSegment(hash);
    adoptRange(hash);
    row.acquireLock(getHeaderAddress(segment), /* isSparse= */ true);
    return copyRow(blockId, hash, getCapacity(segment), row);
  }

  @Override
  public long chooseRowStamp(long blockId, long generationStamp) {
    boolean isRepresentable =
        isWide
            ? generationStamp >>> (Long.SIZE - HIGH_ID_BITS) == 0
            : stampBases.encodeStamp(blockId, generationStamp) != StampBases.INITIAL_CODE;
    return isRepresentable ? generationStamp : INITIAL_GENERATION_STAMP;
  }

  @Override
  public void writeRow(Row row, long word, long extension, long rowStamp) {
    long stampCode = isWide ? 0 : stampBases.encodeStamp(row.blockId, rowStamp);
    long firstWord = word | RowFormat.encodeLowWrapCount(stampCode);
    if (row.word != 0 && extension == row.extension && rowStamp == row.generationStamp) {
      BlockTable.setWord(row.address, firstWord);
      return;
    }
    long hash = SparseKeys.hashBlockId(row.blockId);
    int segment = SparseKeys.getSegment(hash);
    long key = SparseKeys.getKey(hash);
    if (row.word == 0) {
      ensureFreePosition(segment);
    }
    int capacity = getCapacity(segment);
    incrementVersion(segment, capacity);
    if (row.word == 0) {
      row.address = segments.getRowAddress(segment, segments.openPosition(segment, capacity, key));
      addRows(segment, 1);
    }
    segments.storeRow(
        row.address,
        firstWord,
        (key >>> HIGH_ID_BITS << REMAINDER_SHIFT)
            | (stampCode >>> RowFormat.WRAP_COUNT_BITS << RowFormat.EXTENSION_BITS)
            | extension,
        (rowStamp << HIGH_ID_BITS) | (key & HIGH_ID_MASK));
    incrementVersion(segment, capacity);
  }

  @Override
  public void removeRow(Row row) {
    long hash = SparseKeys.hashBlockId(row.blockId);
    int segment = SparseKeys.getSegment(hash);
    int capacity = getCapacity(segment);
    int position = segments.findPosition(segment, capacity, SparseKeys.getKey(hash));
    incrementVersion(segment, capacity);
    segments.freePosition(segment, capacity, position);
    addRows(segment, -1);
    incrementVersion(segment, capacity);
  }

  private void ensureFreePosition(int segment) {
    int segmentRowCount = getSegmentRowCount(segment);
    resizeSegment(segment, segmentRowCount + segmentRowCount / growthPolicy.freeDivisor() + 1);
  }

  private synchronized void raiseTargetCapacity(int minCapacity) {
    if (minCapacity > SparseSegments.MAX_CAPACITY) {
      throw new IllegalStateException("The sparse block table is full: rowCount=" + getRowCount());
    }
    if (minCapacity > targetCapacity) {
      int capacity = roundUpCapacity(minCapacity + minCapacity / growthPolicy.growthDivisor());
      segments.reserveCapacity(capacity);
      residentCapacity = Math.max(residentCapacity, capacity);
      targetCapacity = capacity;
    }
  }

  private static int roundUpCapacity(int capacity) {
    return Math.min(
        Math.ceilDiv(capacity, LAYER_POSITIONS) * LAYER_POSITIONS, SparseSegments.MAX_CAPACITY);
  }

  /** Gives a locked segment the target capacity, which another thread may be lowering. */
  private void resizeSegment(int segment, int minCapacity) {
    int newCapacity = targetCapacity;
    while (newCapacity < minCapacity) {
      raiseTargetCapacity(minCapacity);
      newCapacity = targetCapacity;
    }
    int capacity = getCapacity(segment);
    if (capacity != newCapacity) {
      incrementVersion(segment, capacity);
      if (getSegmentRowCount(segment) > 0) {
        segments.rehashSegment(segment, capacity, newCapacity);
      }
      incrementVersion(segment, newCapacity);
    }
  }

  /** Passes the ID and the word of each row of a segment to a visitor that acquires no row lock. */
  public int visitSegment(int segment, LongLongConsumer visitor) {
    PendingRows pending = pendingRows;
    if (pending != null) {
      pending.adoptUnit(segment, null);
    }
    SpinLocks.lockWord(getHeaderAddress(segment));
    try {
      int capacity = getSegmentRowCount(segment) == 0 ? 0 : getCapacity(segment);
      for (int position = 0; position < capacity; position++) {
        long address = segments.getRowAddress(segment, position);
        long word = NativeMemory.getLong(address);
        if (word != 0) {
          visitor.accept(SparseKeys.restoreBlockId(segment, segments.getKey(address)), word);
        }
      }
      return capacity;
    } finally {
      SpinLocks.unlockWord(getHeaderAddress(segment));
    }
  }

  /** Returns the segments that may have rows, as a parallel stream if there are many rows. */
  public IntStream streamSegments() {
    IntStream stream = IntStream.range(0, mayHaveRows() ? SEGMENT_COUNT : 0);
    return getRowCount() < MIN_PARALLEL_ROW_COUNT ? stream : stream.parallel();
  }

  /** Releases the spare capacity that made the insertions of the load fast. */
  public void finishLoad() {
    growthPolicy = SERVING_GROWTH;
    if (mayHaveRows()) {
      lowerTargetCapacity();
      streamSegments().forEach(this::shrinkSegment);
      while (residentCapacity > targetCapacity) {
        releaseLayer();
      }
    }
  }

  /** Does a bounded part of the work of releasing the memory of removed rows. One thread only. */
  public void runShrinkStep() {
    if (nextShrunkSegment < SEGMENT_COUNT) {
      int segmentCount = Math.ceilDiv(SHRINK_STEP_POSITIONS, residentCapacity);
      for (int i = 0; i < segmentCount && nextShrunkSegment < SEGMENT_COUNT; i++) {
        shrinkSegment(nextShrunkSegment++);
      }
    } else if (residentCapacity > targetCapacity) {
      releaseLayer();
    } else if (mayHaveRows()) {
      long currentRowCount = getRowCount();
      peakRowCount = Math.max(peakRowCount, currentRowCount);
      if (currentRowCount == 0 || currentRowCount < peakRowCount - peakRowCount / SHRINK_DIVISOR) {
        lowerTargetCapacity();
        nextShrunkSegment = 0;
      }
    }
  }

  private synchronized void lowerTargetCapacity() {
    peakRowCount = getRowCount();
    int maxRowCount =
        IntStream.range(0, SEGMENT_COUNT).map(this::getSegmentRowCount).max().orElseThrow();
    targetCapacity =
        Math.min(targetCapacity, roundUpCapacity(maxRowCount + maxRowCount / SHRUNK_FREE_DIVISOR));
  }

  private void shrinkSegment(int segment) {
    SpinLocks.lockWord(getHeaderAddress(segment));
    try {
      if (getCapacity(segment) > targetCapacity) {
        resizeSegment(segment, getSegmentRowCount(segment));
      }
    } finally {
      SpinLocks.unlockWord(getHeaderAddress(segment));
    }
  }

  /** Requires that no segment has more than the target capacity. */
  private synchronized void releaseLayer() {
    if (residentCapacity > targetCapacity) {
      int capacity = residentCapacity - LAYER_POSITIONS;
      segments.releaseLayer(capacity);
      residentCapacity = capacity;
    }
  }

  @Override
  public void close() {
    segments.close();
    headerRegion.close();
    Optional.ofNullable(ownedPendingRows).ifPresent(PendingRows::close);
  }
}
