package io.qjfs.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reusable protobuf decoder over a byte array. Not thread-safe. Invalid input throws {@link
 * MalformedMessageException} and nothing else.
 *
 * <pre>{@code
 * while (reader.hasRemaining()) {
 *   int tag = reader.readTag();
 *   switch (tag) {
 *     case (SRC_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> path = reader.readBytes();
 *     case (OFFSET_FIELD_NUMBER << 3) | VARINT -> offset = reader.readVarint();
 *     default -> reader.skipField(tag);
 *   }
 * }
 * }</pre>
 */
public final class ProtoReader {
  public static final int VARINT = 0;
  static final int FIXED64 = 1;
  public static final int LENGTH_DELIMITED = 2;
  static final int FIXED32 = 5;

  private static final byte[] EMPTY = new byte[0];

  private byte[] array = EMPTY;
  private int position;
  private int limit;

  public ProtoReader() {}

  public ProtoReader(byte[] message) {
    array = message;
    limit = message.length;
  }

  /** Reads the remaining bytes of a heap buffer, without changing its position. */
  public ProtoReader(ByteBuffer message) {
    array = message.array();
    position = message.arrayOffset() + message.position();
    limit = position + message.remaining();
  }

  public void reset(byte[] message) {
    reset(message, 0, message.length);
  }

  public void reset(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    array = source;
    position = offset;
    limit = offset + length;
  }

  /** Returns the array that {@link #getPosition} indexes. */
  public byte[] getArray() {
    return array;
  }

  public int getPosition() {
    return position;
  }

  /** Returns the position at which the current message ends. */
  public int getLimit() {
    return limit;
  }

  /** Returns whether the current message has another field. */
  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns {@code (fieldNumber << 3) | wireType}. */
  public int readTag() {
    long tag = readVarint();
    if (tag < 8 || tag > 0xFFFF_FFFFL) {
      throw new MalformedMessageException("invalid tag=" + tag);
    }
    return (int) tag;
  }

  /** Reads a uint64 or int64. */
  public long readVarint() {
    if (position < limit && array[position] >= 0) {
      return array[position++];
    }
    return readMultiByteVarint();
  }

  private long readMultiByteVarint() {
    long value = 0;
    int index = position;
    for (int shift = 0; shift < Long.SIZE && index < limit; shift += 7) {
      byte next = array[index++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = index;
        return value;
      }
    }
    throw new MalformedMessageException("unterminated varint at position=" + position);
  }

  /** Reads a uint32, int32 or enum. */
  public int readInt() {
    return (int) readVarint();
  }

  public boolean readBoolean() {
    return readVarint() != 0;
  }

  /** Reads a sint64 or sint32. */
  public long readZigZag() {
    long encoded = readVarint();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Reads a length prefix and checks that as many bytes remain. */
  public int readLength() {
    long length = readVarint();
    requireRemaining(length);
    return (int) length;
  }

  public byte[] readBytes() {
    int length = readLength();
    position += length;
    return Arrays.copyOfRange(array, position - length, position);
  }

  public String readString() {
    int length = readLength();
    position += length;
    return new String(array, position - length, length, UTF_8);
  }

  /** Limits reading to the length-prefixed message ahead. Returns the enclosing limit. */
  public int beginMessage() {
    int length = readLength();
    int enclosingLimit = limit;
    limit = position + length;
    return enclosingLimit;
  }

  /** Skips the rest of the nested message and restores the limit from {@link #beginMessage}. */
  public void endMessage(int enclosingLimit) {
    position = limit;
    limit = enclosingLimit;
  }

  public void skipBytes(int length) {
    requireRemaining(length);
    position += length;
  }

  /** Skips the value that follows {@code tag}. */
  public void skipField(int tag) {
    switch (tag & 7) {
      case VARINT -> readVarint();
      case FIXED64 -> skipBytes(Long.BYTES);
      case LENGTH_DELIMITED -> skipBytes(readLength());
      case FIXED32 -> skipBytes(Integer.BYTES);
      default -> throw new MalformedMessageException("unsupported wireType=" + (tag & 7));
    }
  }

  private void requireRemaining(long length) {
    if (length < 0 || length > limit - position) {
      throw new MalformedMessageException(
          "length=" + length + " exceeds remainingBytes=" + (limit - position));
    }
  }
}
