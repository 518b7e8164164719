package io.qjfs.store.encoding;

/**
 * Appends numbers to a {@link ByteWriter} without aligning them to bytes. A number of 13 to 38 bits
 * takes four bits more, two or three fewer than as LEB128. Not thread-safe.
 *
 * <p>A number is a class of five bits, followed by its payload:
 *
 * <pre>
 * class 0 to 4:  the value, in 3, 6, 8, 10 or 12 bits
 * class 5 to 30: a value of class + 8 bits, without its highest bit
 * class 31:      the number of bits of the value less 1 (6 bits), and the value without its highest
 * </pre>
 */
public final class BitWriter implements NumberWriter {
  static final int CLASS_BITS = 5;
  static final int LONG_CLASS = (1 << CLASS_BITS) - 1;
  static final int LONG_WIDTH_BITS = 6;
  static final int SHORT_CLASS_COUNT = 5;

  /** Four bits for each short class: the size of its payload. */
  private static final int SHORT_WIDTHS = 0xca863;

  /** Four bits for each number of bits up to 12: its class. */
  private static final long SHORT_CLASSES = 0x4433221110000L;

  private static final int WIDTH_OFFSET = 7;

  private ByteWriter output = new ByteWriter();
  private long pendingBits;
  private int pendingBitCount;

  /** Returns the size of the payload of any class but the last. */
  static int getPayloadBits(int numberClass) {
    return numberClass < SHORT_CLASS_COUNT
        ? (SHORT_WIDTHS >>> (4 * numberClass)) & 0xf
        : numberClass + WIDTH_OFFSET;
  }

  @SuppressWarnings("ReferenceEquality")
  public BitWriter beginNumbers(ByteWriter target) {
    // The comparison avoids the garbage collector's write barrier.
    if (output != target) {
      output = target;
    }
    pendingBits = 0;
    pendingBitCount = 0;
    return this;
  }

  /** Pads the last byte. */
  public void finishNumbers() {
    output.writeLowBytes(pendingBits, pendingBitCount == 0 ? 0 : 1);
  }

  @Override
  public void writeVarint(long value) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value);
    int numberClass = bitCount - 1 - WIDTH_OFFSET;
    if (numberClass < SHORT_CLASS_COUNT) {
      numberClass = (int) (SHORT_CLASSES >>> (4 * bitCount)) & 0xf;
    } else if (numberClass >= LONG_CLASS) {
      writeBits(((bitCount - 1L) << CLASS_BITS) | LONG_CLASS, CLASS_BITS + LONG_WIDTH_BITS);
      writeBits(value, Integer.SIZE);
      writeBits(value >>> Integer.SIZE, bitCount - 1 - Integer.SIZE);
      return;
    }
    writeBits((value << CLASS_BITS) | numberClass, CLASS_BITS + getPayloadBits(numberClass));
  }

  private void writeBits(long value, int bitCount) {
    long bits = pendingBits | ((value & ((1L << bitCount) - 1)) << pendingBitCount);
    int totalCount = pendingBitCount + bitCount;
    output.writeLowBytes(bits, totalCount >>> 3);
    pendingBits = bits >>> (totalCount & ~7);
    pendingBitCount = totalCount & 7;
  }
}
