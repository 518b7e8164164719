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

  /** Encodes one byte, or a marker of sign and length and the big-endian bytes of the magnitude. */
  public static void writeNumber(ByteBuf output, long value) {
    if (value >= MIN_SINGLE_BYTE_VALUE && value <= Byte.MAX_VALUE) {
      output.writeByte((int) value);
      return;
    }
    long magnitude = value < 0 ? ~value : value;
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(magnitude) / Byte.SIZE;
    output.writeByte(MIN_SINGLE_BYTE_VALUE - byteCount - (value < 0 ? Long.BYTES : 0));
    for (int index = byteCount - 1; index >= 0; index--) {
      output.writeByte((int) (magnitude >>> (index * Byte.SIZE)));
    }
  }
}
