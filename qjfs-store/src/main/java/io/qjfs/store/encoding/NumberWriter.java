package io.qjfs.store.encoding;

/** Writes integers in a variable-length code, in which small values are short. */
public sealed interface NumberWriter permits ByteWriter, BitWriter {
  void writeVarint(long value);

  /** Writes the zigzag form of {@code value}. */
  default void writeSignedVarint(long value) {
    writeVarint(Bytes.encodeZigzag(value));
  }
}
