package io.qjfs.store.encoding;

/** Reads what the corresponding {@link NumberWriter} writes. */
public sealed interface NumberReader permits ByteReader, BitReader {
  long readVarint();

  default long readSignedVarint() {
    return Bytes.decodeZigzag(readVarint());
  }

  /** Consumes the next number if it is 0. */
  boolean skipZero();

  /** Reads a count of elements that take a byte or more each. */
  int readLength();
}
