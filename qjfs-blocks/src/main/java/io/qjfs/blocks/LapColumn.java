package io.qjfs.blocks;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The bits of each slot's lap that its row has no room for. Distinct values are numbered, so that a
 * jump of the lap costs no more than an increment. The numbers are stored in one off-heap array per
 * byte, which exists only once some number needs it. Thread-safe; writers hold the row's lock.
 */
final class LapColumn implements AutoCloseable {
  private static final long DICTIONARY_BYTES =
      ((BlockIds.MAX_LAP >>> RowFormat.LAP_BITS) + 1) * Integer.BYTES;

  /** The value 0 has the number 0. */
  private final NativeRegion numbersByValue = NativeRegion.reserveSparse(DICTIONARY_BYTES);

  /** A reader without the lock may combine the bytes of two numbers, which adds at most one bit. */
  private final NativeRegion valuesByNumber = NativeRegion.reserveSparse(2 * DICTIONARY_BYTES);

  private final long valuesAddress = valuesByNumber.getAddress();
  private volatile int lastNumber;
  private volatile NativeRegion[] byteArrays = new NativeRegion[0];

  long getValue(long slot) {
    NativeRegion[] arrays = byteArrays;
    if (arrays.length == 0) {
      return 0;
    }
    long number = 0;
    for (int i = 0; i < arrays.length; i++) {
      number |=
          (long) NativeMemory.getUnsignedByte(arrays[i].getAddress() + slot) << (i * Byte.SIZE);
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

  private synchronized void addValue(long value) {
    if (isKnownValue(value)) {
      return;
    }
    int number = lastNumber + 1;
    if (number >>> (byteArrays.length * Byte.SIZE) != 0) {
      NativeRegion[] arrays = Arrays.copyOf(byteArrays, byteArrays.length + 1);
      arrays[byteArrays.length] = NativeRegion.reserve(BlockIds.SLOT_COUNT + BlockTable.PAGE_SLOTS);
      byteArrays = arrays;
    }
    NativeMemory.putInt(valuesAddress + (long) number * Integer.BYTES, (int) value);
    lastNumber = number;
    VarHandle.releaseFence();
    NativeMemory.putInt(numbersByValue.getAddress() + value * Integer.BYTES, number);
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
