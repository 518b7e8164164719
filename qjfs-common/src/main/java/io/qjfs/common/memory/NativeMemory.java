package io.qjfs.common.memory;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * Plain little-endian loads and stores at absolute addresses inside a {@link NativeRegion}. The
 * caller is responsible for the bounds of addresses and for memory ordering.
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
    return UnsafeApi.getByte(address) & 0xff;
  }

  public static void putByte(long address, int value) {
    UnsafeApi.putByte(address, (byte) value);
  }

  public static int getUnsignedShort(long address) {
    return UnsafeApi.getChar(address);
  }

  public static void putShort(long address, int value) {
    UnsafeApi.putChar(address, (char) value);
  }

  public static int getInt(long address) {
    return UnsafeApi.getInt(address);
  }

  public static void putInt(long address, int value) {
    UnsafeApi.putInt(address, value);
  }

  public static long getLong(long address) {
    return UnsafeApi.getLong(address);
  }

  public static void putLong(long address, long value) {
    UnsafeApi.putLong(address, value);
  }

  /** Atomic, with volatile ordering. {@code address} must be a multiple of 8. */
  public static boolean compareAndSetLong(long address, long expected, long value) {
    return UnsafeApi.compareAndSetLong(null, address, expected, value);
  }

  public static void getBytes(long address, byte[] target, int offset, int length) {
    UnsafeApi.copyMemory(null, address, target, getArrayOffset(target, offset, length), length);
  }

  public static void putBytes(long address, byte[] source, int offset, int length) {
    UnsafeApi.copyMemory(source, getArrayOffset(source, offset, length), null, address, length);
  }

  /** Copies {@code length} bytes. The ranges may overlap. */
  public static void copyBytes(long sourceAddress, long targetAddress, long length) {
    UnsafeApi.copyMemory(sourceAddress, targetAddress, length);
  }

  private static long getArrayOffset(byte[] array, int offset, int length) {
    return BufferUtil.ARRAY_BASE_OFFSET + Objects.checkFromIndexSize(offset, length, array.length);
  }
}
