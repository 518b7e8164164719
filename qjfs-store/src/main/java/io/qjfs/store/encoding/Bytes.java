package io.qjfs.store.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian word access to byte arrays. */
public final class Bytes {
  public static final byte[] EMPTY = new byte[0];
  static final long HIGH_BITS = 0x8080808080808080L;
  static final long LOW_BITS = 0x0101010101010101L;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  /** Returns the word at {@code offset}, with the bytes at and after {@code end} read as zero. */
  static long getPaddedLong(byte[] bytes, int offset, int end) {
    if (offset + Long.BYTES <= bytes.length) {
      return keepLowBytes(getLong(bytes, offset), end - offset);
    }
    long word = 0;
    for (int i = end - 1; i >= offset; i--) {
      word = (word << 8) | (bytes[i] & 0xff);
    }
    return word;
  }

  /**
   * Copies a short range faster than {@link System#arraycopy}, and may overwrite the eight bytes
   * after it in {@code target}. The ranges must not overlap.
   */
  public static void copyWords(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    if (sourceOffset + length + Long.BYTES > source.length) {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
      return;
    }
    int offset = 0;
    do {
      putLong(target, targetOffset + offset, getLong(source, sourceOffset + offset));
      offset += Long.BYTES;
    } while (offset < length);
  }

  /** Decodes the varint that starts and ends in {@code word}. */
  public static long decodeVarint(long word) {
    long stopBits = ~word & HIGH_BITS;
    return Long.compress(word & (stopBits ^ (stopBits - 1)), ~HIGH_BITS);
  }

  /** Returns the index of the first ASCII {@code value} from {@code start}, or else {@code end}. */
  public static int findByte(byte[] bytes, int start, int end, int value) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long difference = getPaddedLong(bytes, offset, end) ^ (value * LOW_BITS);
      long matches = (difference - LOW_BITS) & ~difference & HIGH_BITS;
      if (matches != 0) {
        return offset + (Long.numberOfTrailingZeros(matches) >> 3);
      }
    }
    return end;
  }

  /** Clears all but the first {@code byteCount} bytes. A count above 7 keeps the whole word. */
  public static long keepLowBytes(long word, int byteCount) {
    int halfShift = Math.min(byteCount, Long.BYTES) * 4;
    return word & ~(-1L << halfShift << halfShift);
  }

  public static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
