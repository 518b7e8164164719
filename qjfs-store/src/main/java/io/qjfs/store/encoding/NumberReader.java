package io.qjfs.store.encoding;

/** Reads what the corresponding {@link NumberWriter} writes. */
public sealed interface NumberReader permits ByteReader, BitReader {
  long readVarint();

  long readSignedVarint();

  /** Consumes the next number if it is 0. */
  boolean skipZero();

  /** Reads a count of elements that take a byte or more each. */
  int readLength();
}
