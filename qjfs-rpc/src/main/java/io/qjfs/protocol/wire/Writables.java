package io.qjfs.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Appends values in Hadoop's Writable encoding, which token identifiers use. */
public final class Writables {
  public static final int MIN_SINGLE_BYTE_VALUE = -112;

  private Writables() {}

  public static void writeText(ByteBuf output, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    writeNumber(output, bytes.length);
    output.writeBytes(bytes);
  }

  /** Encodes a value that is not negative: one byte, or a length marker and big-endian bytes. */
  public static void writeNumber(ByteBuf output, long value) {
    if (value <= Byte.MAX_VALUE) {
      output.writeByte((int) value);
      return;
    }
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
    output.writeByte(MIN_SINGLE_BYTE_VALUE - byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      output.writeByte((int) (value >>> (index * Byte.SIZE)));
    }
  }
}
