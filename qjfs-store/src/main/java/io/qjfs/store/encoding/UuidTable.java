package io.qjfs.store.encoding;

import io.qjfs.common.memory.NativeMemory;
import java.util.Arrays;

/**
 * The distinct UUIDs in the names of one leaf, while that leaf is written. The files of one job
 * usually have the same. In the leaf, the slots follow the entries in descending order. Reusable;
 * not thread-safe.
 */
public final class UuidTable {
  public static final int SLOT_BYTES = 2 * Long.BYTES;

  private long[] words = new long[16];
  private int slotCount;

  public static long getSlotAddress(long leafEnd, int slot) {
    return leafEnd - (slot + 1L) * SLOT_BYTES;
  }

  public int getSlotCount() {
    return slotCount;
  }

  public int getSizeBytes() {
    return slotCount * SLOT_BYTES;
  }

  /** Removes the slots from {@code firstSlot} on. */
  public void truncateSlots(int firstSlot) {
    slotCount = firstSlot;
  }

  /** Reads the slots between the end of a leaf's entries and the end of the leaf. */
  public void readFrom(long entriesEnd, long leafEnd) {
    slotCount = 0;
    for (long address = leafEnd - SLOT_BYTES; address >= entriesEnd; address -= SLOT_BYTES) {
      addSlot(NativeMemory.getLong(address), NativeMemory.getLong(address + Long.BYTES));
    }
  }

  public void writeTo(long leafEnd) {
    for (int slot = 0; slot < slotCount; slot++) {
      NativeMemory.putLong(getSlotAddress(leafEnd, slot), words[2 * slot]);
      NativeMemory.putLong(getSlotAddress(leafEnd, slot) + Long.BYTES, words[2 * slot + 1]);
    }
  }

  /** Keeps the slots whose bits are set, in their order. */
  public void retainSlots(long slotMask) {
    slotCount = 0;
    for (long mask = slotMask; mask != 0; mask &= mask - 1) {
      int slot = Long.numberOfTrailingZeros(mask);
      addSlot(words[2 * slot], words[2 * slot + 1]);
    }
  }

  int findOrAddSlot(long firstWord, long secondWord) {
    for (int slot = 0; slot < slotCount; slot++) {
      if (words[2 * slot] == firstWord && words[2 * slot + 1] == secondWord) {
        return slot;
      }
    }
    return addSlot(firstWord, secondWord);
  }

  private int addSlot(long firstWord, long secondWord) {
    if (2 * slotCount == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    words[2 * slotCount] = firstWord;
    words[2 * slotCount + 1] = secondWord;
    return slotCount++;
  }
}
