package io.qjfs.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reusable buffer for one path component, zero-padded to a whole word. Not thread-safe. */
final class Name {
  static final int MAX_LENGTH = 255;

  final byte[] bytes = new byte[MAX_LENGTH + Long.BYTES + 1];
  int length;

  static void checkLength(int length) {
    if (length > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "Name is too long: length=%d, maximum=%d".formatted(length, MAX_LENGTH));
    }
  }

  void setBytes(byte[] source, int offset, int newLength) {
    checkLength(newLength);
    System.arraycopy(source, offset, bytes, 0, newLength);
    setLength(newLength);
  }

  void setBytes(byte[] source) {
    setBytes(source, 0, source.length);
  }

  /** Completes a name whose bytes were written directly. */
  void setLength(int newLength) {
    length = newLength;
    Bytes.putLong(bytes, newLength, 0);
  }

  void copyFrom(Name other) {
    setBytes(other.bytes, 0, other.length);
  }

  void readFrom(ByteReader input) {
    int newLength = input.readByte();
    setBytes(input.getArray(), input.skipBytes(newLength), newLength);
  }

  long getWord(int offset) {
    return Bytes.getLong(bytes, offset);
  }

  /** Compares in signed-byte order, as HDFS orders listings. */
  int compareWith(Name other) {
    return Arrays.compare(bytes, 0, length, other.bytes, 0, other.length);
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }
}
