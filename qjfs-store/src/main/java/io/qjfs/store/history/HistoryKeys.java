package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import java.util.Arrays;

/** Encodes numbers as record keys whose signed-byte order is the numeric order. */
public final class HistoryKeys {
  private static final int SIGN_BIT = 0x80;

  private HistoryKeys() {}

  /** Writes each non-negative number as its byte count and its big-endian bytes. */
  public static byte[] encodeKey(long... numbers) {
    byte[] key = new byte[numbers.length * (1 + Long.BYTES)];
    int length = 0;
    for (long number : numbers) {
      int byteCount = Long.BYTES - Long.numberOfLeadingZeros(number) / Byte.SIZE;
      key[length++] = (byte) byteCount;
      for (int index = byteCount - 1; index >= 0; index--) {
        key[length++] = (byte) ((number >>> (index * Byte.SIZE)) ^ SIGN_BIT);
      }
    }
    return Arrays.copyOf(key, length);
  }

  /** Returns the number at {@code index} among the arguments of {@link #encodeKey}. */
  public static long decodeNumber(byte[] key, int index) {
    int offset = 0;
    for (int skipped = 0; skipped < index; skipped++) {
      offset += 1 + key[offset];
    }
    long number = 0;
    for (int position = 1; position <= key[offset]; position++) {
      number = (number << Byte.SIZE) | ((key[offset + position] ^ SIGN_BIT) & 0xff);
    }
    return number;
  }

  static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  static ByteReader openValue(byte[] value) {
    var input = new ByteReader();
    input.wrapArray(value, 0, value.length);
    return input;
  }

  static byte[] encodeValue(long... numbers) {
    var output = new ByteWriter();
    for (long number : numbers) {
      output.writeVarint(number);
    }
    return output.toArray();
  }
}
