package io.qjfs.store.encoding;

import java.util.Arrays;

/**
 * Reads what {@link ByteWriter} writes. Malformed input throws {@link StoreFormatException}. Not
 * thread-safe.
 */
public final class ByteReader implements NumberReader {
  private byte[] bytes = Bytes.EMPTY;
  private int position;
  private int limit;

  @SuppressWarnings("ReferenceEquality")
  public void wrapArray(byte[] array, int offset, int end) {
    // The comparison avoids the garbage collector's write barrier.
    if (bytes != array) {
      bytes = array;
    }
    position = offset;
    limit = end;
  }

  public byte[] getArray() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  /** Advances by {@code length} bytes and returns the previous position. */
  public int skipBytes(int length) {
    if (length > limit - position) {
      throw createRangeError("fieldLength", length, limit - position);
    }
    int start = position;
    position = start + length;
    return start;
  }

  public int readByte() {
    return bytes[skipBytes(1)] & 0xff;
  }

  /** Consumes the next byte if there is one and it equals {@code value}. */
  public boolean skipByteIfEqual(int value) {
    boolean isEqual = position < limit && bytes[position] == (byte) value;
    position += isEqual ? 1 : 0;
    return isEqual;
  }

  @Override
  public boolean skipZero() {
    return skipByteIfEqual(0);
  }

  public long readLong() {
    return Bytes.getLong(bytes, skipBytes(Long.BYTES));
  }

  @Override
  public long readVarint() {
    if (position + Long.BYTES <= bytes.length) {
      long word = Bytes.getLong(bytes, position);
      long stopBits = ~word & Bytes.HIGH_BITS;
      if (stopBits != 0) {
        skipBytes((Long.numberOfTrailingZeros(stopBits) >> 3) + 1);
        return Bytes.decodeVarint(word);
      }
    }
    return readVarintBytewise();
  }

  private long readVarintBytewise() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int group = readByte();
      value |= (long) (group & 0x7f) << shift;
      if (group < 0x80) {
        return value;
      }
    }
    throw new StoreFormatException("Varint is longer than 10 bytes: position=" + position);
  }

  @Override
  public long readSignedVarint() {
    return Bytes.decodeZigzag(readVarint());
  }

  /** Reads a varint between 0 and {@code maximum}. */
  public int readBoundedInt(String fieldName, int maximum) {
    long value = readVarint();
    if (value < 0 || value > maximum) {
      throw createRangeError(fieldName, value, maximum);
    }
    return (int) value;
  }

  /** Reads the length of a byte string, or a count of elements that take a byte or more each. */
  @Override
  public int readLength() {
    return readBoundedInt("length", limit - position);
  }

  /** Points {@code slice} at the next byte string, without copying it. */
  public void readSlice(ByteReader slice) {
    int start = skipBytes(readLength());
    slice.wrapArray(bytes, start, position);
  }

  public byte[] readByteString() {
    int length = readLength();
    int start = skipBytes(length);
    return length == 0 ? Bytes.EMPTY : Arrays.copyOfRange(bytes, start, start + length);
  }

  private StoreFormatException createRangeError(String fieldName, long value, int maximum) {
    return new StoreFormatException(
        "Value out of range: %s=%d, maximum=%d, position=%d"
            .formatted(fieldName, value, maximum, position));
  }
}
