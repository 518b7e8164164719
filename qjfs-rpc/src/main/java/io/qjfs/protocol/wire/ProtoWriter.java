package io.qjfs.protocol.wire;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/** Appends protobuf fields to a buffer, in the same encoding as the generated classes. */
public final class ProtoWriter {
  private ProtoWriter() {}

  public static int getVarintSize(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** Appends a varint without a tag. */
  public static void writeVarint(ByteBuf output, long value) {
    long remaining = value;
    // Each ByteBuf call checks bounds and the reference count, so write several groups at once.
    while ((remaining >>> 28) != 0) {
      output.writeIntLE(spreadGroups((int) remaining) | 0x8080_8080);
      remaining >>>= 28;
    }
    int last = (int) remaining;
    if (last < 1 << 7) {
      output.writeByte(last);
    } else if (last < 1 << 14) {
      output.writeShortLE(spreadGroups(last) | 0x80);
    } else if (last < 1 << 21) {
      output.writeMediumLE(spreadGroups(last) | 0x8080);
    } else {
      output.writeIntLE(spreadGroups(last) | 0x80_8080);
    }
  }

  /** Stores a varint at {@code offset} and returns the offset after it. */
  public static int putVarint(byte[] output, int offset, long value) {
    int index = offset;
    long remaining = value;
    while ((remaining >>> 7) != 0) {
      output[index++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    output[index] = (byte) remaining;
    return index + 1;
  }

  /** Moves the four low 7-bit groups of {@code value} into one byte each. */
  private static int spreadGroups(int value) {
    return (value & 0x7F)
        | ((value << 1) & 0x7F00)
        | ((value << 2) & 0x7F_0000)
        | ((value << 3) & 0x7F00_0000);
  }

  public static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static void writeTag(ByteBuf output, int fieldNumber, int wireType) {
    writeVarint(output, ((long) fieldNumber << 3) | wireType);
  }

  /** Appends a uint64, int64, int32 or enum field, or a uint32 field that is not negative. */
  public static void writeVarintField(ByteBuf output, int fieldNumber, long value) {
    if (fieldNumber < 16 && (value >>> 7) == 0) {
      output.writeShortLE((fieldNumber << 3) | ((int) value << 8));
    } else {
      writeTag(output, fieldNumber, VARINT);
      writeVarint(output, value);
    }
  }

  /** Appends a sint32 or sint64 field. */
  public static void writeZigZagField(ByteBuf output, int fieldNumber, long value) {
    writeVarintField(output, fieldNumber, encodeZigZag(value));
  }

  public static void writeBooleanField(ByteBuf output, int fieldNumber, boolean value) {
    writeVarintField(output, fieldNumber, value ? 1 : 0);
  }

  /** Appends a bytes field, a UTF-8 string field or an already encoded message field. */
  public static void writeBytesField(ByteBuf output, int fieldNumber, byte[] value) {
    writeBytesField(output, fieldNumber, value, 0, value.length);
  }

  public static void writeBytesField(
      ByteBuf output, int fieldNumber, byte[] source, int offset, int length) {
    writeTag(output, fieldNumber, LENGTH_DELIMITED);
    writeVarint(output, length);
    output.writeBytes(source, offset, length);
  }

  public static void writeStringField(ByteBuf output, int fieldNumber, String value) {
    writeBytesField(output, fieldNumber, value.getBytes(UTF_8));
  }

  /** Starts a nested message or packed field. Returns the argument for {@link #endMessage}. */
  public static int beginMessage(ByteBuf output, int fieldNumber) {
    writeTag(output, fieldNumber, LENGTH_DELIMITED);
    return beginDelimited(output);
  }

  /** Starts a length-prefixed message without a tag. Returns the argument for endMessage. */
  public static int beginDelimited(ByteBuf output) {
    output.writeByte(0);
    return output.writerIndex();
  }

  /** Stores the length prefix, moving the content if the prefix needs more than one byte. */
  public static void endMessage(ByteBuf output, int contentIndex) {
    int length = output.writerIndex() - contentIndex;
    if (length < 1 << 7) {
      output.setByte(contentIndex - 1, length);
      return;
    }
    int shift = getVarintSize(length) - 1;
    output.ensureWritable(shift);
    if (output.hasArray()) {
      int offset = output.arrayOffset() + contentIndex;
      System.arraycopy(output.array(), offset, output.array(), offset + shift, length);
    } else {
      // ByteBuf.setBytes does not define overlapping copies.
      output.setBytes(contentIndex + shift, ByteBufUtil.getBytes(output, contentIndex, length));
    }
    output.writerIndex(contentIndex - 1);
    writeVarint(output, length);
    output.writerIndex(contentIndex + shift + length);
  }
}
