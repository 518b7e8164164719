package io.qjfs.store.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reusable buffer for one path component, zero-padded to a whole word. Not thread-safe. */
public final class Name {
  public static final int MAX_LENGTH = 255;

  public final byte[] bytes = new byte[MAX_LENGTH + Long.BYTES + 1];
  public int length;

  /** The index of this name's template in the store's dictionary, or 0 if it is not known. */
  public int templateIndex;

  public static void checkLength(int length) {
    if (length > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "Name is too long: length=%d, maximum=%d".formatted(length, MAX_LENGTH));
    }
  }

  public void setBytes(byte[] source, int offset, int newLength) {
    checkLength(newLength);
    System.arraycopy(source, offset, bytes, 0, newLength);
    setLength(newLength);
  }

  public void setBytes(byte[] source) {
    setBytes(source, 0, source.length);
  }

  /** Completes a name whose bytes were written directly. */
  public void setLength(int newLength) {
    length = newLength;
    templateIndex = Dictionary.ABSENT;
    Bytes.putLong(bytes, newLength, 0);
  }

  public void copyFrom(Name other) {
    Bytes.copyWords(other.bytes, 0, bytes, 0, other.length);
    setLength(other.length);
  }

  public void readFrom(ByteReader input) {
    int newLength = input.readByte();
    setBytes(input.getArray(), input.skipBytes(newLength), newLength);
  }

  public void writeTo(ByteWriter output) {
    output.writeByte(length);
    output.writeBytes(bytes, 0, length);
  }

  long getWord(int offset) {
    return Bytes.getLong(bytes, offset);
  }

  /** Compares in signed-byte order, as HDFS orders listings. */
  public int compareWith(Name other) {
    int commonLength = Math.min(length, other.length);
    int index = getCommonPrefixLength(other);
    return index < commonLength ? bytes[index] - other.bytes[index] : length - other.length;
  }

  public int getCommonPrefixLength(Name other) {
    int commonLength = Math.min(length, other.length);
    for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
      long difference = getWord(offset) ^ other.getWord(offset);
      if (difference != 0) {
        return Math.min(commonLength, offset + (Long.numberOfTrailingZeros(difference) >> 3));
      }
    }
    return commonLength;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }
}
