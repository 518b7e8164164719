package io.qjfs.blocks.table;

import static io.qjfs.blocks.memory.SpinLocks.LOCK_BIT;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.memory.SpinLocks;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
public final class BlockTable implements RowTable, AutoCloseable {

  /** Slots that share one occupancy counter. */
  public static final int PAGE_SLOTS = 1536;

  public static final int GROUP_SLOTS = 3;
  public static final int GROUP_BYTES = 32;
  public static final int MIN_ROW_BYTES = GROUP_BYTES / GROUP_SLOTS;
  public static final int EXTENSIONS_OFFSET = 24;
  private static final long MIN_PARALLEL_PAGE_COUNT = 1024;

  private static final VarHandle INT = ValueLayout.JAVA_INT.varHandle();

  private final NativeRegion rowRegion;
  private final NativeRegion pageRegion;

  /** Preceded by one group that stays free. */
  private final long baseAddress;

  private final MemorySegment pageCounts;
  private final WrapCountColumn highWrapCounts;
  private final AtomicLong slotLimit = new AtomicLong();
  private final LongAdder usedSlotCount = new LongAdder();
  private volatile boolean isCounting;

  /** Null unless some retained rows may still await their adoption. */
  private volatile @Nullable PendingRows pendingRows;

  private @Nullable PendingRows ownedPendingRows;

  /** By page: its retained occupancy, less the rows that have been adopted. */
  private int[] unconfirmedCounts = new int[0];

  public BlockTable(RegionSource regions) {
    rowRegion = regions.openRegion("blocks", getWordOffset(BlockIds.SLOT_COUNT + PAGE_SLOTS));
    baseAddress = rowRegion.getAddress() + GROUP_BYTES;
    pageRegion = regions.openRegion("page-counts", getPageOffset(BlockIds.SLOT_COUNT + PAGE_SLOTS));
    pageCounts = pageRegion.getSegment();
    highWrapCounts = new WrapCountColumn(regions);
  }

  /** Returns the address of the word of {@code slot}, which identifies its row. */
  public long getRowAddress(long slot) {
    PendingRows pending = pendingRows;
    if (pending != null) {
      adoptGroup(pending, slot);
    }
    return getPendingRowAddress(slot);
  }

  /** Like {@link #getRowAddress}, for a caller that reads the page from {@code firstSlot} on. */
  public long getPageAddress(long firstSlot) {
    PendingRows pending = pendingRows;
    if (pending != null) {
      pending.adoptUnit(firstSlot / PAGE_SLOTS, null);
    }
    return getPendingRowAddress(firstSlot);
  }

  /** Like {@link #getRowAddress}, but does not adopt a retained row. */
  public long getPendingRowAddress(long slot) {
    return baseAddress + getWordOffset(slot);
  }

  private static void adoptGroup(PendingRows pending, long slot) {
    pending.adoptPart(slot / PAGE_SLOTS, (int) (slot % PAGE_SLOTS) / GROUP_SLOTS);
  }

  public static long getWordOffset(long slot) {
    return (slot + slot / GROUP_SLOTS) * Long.BYTES;
  }

  private static long getPageOffset(long slot) {
    return slot / PAGE_SLOTS * Integer.BYTES;
  }

  private static int getExtensionShift(long rowAddress) {
    return (((int) rowAddress & (GROUP_BYTES - 1)) >>> 3) * RowFormat.EXTENSION_BITS;
  }

  public static long getWord(long rowAddress) {
    long word = NativeMemory.getLong(rowAddress);
    VarHandle.acquireFence();
    return word;
  }

  /** Copies the words of the page that starts at {@code firstSlot}. */
  public void copyWords(long firstSlot, long[] words) {
    long address = getPageAddress(firstSlot);
    for (int i = 0; i < PAGE_SLOTS; i += GROUP_SLOTS, address += GROUP_BYTES) {
      words[i] = NativeMemory.getLong(address);
      words[i + 1] = NativeMemory.getLong(address + Long.BYTES);
      words[i + 2] = NativeMemory.getLong(address + 2 * Long.BYTES);
    }
    VarHandle.acquireFence();
  }

  /** Maps no page for a slot beyond the limit. */
  public long getWordOrZero(long slot) {
    return slot < getSlotLimit() ? getWord(getRowAddress(slot)) : 0;
  }

  /**
   * Loads the rows of {@code count} blocks and returns an unspecified value. The loop of loads is
   * minimal, because the processor overlaps only the misses within its instruction window.
   *
   * @param rowAddresses receives the addresses; that of a free row for a slot beyond the limit
   */
  public long prefetchRows(long[] blockIds, int count, long[] rowAddresses) {
    long limit = getSlotLimit();
    for (int i = 0; i < count; i++) {
      long slot = BlockIds.getSlot(blockIds[i]);
      rowAddresses[i] = slot < limit ? getPendingRowAddress(slot) : baseAddress - GROUP_BYTES;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += NativeMemory.getLong(rowAddresses[i]);
    }
    sum += highWrapCounts.prefetchValues(blockIds, count, limit);
    PendingRows pending = pendingRows;
    for (int i = 0; pending != null && i < count; i++) {
      adoptGroup(pending, BlockIds.getSlot(blockIds[i]));
    }
    return sum;
  }

  public static long getExtension(long rowAddress) {
    long extensions = NativeMemory.getLong(rowAddress | EXTENSIONS_OFFSET);
    return (extensions >>> getExtensionShift(rowAddress)) & RowFormat.EXTENSION_MASK;
  }

  /** Requires the row's lock. */
  public static void setWord(long rowAddress, long word) {
    VarHandle.releaseFence();
    NativeMemory.putLong(rowAddress, word);
  }

  /** Requires the row's lock. */
  private static void setExtension(long rowAddress, long extension) {
    long address = rowAddress | EXTENSIONS_OFFSET;
    int shift = getExtensionShift(rowAddress);
    long otherBits = NativeMemory.getLong(address) & ~(RowFormat.EXTENSION_MASK << shift);
    NativeMemory.putLong(address, otherBits | (extension << shift));
  }

  /** Stores {@code word} if the row is unlocked and has the expected content. */
  public static boolean tryReplaceWord(
      long rowAddress, long expectedWord, long expectedExtension, long word) {
    long address = rowAddress | EXTENSIONS_OFFSET;
    long unlocked = NativeMemory.getLong(address) & ~LOCK_BIT;
    if (((unlocked >>> getExtensionShift(rowAddress)) & RowFormat.EXTENSION_MASK)
            != expectedExtension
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

  public static void lockRow(long rowAddress) {
    SpinLocks.lockWord(rowAddress | EXTENSIONS_OFFSET);
  }

  public static void unlockRow(long rowAddress) {
    SpinLocks.unlockWord(rowAddress | EXTENSIONS_OFFSET);
  }

  /** Returns the ID of the block in a used slot. Without the lock, it may mix two versions. */
  public long getBlockId(long slot, long word) {
    return BlockIds.composeId(
        (highWrapCounts.getValue(slot) << RowFormat.WRAP_COUNT_BITS)
            | RowFormat.getLowWrapCount(word),
        slot);
  }

  /** Returns whether the slot of {@code blockId}, which has {@code word}, holds that block. */
  public boolean isRowOf(long blockId, long word) {
    return word != 0 && getBlockId(BlockIds.getSlot(blockId), word) == blockId;
  }

  /**
   * Compares the part of the wrap count that the row does not hold. The slot is below the limit.
   */
  public boolean matchesHighWrapCount(long blockId) {
    return highWrapCounts.getValue(BlockIds.getSlot(blockId))
        == BlockIds.getWrapCount(blockId) >>> RowFormat.WRAP_COUNT_BITS;
  }

  /** Returns whether a block with this wrap count needs no memory beyond its slot. */
  public boolean isKnownWrapCount(long wrapCount) {
    return highWrapCounts.isKnownValue(wrapCount >>> RowFormat.WRAP_COUNT_BITS);
  }

  /** The length and the wrap count may mix two versions. */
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
    row.address = getPendingRowAddress(BlockIds.getSlot(blockId));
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
  public long lockSlot(long blockId, Row row) {
    long rowAddress = getRowAddress(BlockIds.getSlot(blockId));
    row.acquireLock(rowAddress | EXTENSIONS_OFFSET, /* isSparse= */ false);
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

  /** Stores a locked row. {@code word} lacks the wrap count. */
  public void storeRow(long blockId, long rowAddress, long word, long extension) {
    long slot = BlockIds.getSlot(blockId);
    long wrapCount = BlockIds.getWrapCount(blockId);
    if (NativeMemory.getLong(rowAddress) == 0) {
      highWrapCounts.setValue(slot, wrapCount >>> RowFormat.WRAP_COUNT_BITS);
      if (isCounting) {
        addUsedSlots(slot, 1);
      }
    }
    setExtension(rowAddress, extension);
    setWord(rowAddress, word | RowFormat.encodeLowWrapCount(wrapCount));
  }

  @Override
  public void removeRow(Row row) {
    if (isCounting) {
      addUsedSlots(BlockIds.getSlot(row.blockId), -1);
    }
    setWord(row.address, 0);
  }

  public WrapCountColumn getHighWrapCounts() {
    return highWrapCounts;
  }

  /** Replaces {@link #finishLoad} for a table that is still empty. */
  public void beginCounting() {
    isCounting = true;
  }

  /** Computes the occupancy, which the loading threads skip in order to share no cache line. */
  public void finishLoad() {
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
  public long getSlotLimit() {
    return slotLimit.get();
  }

  /** Raises the slot limit above {@code slot}. Returns whether it changed. */
  public boolean includeSlot(long slot) {
    if (!isCounting) {
      preparePage(slot);
    }
    if (slot < slotLimit.get()) {
      return false;
    }
    slotLimit.accumulateAndGet((slot / PAGE_SLOTS + 1) * PAGE_SLOTS, Math::max);
    return true;
  }

  /** Keeps the page faults of further growth off the calling thread. */
  public void pretouchRows() {
    rowRegion.pretouchAfter(getWordOffset(getSlotLimit()));
    highWrapCounts.pretouchAfter(getSlotLimit());
  }

  /** Precedes the first write to the page of {@code slot} during a load. */
  public void preparePage(long slot) {
    rowRegion.preparePages(getWordOffset(slot), GROUP_BYTES);
    highWrapCounts.preparePage(slot);
  }

  /** Removes the retained rows from the slot limit on. */
  public void truncateRows() {
    rowRegion.truncateAt(GROUP_BYTES + getWordOffset(getSlotLimit()));
    highWrapCounts.truncateAt(getSlotLimit());
    pageRegion.truncateAt(getPageOffset(getSlotLimit()));
  }

  /**
   * Frees the retained slot of a block that was added after the restart point, unless it holds a
   * block through {@code lastBlockId}. Precedes {@link #beginAdoption}.
   */
  public void removeNewerRow(long slot, long lastBlockId) {
    if (slot >= getSlotLimit()) {
      return;
    }
    long rowAddress = getPendingRowAddress(slot);
    long word = getWord(rowAddress);
    // A wrap number that was assigned after the restart point will get another value.
    if (word == 0 || !highWrapCounts.hasKnownNumber(slot) || getBlockId(slot, word) > lastBlockId) {
      setWord(rowAddress, 0);
      highWrapCounts.writeNumber(slot, 0);
      int _ = (int) INT.getAndAdd(pageCounts, getPageOffset(slot), word == 0 ? 0 : -1);
    }
  }

  /**
   * Makes each access adopt the retained rows first. A unit is a page, and a part is a group. The
   * occupancy is an estimate until {@link #finishAdoption}, which can only make a search slower.
   */
  public PendingRows beginAdoption(Supplier<PendingRows.Adopter> adopterFactory) {
    unconfirmedCounts = new int[(int) (getSlotLimit() / PAGE_SLOTS)];
    MemorySegment.copy(
        pageCounts, ValueLayout.JAVA_INT, 0, unconfirmedCounts, 0, unconfirmedCounts.length);
    usedSlotCount.add(Arrays.stream(unconfirmedCounts).asLongStream().sum());
    var pending =
        new PendingRows(unconfirmedCounts.length, PAGE_SLOTS / GROUP_SLOTS, adopterFactory);
    ownedPendingRows = pending;
    pendingRows = pending;
    return pending;
  }

  /** Copies a row for its adopter, and releases a lock that a killed process has held. */
  public boolean readPendingRow(long slot, Row row) {
    long rowAddress = getPendingRowAddress(slot);
    if ((NativeMemory.getLong(rowAddress | EXTENSIONS_OFFSET) & LOCK_BIT) != 0) {
      unlockRow(rowAddress);
    }
    long word = NativeMemory.getLong(rowAddress);
    if (word != 0) {
      copyRow(getBlockId(slot, word), word, row);
    }
    return word != 0;
  }

  public void recordAdoptedSlots(int page, int usedCount) {
    unconfirmedCounts[page] -= usedCount;
  }

  /** Follows the adoption of every page. */
  public void finishAdoption() {
    pendingRows = null;
    Objects.requireNonNull(ownedPendingRows).releaseBitmap();
    for (int page = 0; page < unconfirmedCounts.length; page++) {
      addUsedSlots((long) page * PAGE_SLOTS, -unconfirmedCounts[page]);
    }
    unconfirmedCounts = new int[0];
  }

  /** Adjusts the occupancy of the page that contains {@code slot}. */
  public void addUsedSlots(long slot, int delta) {
    int _ = (int) INT.getAndAdd(pageCounts, getPageOffset(slot), delta);
    usedSlotCount.add(delta);
  }

  public long getUsedSlotCount() {
    return usedSlotCount.sum();
  }

  /** Returns the first free slot at or after {@code firstSlot}, skipping full pages. */
  public long findFreeSlot(long firstSlot) {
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

  public long getUsedBytes() {
    long limit = getSlotLimit();
    return getWordOffset(limit) + getPageOffset(limit) + highWrapCounts.getUsedBytes(limit);
  }

  @Override
  public void close() {
    rowRegion.close();
    pageRegion.close();
    Optional.ofNullable(ownedPendingRows).ifPresent(PendingRows::close);
    highWrapCounts.close();
  }
}
