package io.qjfs.store.encoding;

import static io.qjfs.store.encoding.BitWriter.CLASS_BITS;
import static io.qjfs.store.encoding.BitWriter.LONG_CLASS;
import static io.qjfs.store.encoding.BitWriter.LONG_WIDTH_BITS;
import static io.qjfs.store.encoding.BitWriter.SHORT_CLASS_COUNT;

/**
 * Reads what {@link BitWriter} writes, from an array with a spare word after the contents.
 * Malformed input throws {@link StoreFormatException}. Not thread-safe.
 */
public final class BitReader implements NumberReader {
  /** The size of the number 0. */
  private static final int ZERO_BITS = Byte.SIZE;

  private byte[] bytes = Bytes.EMPTY;

  // In bits.
  private long position;
  private long limit;

  /** Continues with the remaining bytes of {@code input}. */
  @SuppressWarnings("ReferenceEquality")
  public BitReader wrapRemainder(ByteReader input) {
    // The comparison avoids the garbage collector's write barrier.
    if (bytes != input.getArray()) {
      bytes = input.getArray();
    }
    position = (long) input.getPosition() * Byte.SIZE;
    limit = position + (long) input.getRemainingBytes() * Byte.SIZE;
    return this;
  }

  /** Continues with a private copy of what remains in {@code source}. */
  public void copyRemainder(BitReader source) {
    int offset = (int) (source.position >>> 3);
    int sizeBytes = (int) (source.limit >>> 3) - offset;
    if (bytes.length < sizeBytes + Long.BYTES) {
      bytes = new byte[2 * sizeBytes + Long.BYTES];
    }
    System.arraycopy(source.bytes, offset, bytes, 0, sizeBytes);
    position = source.position & 7;
    limit = (long) sizeBytes * Byte.SIZE;
  }

  public int getRemainingBytes() {
    return (int) ((limit - position) >>> 3);
  }

  @Override
  public long readVarint() {
    long bits = peekBits();
    int numberClass = (int) bits & LONG_CLASS;
    if (numberClass == LONG_CLASS) {
      return readLongNumber();
    }
    int payloadBits = BitWriter.getPayloadBits(numberClass);
    skipBits(CLASS_BITS + payloadBits);
    long highestBit = 1L << payloadBits;
    return ((bits >>> CLASS_BITS) & (highestBit - 1))
        | (numberClass < SHORT_CLASS_COUNT ? 0 : highestBit);
  }

  @Override
  public long readSignedVarint() {
    return Bytes.decodeZigzag(readVarint());
  }

  private long readLongNumber() {
    int payloadBits = (int) (readBits(CLASS_BITS + LONG_WIDTH_BITS) >>> CLASS_BITS);
    long lowBits = readBits(Integer.SIZE);
    long highBits = readBits(Math.max(0, payloadBits - Integer.SIZE));
    return (1L << payloadBits) | (highBits << Integer.SIZE) | lowBits;
  }

  @Override
  public boolean skipZero() {
    boolean isZero = position + ZERO_BITS <= limit && (byte) peekBits() == 0;
    position += isZero ? ZERO_BITS : 0;
    return isZero;
  }

  @Override
  public int readLength() {
    long length = readVarint();
    if (length < 0 || length > getRemainingBytes()) {
      throw new StoreFormatException(
          "Length exceeds the input: length=%d, position=%d".formatted(length, position));
    }
    return (int) length;
  }

  private long readBits(int bitCount) {
    long bits = peekBits() & ((1L << bitCount) - 1);
    skipBits(bitCount);
    return bits;
  }

  private long peekBits() {
    return Bytes.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
  }

  private void skipBits(int bitCount) {
    position += bitCount;
    if (position > limit) {
      throw new StoreFormatException("A number exceeds the input: limitBits=" + limit);
    }
  }
}
