package io.qjfs.blocks;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.util.Arrays;

/**
 * The high bits of a row field, as one off-heap array per byte of the value. An array exists only
 * once some value needs it. Writers hold the row's lock.
 */
final class OverflowColumn implements AutoCloseable {
  private volatile NativeRegion[] byteArrays = new NativeRegion[0];

  long getValue(long slot) {
    NativeRegion[] arrays = byteArrays;
    long value = 0;
    for (int i = 0; i < arrays.length; i++) {
      value |=
          (long) NativeMemory.getUnsignedByte(arrays[i].getAddress() + slot) << (i * Byte.SIZE);
    }
    return value;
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

  void setValue(long slot, long value) {
    if (getValue(slot) == value) {
      return;
    }
    int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value), Byte.SIZE);
    if (byteCount > getBytesPerSlot()) {
      addArrays(byteCount);
    }
    NativeRegion[] arrays = byteArrays;
    for (int i = 0; i < arrays.length; i++) {
      NativeMemory.putByte(arrays[i].getAddress() + slot, (int) (value >>> (i * Byte.SIZE)));
    }
  }

  private synchronized void addArrays(int byteCount) {
    for (int index = byteArrays.length; index < byteCount; index++) {
      NativeRegion[] arrays = Arrays.copyOf(byteArrays, index + 1);
      arrays[index] = NativeRegion.reserve(BlockIds.SLOT_COUNT);
      byteArrays = arrays;
    }
  }

  int getBytesPerSlot() {
    return byteArrays.length;
  }

  @Override
  public void close() {
    for (NativeRegion array : byteArrays) {
      array.close();
    }
  }
}
