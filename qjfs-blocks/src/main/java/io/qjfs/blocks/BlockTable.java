package io.qjfs.blocks;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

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
final class BlockTable implements AutoCloseable {
  static final int EXTENSION_BITS = 21;
  static final long EXTENSION_MASK = (1L << EXTENSION_BITS) - 1;

  /** Slots that share one occupancy counter. */
  static final int PAGE_SLOTS = 1536;

  private static final int GROUP_SLOTS = 3;
  private static final int GROUP_BYTES = 32;
  private static final int EXTENSIONS_OFFSET = 24;
  private static final long LOCK_BIT = Long.MIN_VALUE;
  private static final int MAX_SPIN_COUNT = 200;
  private static final long LOCK_BACKOFF_NANOS = 20_000;

  private static final VarHandle INT = ValueLayout.JAVA_INT.varHandle();

  private final NativeRegion rowRegion =
      NativeRegion.reserve(getWordOffset(BlockIds.SLOT_COUNT + PAGE_SLOTS));
  private final NativeRegion pageRegion =
      NativeRegion.reserve(getPageOffset(BlockIds.SLOT_COUNT + PAGE_SLOTS));

  /** Preceded by one group that stays free. */
  private final long baseAddress = rowRegion.getAddress() + GROUP_BYTES;

  private final MemorySegment pageCounts = pageRegion.getSegment();
  private final AtomicLong slotLimit = new AtomicLong();
  private final LongAdder usedSlotCount = new LongAdder();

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
    return sum;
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
  static void setExtension(long rowAddress, long extension) {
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

  /** Not reentrant. A thread holds at most one row lock. */
  static void lockRow(long rowAddress) {
    long address = rowAddress | EXTENSIONS_OFFSET;
    if (!tryLock(address)) {
      awaitLock(address);
    }
  }

  private static boolean tryLock(long address) {
    long unlocked = NativeMemory.getLong(address) & ~LOCK_BIT;
    return NativeMemory.compareAndSetLong(address, unlocked, unlocked | LOCK_BIT);
  }

  private static void awaitLock(long address) {
    for (long attempt = 0; !tryLock(address); attempt++) {
      if (attempt < MAX_SPIN_COUNT) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(LOCK_BACKOFF_NANOS);
      }
    }
  }

  static void unlockRow(long rowAddress) {
    long address = rowAddress | EXTENSIONS_OFFSET;
    VarHandle.releaseFence();
    NativeMemory.putLong(address, NativeMemory.getLong(address) & ~LOCK_BIT);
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
  void addUsedSlots(long slot, int delta) {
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
    return getWordOffset(getSlotLimit()) + getPageOffset(getSlotLimit());
  }

  @Override
  public void close() {
    rowRegion.close();
    pageRegion.close();
  }
}
