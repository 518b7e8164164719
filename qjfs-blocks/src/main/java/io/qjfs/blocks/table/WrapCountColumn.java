package io.qjfs.blocks.table;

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
 * off-heap array per byte, which exists only once some number needs it. Thread-safe; writers hold
 * the row's lock.
 */
public final class WrapCountColumn implements AutoCloseable {
  private static final long DICTIONARY_BYTES =
      ((BlockIds.MAX_WRAP_COUNT >>> RowFormat.WRAP_COUNT_BITS) + 1) * Integer.BYTES;

  /** The value 0 has the number 0. */
  private final NativeRegion numbersByValue = NativeRegion.reserveSparse(DICTIONARY_BYTES);

  /** A reader without the lock may combine the bytes of two numbers, which adds at most one bit. */
  private final NativeRegion valuesByNumber = NativeRegion.reserveSparse(2 * DICTIONARY_BYTES);

  private final long valuesAddress = valuesByNumber.getAddress();
  private final RegionSource regions;

  private volatile int lastNumber;
  private volatile NativeRegion[] byteArrays = new NativeRegion[0];

  // Published by lastNumber.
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
    if (maxNumber >>> Byte.SIZE != 0) {
      number |= NativeMemory.getUnsignedByte(secondByteAddress + slot) << Byte.SIZE;
    }
    if (maxNumber >>> Short.SIZE != 0) {
      number |= NativeMemory.getUnsignedByte(getAddress(2, slot)) << Short.SIZE;
    }
    return NativeMemory.getInt(valuesAddress + number * Integer.BYTES);
  }

  /** Loads the values of {@code count} blocks and returns an unspecified value. */
  long prefetchValues(long[] blockIds, int count, long slotLimit) {
    long sum = 0;
    for (NativeRegion array : byteArrays) {
      long address = array.getAddress();
      for (int i = 0; i < count; i++) {
        sum +=
            NativeMemory.getUnsignedByte(
                address + Math.min(BlockIds.getSlot(blockIds[i]), slotLimit));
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
    int number = getNumber(value);
    NativeRegion[] arrays = byteArrays;
    for (int i = 0; i < arrays.length; i++) {
      NativeMemory.putByte(arrays[i].getAddress() + slot, number >>> (i * Byte.SIZE));
    }
  }

  /** Returns the values other than 0, in the order of their numbers. */
  public int[] getValues() {
    return IntStream.rangeClosed(1, lastNumber)
        .map(number -> NativeMemory.getInt(valuesAddress + (long) number * Integer.BYTES))
        .toArray();
  }

  public int getByteCount() {
    return byteArrays.length;
  }

  /** Returns the size of a slot's number if there are {@code valueCount} values other than 0. */
  public static int getByteCount(int valueCount) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(valueCount), Byte.SIZE);
  }

  public long getAddress(int byteIndex, long slot) {
    return byteArrays[byteIndex].getAddress() + slot;
  }

  public synchronized void addValue(long value) {
    if (isKnownValue(value)) {
      return;
    }
    int number = lastNumber + 1;
    if (number >>> (byteArrays.length * Byte.SIZE) != 0) {
      NativeRegion[] arrays = Arrays.copyOf(byteArrays, byteArrays.length + 1);
      arrays[byteArrays.length] =
          regions.openRegion(
              getRegionName(byteArrays.length), BlockIds.SLOT_COUNT + BlockTable.PAGE_SLOTS);
      byteArrays = arrays;
      firstByteAddress = arrays[0].getAddress();
      secondByteAddress = arrays[Math.min(1, arrays.length - 1)].getAddress();
    }
    NativeMemory.putInt(valuesAddress + (long) number * Integer.BYTES, (int) value);
    lastNumber = number;
    VarHandle.releaseFence();
    NativeMemory.putInt(numbersByValue.getAddress() + value * Integer.BYTES, number);
  }

  private static String getRegionName(int byteIndex) {
    return "wrap-numbers-" + byteIndex;
  }

  /** Returns whether the previous process has left wider numbers than the known values need. */
  public boolean hasUnopenedArray() {
    return regions.hasRegion(getRegionName(byteArrays.length));
  }

  void preparePage(long slot) {
    for (NativeRegion array : byteArrays) {
      array.preparePages(slot, 1);
    }
  }

  void pretouchAfter(long slotLimit) {
    for (NativeRegion array : byteArrays) {
      array.pretouchAfter(slotLimit);
    }
  }

  void truncateAt(long slotLimit) {
    for (NativeRegion array : byteArrays) {
      array.truncateAt(slotLimit);
    }
  }

  /** Returns an upper bound for the arrays: their untouched pages use no memory. */
  long getUsedBytes(long slotLimit) {
    return byteArrays.length * slotLimit + 2L * Integer.BYTES * lastNumber;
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
