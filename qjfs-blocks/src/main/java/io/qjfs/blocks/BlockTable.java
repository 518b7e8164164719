package io.qjfs.blocks;

import static io.qjfs.blocks.SpinLocks.LOCK_BIT;
import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Off-heap rows of 85 bits, indexed by slot: a 64-bit word and a 21-bit extension.
 *
 * <pre>
 * 32-byte group: | word 0 | word 1 | word 2 | extension 0 | extension 1 | extension 2 | lock |
 * bits:          |   64   |   64   |   64   |     21      |     21      |     21      |  1   |
 * </pre>
 *
 * <p>A row and its lock share a cache line. Writers hold the group's lock; readers need none. A
 * zero word marks a free slot. Thread-safe.
 */
final class BlockTable implements RowTable, AutoCloseable {
  static final int EXTENSION_BITS = 21;
  static final long EXTENSION_MASK = (1L << EXTENSION_BITS) - 1;

  /** Slots that share one occupancy counter. */
  static final int PAGE_SLOTS = 1536;

  private static final int GROUP_SLOTS = 3;
  private static final int GROUP_BYTES = 32;
  static final int MIN_ROW_BYTES = GROUP_BYTES / GROUP_SLOTS;
  private static final int EXTENSIONS_OFFSET = 24;
  private static final long MIN_PARALLEL_PAGE_COUNT = 1024;

  private static final VarHandle INT = ValueLayout.JAVA_INT.varHandle();

  private final NativeRegion rowRegion =
      NativeRegion.reserve(getWordOffset(BlockIds.SLOT_COUNT + PAGE_SLOTS));
  private final NativeRegion pageRegion =
      NativeRegion.reserve(getPageOffset(BlockIds.SLOT_COUNT + PAGE_SLOTS));

  /** Preceded by one group that stays free. */
  private final long baseAddress = rowRegion.getAddress() + GROUP_BYTES;

  private final MemorySegment pageCounts = pageRegion.getSegment();
  private final LapColumn highLaps = new LapColumn();
  private final AtomicLong slotLimit = new AtomicLong();
  private final LongAdder usedSlotCount = new LongAdder();
  private volatile boolean isCounting;

  /** Returns the address of the word of {@code slot}, which identifies its row. */
  long getRowAddress(long slot) {
    return baseAddress + getWordOffset(slot);
  }

  private static long getWordOffset(long slot) {
    return (slot + slot / GROUP_SLOTS) * Long.BYTES;
  }

  private static long getPageOffset(long slot) {
    return slot / PAGE_SLOTS * Integer.BYTES;
  }

  private static int getExtensionShift(long rowAddress) {
    return (((int) rowAddress & (GROUP_BYTES - 1)) >>> 3) * EXTENSION_BITS;
  }

  static long getWord(long rowAddress) {
    long word = NativeMemory.getLong(rowAddress);
    VarHandle.acquireFence();
    return word;
  }

  /** Maps no page for a slot beyond the limit. */
  long getWordOrZero(long slot) {
    return slot < getSlotLimit() ? getWord(getRowAddress(slot)) : 0;
  }

  /**
   * Loads the rows of {@code count} blocks and returns an unspecified value. The loop of loads is
   * minimal, because the processor overlaps only the misses within its instruction window.
   *
   * @param rowAddresses receives the addresses; that of a free row for a slot beyond the limit
   */
  long prefetchRows(long[] blockIds, int count, long[] rowAddresses) {
    long limit = getSlotLimit();
    for (int i = 0; i < count; i++) {
      long slot = BlockIds.getSlot(blockIds[i]);
      rowAddresses[i] = slot < limit ? getRowAddress(slot) : baseAddress - GROUP_BYTES;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += NativeMemory.getLong(rowAddresses[i]);
    }
    return sum + highLaps.prefetchValues(blockIds, count, limit);
  }

  static long getExtension(long rowAddress) {
    long extensions = NativeMemory.getLong(rowAddress | EXTENSIONS_OFFSET);
    return (extensions >>> getExtensionShift(rowAddress)) & EXTENSION_MASK;
  }

  /** Requires the row's lock. */
  static void setWord(long rowAddress, long word) {
    VarHandle.releaseFence();
    NativeMemory.putLong(rowAddress, word);
  }

  /** Requires the row's lock. */
  private static void setExtension(long rowAddress, long extension) {
    long address = rowAddress | EXTENSIONS_OFFSET;
    int shift = getExtensionShift(rowAddress);
    long otherBits = NativeMemory.getLong(address) & ~(EXTENSION_MASK << shift);
    NativeMemory.putLong(address, otherBits | (extension << shift));
  }

  /** Stores {@code word} if the row is unlocked and has the expected content. */
  static boolean tryReplaceWord(
      long rowAddress, long expectedWord, long expectedExtension, long word) {
    long address = rowAddress | EXTENSIONS_OFFSET;
    long unlocked = NativeMemory.getLong(address) & ~LOCK_BIT;
    if (((unlocked >>> getExtensionShift(rowAddress)) & EXTENSION_MASK) != expectedExtension
        || !NativeMemory.compareAndSetLong(address, unlocked, unlocked | LOCK_BIT)) {
      return false;
    }
    boolean isUnchanged = NativeMemory.getLong(rowAddress) == expectedWord;
    if (isUnchanged) {
      NativeMemory.putLong(rowAddress, word);
    }
    VarHandle.releaseFence();
    NativeMemory.putLong(address, unlocked);
    return isUnchanged;
  }

  static void lockRow(long rowAddress) {
    SpinLocks.lockWord(rowAddress | EXTENSIONS_OFFSET);
  }

  static void unlockRow(long rowAddress) {
    SpinLocks.unlockWord(rowAddress | EXTENSIONS_OFFSET);
  }

  /** Returns the ID of the block in a used slot. Without the lock, it may mix two versions. */
  long getBlockId(long slot, long word) {
    return BlockIds.composeId(
        (highLaps.getValue(slot) << RowFormat.LAP_BITS) | RowFormat.getLowLap(word), slot);
  }

  /** Returns whether the slot of {@code blockId}, which has {@code word}, holds that block. */
  boolean isRowOf(long blockId, long word) {
    return word != 0 && getBlockId(BlockIds.getSlot(blockId), word) == blockId;
  }

  /** Compares the part of the lap that the row does not hold. The slot is below the limit. */
  boolean matchesHighLap(long blockId) {
    return highLaps.getValue(BlockIds.getSlot(blockId))
        == BlockIds.getLap(blockId) >>> RowFormat.LAP_BITS;
  }

  /** Returns whether a block with this lap needs no memory beyond its slot. */
  boolean isKnownLap(long lap) {
    return highLaps.isKnownValue(lap >>> RowFormat.LAP_BITS);
  }

  /** The length and the lap may mix two versions. */
  @Override
  public boolean readRow(long blockId, Row row) {
    long slot = BlockIds.getSlot(blockId);
    long word = getWordOrZero(slot);
    if (!isRowOf(blockId, word)) {
      return false;
    }
    copyRow(blockId, word, row);
    return true;
  }

  private void copyRow(long blockId, long word, Row row) {
    row.blockId = blockId;
    row.address = getRowAddress(BlockIds.getSlot(blockId));
    row.word = word;
    row.extension = getExtension(row.address);
    row.generationStamp = INITIAL_GENERATION_STAMP;
  }

  @Override
  public boolean lockExistingRow(long blockId, Row row) {
    if (BlockIds.getSlot(blockId) < getSlotLimit() && isRowOf(blockId, lockSlot(blockId, row))) {
      return true;
    }
    row.releaseLock();
    return false;
  }

  /** Locks and copies the block's slot, which is below the limit, and returns its word. */
  long lockSlot(long blockId, Row row) {
    long rowAddress = getRowAddress(BlockIds.getSlot(blockId));
    row.acquireLock(this, rowAddress | EXTENSIONS_OFFSET);
    copyRow(blockId, getWord(rowAddress), row);
    return row.word;
  }

  @Override
  public long chooseRowStamp(long blockId, long generationStamp) {
    return INITIAL_GENERATION_STAMP;
  }

  @Override
  public void writeRow(Row row, long word, long extension, long rowStamp) {
    storeRow(row.blockId, row.address, word, extension);
  }

  /** Stores a locked row. {@code word} lacks the lap. */
  void storeRow(long blockId, long rowAddress, long word, long extension) {
    long slot = BlockIds.getSlot(blockId);
    long lap = BlockIds.getLap(blockId);
    if (NativeMemory.getLong(rowAddress) == 0) {
      highLaps.setValue(slot, lap >>> RowFormat.LAP_BITS);
      if (isCounting) {
        addUsedSlots(slot, 1);
      }
    }
    setExtension(rowAddress, extension);
    setWord(rowAddress, word | RowFormat.encodeLowLap(lap));
  }

  @Override
  public void removeRow(Row row) {
    if (isCounting) {
      addUsedSlots(BlockIds.getSlot(row.blockId), -1);
    }
    setWord(row.address, 0);
  }

  /** Computes the occupancy, which the loading threads skip in order to share no cache line. */
  void finishLoad() {
    long pageCount = getSlotLimit() / PAGE_SLOTS;
    LongStream pages = LongStream.range(0, pageCount);
    (pageCount < MIN_PARALLEL_PAGE_COUNT ? pages : pages.parallel()).forEach(this::countPage);
    isCounting = true;
  }

  private void countPage(long page) {
    long firstSlot = page * PAGE_SLOTS;
    int blockCount = 0;
    for (long slot = firstSlot; slot < firstSlot + PAGE_SLOTS; slot++) {
      blockCount += getWord(getRowAddress(slot)) == 0 ? 0 : 1;
    }
    addUsedSlots(firstSlot, blockCount);
  }

  /** Returns a page boundary above every slot that has been used. */
  long getSlotLimit() {
    return slotLimit.get();
  }

  /** Raises the slot limit above {@code slot}. Returns whether it changed. */
  boolean includeSlot(long slot) {
    if (slot < slotLimit.get()) {
      return false;
    }
    slotLimit.accumulateAndGet((slot / PAGE_SLOTS + 1) * PAGE_SLOTS, Math::max);
    return true;
  }

  /** Keeps the page faults of further growth off the calling thread. */
  void pretouchRows() {
    rowRegion.pretouchAfter(getWordOffset(getSlotLimit()));
  }

  /** Adjusts the occupancy of the page that contains {@code slot}. */
  private void addUsedSlots(long slot, int delta) {
    int _ = (int) INT.getAndAdd(pageCounts, getPageOffset(slot), delta);
    usedSlotCount.add(delta);
  }

  long getUsedSlotCount() {
    return usedSlotCount.sum();
  }

  /** Returns the first free slot at or after {@code firstSlot}, skipping full pages. */
  long findFreeSlot(long firstSlot) {
    long slot = firstSlot;
    long limit = getSlotLimit();
    while (slot < limit) {
      long pageEnd = (slot / PAGE_SLOTS + 1) * PAGE_SLOTS;
      if ((int) INT.getOpaque(pageCounts, getPageOffset(slot)) < PAGE_SLOTS) {
        for (; slot < pageEnd; slot++) {
          if (getWord(getRowAddress(slot)) == 0) {
            return slot;
          }
        }
      }
      slot = pageEnd;
    }
    return slot;
  }

  long getUsedBytes() {
    long limit = getSlotLimit();
    return getWordOffset(limit) + getPageOffset(limit) + highLaps.getUsedBytes(limit);
  }

  @Override
  public void close() {
    rowRegion.close();
    pageRegion.close();
    highLaps.close();
  }
}
