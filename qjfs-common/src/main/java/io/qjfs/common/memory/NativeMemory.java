package io.qjfs.common.memory;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * Plain little-endian loads and stores at absolute addresses inside a {@link NativeRegion}. The
 * caller is responsible for the bounds of addresses and for memory ordering. With Java assertions
 * enabled, an access outside every open region throws {@link IndexOutOfBoundsException}.
 *
 * <p>An access through a {@link MemorySegment} is a dozen nested calls, which exhaust the JIT
 * compiler's inlining budget (journal/store-speed.md).
 */
public final class NativeMemory {
  static {
    if (!ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN)) {
      throw new UnsupportedOperationException("qjfs requires a little-endian processor");
    }
  }

  private NativeMemory() {}

  @SuppressWarnings("restricted")
  static MemorySegment getSegment(long address, long sizeBytes) {
    return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
  }

  public static int getUnsignedByte(long address) {
    return UnsafeApi.getByte(checkAddress(address, Byte.BYTES)) & 0xff;
  }

  public static void putByte(long address, int value) {
    UnsafeApi.putByte(checkAddress(address, Byte.BYTES), (byte) value);
  }

  public static int getUnsignedShort(long address) {
    return UnsafeApi.getChar(checkAddress(address, Short.BYTES));
  }

  public static void putShort(long address, int value) {
    UnsafeApi.putChar(checkAddress(address, Short.BYTES), (char) value);
  }

  public static int getInt(long address) {
    return UnsafeApi.getInt(checkAddress(address, Integer.BYTES));
  }

  public static void putInt(long address, int value) {
    UnsafeApi.putInt(checkAddress(address, Integer.BYTES), value);
  }

  public static long getLong(long address) {
    return UnsafeApi.getLong(checkAddress(address, Long.BYTES));
  }

  /** Like an address, {@code offset} is checked only with Java assertions enabled. */
  public static long getLong(byte[] array, long offset) {
    if (RegionBounds.IS_ENABLED) {
      Objects.checkFromIndexSize(offset, Long.BYTES, array.length);
    }
    return UnsafeApi.getLong(array, BufferUtil.ARRAY_BASE_OFFSET + offset);
  }

  public static void putLong(long address, long value) {
    UnsafeApi.putLong(checkAddress(address, Long.BYTES), value);
  }

  /** Atomic, with volatile ordering. {@code address} must be a multiple of 8. */
  public static boolean compareAndSetLong(long address, long expected, long value) {
    return UnsafeApi.compareAndSetLong(null, checkAddress(address, Long.BYTES), expected, value);
  }

  /** Atomic, with volatile ordering. {@code address} must be a multiple of 8. */
  public static void addToLong(long address, long delta) {
    UnsafeApi.getAndAddLong(null, checkAddress(address, Long.BYTES), delta);
  }

  public static void getBytes(long address, byte[] target, int offset, int length) {
    UnsafeApi.copyMemory(
        null,
        checkAddress(address, length),
        target,
        getArrayOffset(target, offset, length),
        length);
  }

  public static void putBytes(long address, byte[] source, int offset, int length) {
    UnsafeApi.copyMemory(
        source,
        getArrayOffset(source, offset, length),
        null,
        checkAddress(address, length),
        length);
  }

  /** Copies {@code length} bytes. The ranges may overlap. */
  public static void copyBytes(long sourceAddress, long targetAddress, long length) {
    UnsafeApi.copyMemory(
        checkAddress(sourceAddress, length), checkAddress(targetAddress, length), length);
  }

  private static long checkAddress(long address, long lengthBytes) {
    if (RegionBounds.IS_ENABLED) {
      RegionBounds.checkAccess(address, lengthBytes);
    }
    return address;
  }

  private static long getArrayOffset(byte[] array, int offset, int length) {
    return BufferUtil.ARRAY_BASE_OFFSET + Objects.checkFromIndexSize(offset, length, array.length);
  }
}
