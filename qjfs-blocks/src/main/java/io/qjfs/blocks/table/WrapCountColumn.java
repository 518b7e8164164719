package io.qjfs.blocks.table;

import static io.qjfs.blocks.table.BlockTable.GROUP_SLOTS;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The bits of each slot's wrap count that its row has no room for. Distinct values are numbered, so
 * that a jump of the wrap count costs no more than an increment. The numbers are stored in one
 * off-heap array per digit, which exists only once some number needs it. The lowest digit is a byte
 * per slot. The others have base 6, so that the three slots with one lock share a byte.
 * Thread-safe; writers hold the row's lock.
 */
public final class WrapCountColumn implements AutoCloseable {
  private static final int RADIX = 6;

  /** By position in the group. */
  private static final int[] DIGIT_WEIGHTS = {1, RADIX, RADIX * RADIX};

  /** By a group's byte and the position in the group. */
  private static final byte[] DIGITS = new byte[GROUP_SLOTS << Byte.SIZE];

  static {
    for (int i = 0; i < DIGITS.length; i++) {
      DIGITS[i] = (byte) (i / GROUP_SLOTS / DIGIT_WEIGHTS[i % GROUP_SLOTS] % RADIX);
    }
  }

  private static final long DICTIONARY_BYTES =
      ((BlockIds.MAX_WRAP_COUNT >>> RowFormat.WRAP_COUNT_BITS) + 1) * Integer.BYTES;

  /** The value 0 has the number 0. */
  private final NativeRegion numbersByValue = NativeRegion.reserveSparse(DICTIONARY_BYTES);

  /**
   * A reader without the lock may combine the digits of two numbers, which adds at most one bit.
   */
  private final NativeRegion valuesByNumber = NativeRegion.reserveSparse(2 * DICTIONARY_BYTES);

  private final long valuesAddress = valuesByNumber.getAddress();
  private final RegionSource regions;

  private volatile int lastNumber;
  private volatile NativeRegion[] byteArrays = new NativeRegion[0];

  // Published by lastNumber and byteArrays.
  private long firstByteAddress;
  private long secondByteAddress;

  WrapCountColumn(RegionSource regions) {
    this.regions = regions;
  }

  long getValue(long slot) {
    int maxNumber = lastNumber;
    if (maxNumber == 0) {
      return 0;
    }
    long number = NativeMemory.getUnsignedByte(firstByteAddress + slot);
    if (maxNumber >= RADIX << Byte.SIZE) {
      number = readNumber(slot);
    } else if (maxNumber >>> Byte.SIZE != 0) {
      number |= getDigit(secondByteAddress, slot) << Byte.SIZE;
    }
    return NativeMemory.getInt(valuesAddress + number * Integer.BYTES);
  }

  private static int getDigit(long arrayAddress, long slot) {
    long group = slot / GROUP_SLOTS;
    int position = (int) (slot - group * GROUP_SLOTS);
    return DIGITS[NativeMemory.getUnsignedByte(arrayAddress + group) * GROUP_SLOTS + position];
  }

  private static long getOffset(int arrayIndex, long slot) {
    return arrayIndex == 0 ? slot : slot / GROUP_SLOTS;
  }

  private int readNumber(long slot) {
    NativeRegion[] arrays = byteArrays;
    int digits = 0;
    for (int i = arrays.length - 1; i > 0; i--) {
      digits = digits * RADIX + getDigit(arrays[i].getAddress(), slot);
    }
    return arrays.length == 0
        ? 0
        : (digits << Byte.SIZE) | NativeMemory.getUnsignedByte(arrays[0].getAddress() + slot);
  }

  /** Requires the row's lock. */
  public void writeNumber(long slot, int number) {
    NativeRegion[] arrays = byteArrays;
    if (arrays.length > 0) {
      NativeMemory.putByte(arrays[0].getAddress() + slot, number);
    }
    for (int i = 1, digits = number >>> Byte.SIZE; i < arrays.length; i++, digits /= RADIX) {
      long address = arrays[i].getAddress() + slot / GROUP_SLOTS;
      int change = digits % RADIX - getDigit(arrays[i].getAddress(), slot);
      int weight = DIGIT_WEIGHTS[(int) (slot % GROUP_SLOTS)];
      NativeMemory.putByte(address, NativeMemory.getUnsignedByte(address) + change * weight);
    }
  }

  /** Copies the numbers of the page that starts at {@code firstSlot}. */
  public void readPage(long firstSlot, int[] numbers) {
    NativeRegion[] arrays = byteArrays;
    Arrays.fill(numbers, 0);
    for (int i = arrays.length - 1; i > 0; i--) {
      long address = arrays[i].getAddress() + firstSlot / GROUP_SLOTS;
      for (int row = 0; row < numbers.length; address++) {
        int index = NativeMemory.getUnsignedByte(address) * GROUP_SLOTS;
        for (int position = 0; position < GROUP_SLOTS; position++, row++) {
          numbers[row] = numbers[row] * RADIX + DIGITS[index + position];
        }
      }
    }
    long address = firstByteAddress + firstSlot;
    for (int row = 0; arrays.length > 0 && row < numbers.length; row++) {
      numbers[row] = (numbers[row] << Byte.SIZE) | NativeMemory.getUnsignedByte(address + row);
    }
  }

  /** Stores the numbers of a page that no other thread accesses. */
  public void writePage(long firstSlot, int[] numbers) {
    NativeRegion[] arrays = byteArrays;
    long address = firstByteAddress + firstSlot;
    for (int row = 0; arrays.length > 0 && row < numbers.length; row++) {
      NativeMemory.putByte(address + row, numbers[row]);
    }
    for (int row = 0; arrays.length > 1 && row < numbers.length; row += GROUP_SLOTS) {
      int first = numbers[row] >>> Byte.SIZE;
      int second = numbers[row + 1] >>> Byte.SIZE;
      int third = numbers[row + 2] >>> Byte.SIZE;
      for (int i = 1; i < arrays.length; i++, first /= RADIX, second /= RADIX, third /= RADIX) {
        NativeMemory.putByte(
            arrays[i].getAddress() + (firstSlot + row) / GROUP_SLOTS,
            first % RADIX + RADIX * (second % RADIX + RADIX * (third % RADIX)));
      }
    }
  }

  /** Loads the values of {@code count} blocks and returns an unspecified value. */
  long prefetchValues(long[] blockIds, int count, long slotLimit) {
    NativeRegion[] arrays = byteArrays;
    long sum = 0;
    for (int arrayIndex = 0; arrayIndex < arrays.length; arrayIndex++) {
      long address = arrays[arrayIndex].getAddress();
      for (int i = 0; i < count; i++) {
        long slot = Math.min(BlockIds.getSlot(blockIds[i]), slotLimit);
        sum += NativeMemory.getUnsignedByte(address + getOffset(arrayIndex, slot));
      }
    }
    return sum;
  }

  /** Returns whether some slot has had {@code value}. */
  boolean isKnownValue(long value) {
    return value == 0 || getNumber(value) != 0;
  }

  private int getNumber(long value) {
    int number = NativeMemory.getInt(numbersByValue.getAddress() + value * Integer.BYTES);
    VarHandle.acquireFence();
    return number;
  }

  void setValue(long slot, long value) {
    if (getValue(slot) == value) {
      return;
    }
    if (!isKnownValue(value)) {
      addValue(value);
    }
    writeNumber(slot, getNumber(value));
  }

  /** Returns false if an earlier process has left a number that this one has not assigned. */
  boolean hasKnownNumber(long slot) {
    return readNumber(slot) <= lastNumber;
  }

  /** Returns the values other than 0, in the order of their numbers. */
  public int[] getValues() {
    return IntStream.rangeClosed(1, lastNumber)
        .map(number -> NativeMemory.getInt(valuesAddress + (long) number * Integer.BYTES))
        .toArray();
  }

  public int getArrayCount() {
    return byteArrays.length;
  }

  public synchronized void addValue(long value) {
    if (isKnownValue(value)) {
      return;
    }
    int number = lastNumber + 1;
    if (byteArrays.length == 0
        || number >>> Byte.SIZE >= Math.powExact(RADIX, byteArrays.length - 1)) {
      NativeRegion[] arrays = Arrays.copyOf(byteArrays, byteArrays.length + 1);
      arrays[byteArrays.length] =
          regions.openRegion(
              getRegionName(byteArrays.length), BlockIds.SLOT_COUNT + BlockTable.PAGE_SLOTS);
      firstByteAddress = arrays[0].getAddress();
      secondByteAddress = arrays[Math.min(1, arrays.length - 1)].getAddress();
      byteArrays = arrays;
    }
    NativeMemory.putInt(valuesAddress + (long) number * Integer.BYTES, (int) value);
    lastNumber = number;
    VarHandle.releaseFence();
    NativeMemory.putInt(numbersByValue.getAddress() + value * Integer.BYTES, number);
  }

  private static String getRegionName(int arrayIndex) {
    return "wrap-numbers-" + arrayIndex;
  }

  /** Returns whether the previous process has left wider numbers than the known values need. */
  public boolean hasUnopenedArray() {
    return regions.hasRegion(getRegionName(byteArrays.length));
  }

  void preparePage(long slot) {
    NativeRegion[] arrays = byteArrays;
    for (int i = 0; i < arrays.length; i++) {
      arrays[i].preparePages(getOffset(i, slot), 1);
    }
  }

  void pretouchAfter(long slotLimit) {
    NativeRegion[] arrays = byteArrays;
    for (int i = 0; i < arrays.length; i++) {
      arrays[i].pretouchAfter(getOffset(i, slotLimit));
    }
  }

  void truncateAt(long slotLimit) {
    NativeRegion[] arrays = byteArrays;
    for (int i = 0; i < arrays.length; i++) {
      arrays[i].truncateAt(getOffset(i, slotLimit));
    }
  }

  /** Returns an upper bound for the arrays: their untouched pages use no memory. */
  long getUsedBytes(long slotLimit) {
    int arrayCount = byteArrays.length;
    long arrayBytes = arrayCount == 0 ? 0 : slotLimit + (arrayCount - 1) * getOffset(1, slotLimit);
    return arrayBytes + 2L * Integer.BYTES * lastNumber;
  }

  @Override
  public void close() {
    numbersByValue.close();
    valuesByNumber.close();
    for (NativeRegion array : byteArrays) {
      array.close();
    }
  }
}
