package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.PackedRows;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.memory.SpinLocks;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.WrapCountColumn;
import io.qjfs.common.memory.NativeMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Converts pages of the {@link BlockTable} to and from the rows of {@link CopyFormat}. Not
 * thread-safe.
 */
final class PageImage {
  private static final int ROWS_BYTES = (int) BlockTable.getWordOffset(BlockTable.PAGE_SLOTS);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final BlockTable table;
  private final int wrapByteCount;

  /** By wrap number. The last element stands for the numbers that were assigned later. */
  private final long[] highIdBits;

  private final PackedRows rows;

  /** The groups of a page, followed by each byte of its wrap numbers. */
  private final byte[] bytes;

  /** {@code wrapValues} is the result of {@link WrapCountColumn#getValues}. */
  PageImage(BlockTable table, int[] wrapValues) {
    this.table = table;
    wrapByteCount =
        Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(wrapValues.length), Byte.SIZE);
    rows = new PackedRows(BlockTable.PAGE_SLOTS, wrapByteCount * Byte.SIZE);
    bytes = new byte[getWrapOffset(wrapByteCount)];
    highIdBits = new long[wrapValues.length + 2];
    for (int i = 0; i < wrapValues.length; i++) {
      highIdBits[i + 1] = BlockIds.composeId((long) wrapValues[i] << RowFormat.WRAP_COUNT_BITS, 0);
    }
    highIdBits[wrapValues.length + 1] = Long.MAX_VALUE;
  }

  int getMaxSizeBytes() {
    return 1 + Math.max(bytes.length, rows.getMaxSizeBytes());
  }

  /**
   * Copies a page without locks. Keeps the complete rows through {@code lastBlockId} whose word,
   * extension and wrap count belong to one version: the word is the same before and after, and in
   * between the group was unlocked with this extension.
   *
   * @param otherSlots receives each other slot that was in use
   */
  void readPage(long firstSlot, long lastBlockId, CopiedNodes nodes, LongConsumer otherSlots) {
    int arrayCount = table.getHighWrapCounts().getArrayCount();
    long pageAddress = table.getPageAddress(firstSlot);
    NativeMemory.getBytes(pageAddress, bytes, 0, ROWS_BYTES);
    VarHandle.fullFence();
    table.getHighWrapCounts().readPage(firstSlot, rows.wrapNumbers);
    lockChangedGroups(bytes, pageAddress);
    VarHandle.fullFence();
    // After the numbers have grown by a digit, the copied digits do not identify a new block.
    boolean hasWholeNumbers = table.getHighWrapCounts().getArrayCount() == arrayCount;
    filterRows(firstSlot, hasWholeNumbers ? lastBlockId : 0, nodes, otherSlots);
  }

  /** Appends the page that was last read. */
  void encodePage(ByteBuffer output, boolean isPacked) {
    if (isPacked) {
      rows.writeTo(output.put((byte) 1));
    } else {
      encodeGroups();
      encodeWrapNumbers();
      output.put((byte) 0).put(bytes);
    }
  }

  private void decodeWrapNumbers() {
    int[] numbers = rows.wrapNumbers;
    byte[] image = bytes;
    Arrays.fill(numbers, 0);
    for (int byteIndex = 0; byteIndex < wrapByteCount; byteIndex++) {
      int wrapOffset = getWrapOffset(byteIndex);
      for (int i = 0; i < numbers.length; i++) {
        numbers[i] |= (image[wrapOffset + i] & 0xff) << (byteIndex * Byte.SIZE);
      }
    }
  }

  /** Sets the lock bit in the copy of each group whose extensions have changed. */
  private static void lockChangedGroups(byte[] image, long address) {
    for (int i = BlockTable.EXTENSIONS_OFFSET; i < ROWS_BYTES; i += BlockTable.GROUP_BYTES) {
      if ((long) LONG.get(image, i) != NativeMemory.getLong(address + i)) {
        LONG.set(image, i, SpinLocks.LOCK_BIT);
      }
    }
  }

  private void filterRows(
      long firstSlot, long lastBlockId, CopiedNodes nodes, LongConsumer otherSlots) {
    byte[] image = bytes;
    long pageAddress = table.getRowAddress(firstSlot);
    int position = 0;
    for (int rowIndex = 0; rowIndex < BlockTable.PAGE_SLOTS; position += Long.BYTES) {
      int extensionsPosition = position + BlockTable.EXTENSIONS_OFFSET;
      long extensions = (long) LONG.get(image, extensionsPosition);
      boolean isLocked = extensions < 0;
      for (; position < extensionsPosition; position += Long.BYTES, rowIndex++) {
        long word = (long) LONG.get(image, position);
        long currentWord = NativeMemory.getLong(pageAddress + position);
        if (!isLocked
            && word == currentWord
            && RowFormat.isCompleteRow(word)
            && getBlockId(firstSlot, rowIndex, word) <= lastBlockId) {
          rows.words[rowIndex] = nodes.filterWord(word);
          rows.extensions[rowIndex] = (int) (extensions & RowFormat.EXTENSION_MASK);
        } else {
          rows.words[rowIndex] = 0;
          rows.extensions[rowIndex] = 0;
          rows.wrapNumbers[rowIndex] = 0;
          if (currentWord != 0) {
            otherSlots.accept(firstSlot + rowIndex);
          }
        }
        extensions >>>= RowFormat.EXTENSION_BITS;
      }
    }
  }

  /** Returns the ID of a used row of the page that was last read or written. */
  long getBlockId(long firstSlot, int rowIndex, long word) {
    return highIdBits[Math.min(rows.wrapNumbers[rowIndex], highIdBits.length - 1)]
        | BlockIds.composeId(RowFormat.getLowWrapCount(word), firstSlot + rowIndex);
  }

  /** Copies {@code input} to a free page that no other thread accesses. */
  void writePage(long firstSlot, ByteBuffer input) {
    if (input.get() != 0) {
      rows.readFrom(input);
      encodeGroups();
    } else {
      input.get(bytes);
      decodeWrapNumbers();
    }
    table.preparePage(firstSlot);
    NativeMemory.putBytes(table.getRowAddress(firstSlot), bytes, 0, ROWS_BYTES);
    table.getHighWrapCounts().writePage(firstSlot, rows.wrapNumbers);
  }

  private void encodeGroups() {
    int position = 0;
    for (int rowIndex = 0; rowIndex < BlockTable.PAGE_SLOTS; position += Long.BYTES) {
      long extensions = 0;
      for (int i = 0; i < BlockTable.EXTENSIONS_OFFSET / Long.BYTES; i++, rowIndex++) {
        LONG.set(bytes, position, rows.words[rowIndex]);
        position += Long.BYTES;
        extensions |= (long) rows.extensions[rowIndex] << (i * RowFormat.EXTENSION_BITS);
      }
      LONG.set(bytes, position, extensions);
    }
  }

  private void encodeWrapNumbers() {
    for (int byteIndex = 0; byteIndex < wrapByteCount; byteIndex++) {
      int wrapOffset = getWrapOffset(byteIndex);
      for (int i = 0; i < BlockTable.PAGE_SLOTS; i++) {
        bytes[wrapOffset + i] = (byte) (rows.wrapNumbers[i] >>> (byteIndex * Byte.SIZE));
      }
    }
  }

  private static int getWrapOffset(int byteIndex) {
    return ROWS_BYTES + byteIndex * BlockTable.PAGE_SLOTS;
  }
}
