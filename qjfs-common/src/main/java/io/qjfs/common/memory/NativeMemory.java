package io.qjfs.common.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * Plain little-endian loads and stores at absolute addresses inside a {@link NativeRegion}.
 *
 * <p>The segment is a constant that spans the address space, so the JIT compiler drops the liveness
 * and upper bound checks. The caller is responsible for bounds and for memory ordering.
 */
public final class NativeMemory {
  @SuppressWarnings("restricted")
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final ValueLayout.OfChar CHAR =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final VarHandle ALIGNED_LONG =
      ValueLayout.JAVA_LONG.withOrder(LITTLE_ENDIAN).varHandle();

  private NativeMemory() {}

  static MemorySegment getSegment(long address, long sizeBytes) {
    return ADDRESS_SPACE.asSlice(address, sizeBytes);
  }

  public static int getUnsignedByte(long address) {
    return ADDRESS_SPACE.get(JAVA_BYTE, address) & 0xff;
  }

  public static void putByte(long address, int value) {
    ADDRESS_SPACE.set(JAVA_BYTE, address, (byte) value);
  }

  public static int getUnsignedShort(long address) {
    return ADDRESS_SPACE.get(CHAR, address);
  }

  public static void putShort(long address, int value) {
    ADDRESS_SPACE.set(CHAR, address, (char) value);
  }

  public static int getInt(long address) {
    return ADDRESS_SPACE.get(INT, address);
  }

  public static void putInt(long address, int value) {
    ADDRESS_SPACE.set(INT, address, value);
  }

  public static long getLong(long address) {
    return ADDRESS_SPACE.get(LONG, address);
  }

  public static void putLong(long address, long value) {
    ADDRESS_SPACE.set(LONG, address, value);
  }

  /** Atomic, with volatile ordering. {@code address} must be a multiple of 8. */
  public static boolean compareAndSetLong(long address, long expected, long value) {
    return ALIGNED_LONG.compareAndSet(ADDRESS_SPACE, address, expected, value);
  }

  public static void getBytes(long address, byte[] target, int offset, int length) {
    MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, target, offset, length);
  }

  public static void putBytes(long address, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, ADDRESS_SPACE, JAVA_BYTE, address, length);
  }

  /** Copies {@code length} bytes. The ranges may overlap. */
  public static void copyBytes(long sourceAddress, long targetAddress, long length) {
    MemorySegment.copy(
        ADDRESS_SPACE, JAVA_BYTE, sourceAddress, ADDRESS_SPACE, JAVA_BYTE, targetAddress, length);
  }
}
