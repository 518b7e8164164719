package io.qjfs.blocks.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A fixed number of rows, and their encoding as a bit stream of about half the size. Not
 * thread-safe.
 *
 * <pre>
 * stream:   | bits per node index (4) | rows |
 * free row: | 0 |
 * used row: | 1 | has attributes (1) | has length (1) | three node indexes | attributes | length |
 * </pre>
 *
 * <p>The attributes are the remaining bits of the word, and the wrap number. They default to those
 * of the previous used row. The length code defaults to the last one of whole MiB.
 */
@SuppressWarnings("ByteBufferBackingArray") // Bit positions include the array offset.
public final class PackedRows {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int WIDTH_BITS = 4;
  private static final int USED_FLAG = 1;
  private static final int ATTRIBUTES_FLAG = 2;
  private static final int LENGTH_FLAG = 4;
  private static final int FLAG_BITS = 3;
  private static final int LENGTH_BITS = Long.bitCount(RowFormat.NO_LENGTH_CODE);
  private static final int CODE_COUNT = BlockRecord.INLINE_REPLICA_COUNT;
  private static final int CODE_FLAG_BITS = CODE_COUNT * RowFormat.NODE_SHIFT;
  private static final int BLOCK_BITS = RowFormat.LENGTH_SHIFT - RowFormat.REPLICATION_SHIFT;
  private static final int WRAP_NUMBER_SHIFT = CODE_FLAG_BITS + BLOCK_BITS;

  /** A free row has 0 in each array. */
  public final long[] words;

  public final int[] extensions;
  public final int[] wrapNumbers;
  private final int attributeBits;

  public PackedRows(int rowCount, int wrapNumberBits) {
    words = new long[rowCount];
    extensions = new int[rowCount];
    wrapNumbers = new int[rowCount];
    attributeBits = WRAP_NUMBER_SHIFT + wrapNumberBits;
  }

  public int getMaxSizeBytes() {
    return 2 * Long.BYTES * (words.length + 1);
  }

  /** Appends the rows to a heap buffer. Only the word of a free row is read. */
  public void writeTo(ByteBuffer output) {
    byte[] bytes = output.array();
    long usedBits = 0;
    for (long word : words) {
      usedBits |= word | (word >>> RowFormat.CODE_BITS) | (word >>> (2 * RowFormat.CODE_BITS));
    }
    int nodeIndexes = RowFormat.getNodeIndex(RowFormat.getCode(usedBits, 0));
    int nodeBits = Integer.SIZE - Integer.numberOfLeadingZeros(nodeIndexes);
    long position = writeBits(bytes, getBitPosition(output), nodeBits, WIDTH_BITS);
    long defaultAttributes = 0;
    long defaultLength = 0;
    for (int i = 0; i < words.length; i++) {
      long word = words[i];
      if (word == 0) {
        position = writeBits(bytes, position, 0, 1);
        continue;
      }
      long attributes =
          joinFields(word, RowFormat.NODE_SHIFT)
              | (getLowBits(word >>> RowFormat.REPLICATION_SHIFT, BLOCK_BITS) << CODE_FLAG_BITS)
              | ((long) wrapNumbers[i] << WRAP_NUMBER_SHIFT);
      long length = ((word >>> RowFormat.LENGTH_SHIFT) << RowFormat.EXTENSION_BITS) | extensions[i];
      int flags =
          USED_FLAG
              | (attributes == defaultAttributes ? 0 : ATTRIBUTES_FLAG)
              | (length == defaultLength ? 0 : LENGTH_FLAG);
      long nodes = joinFields(word >>> RowFormat.NODE_SHIFT, nodeBits);
      position =
          writeBits(
              bytes, position, flags | (nodes << FLAG_BITS), FLAG_BITS + CODE_COUNT * nodeBits);
      if (attributes != defaultAttributes) {
        position = writeBits(bytes, position, attributes, attributeBits);
        defaultAttributes = attributes;
      }
      if (length != defaultLength) {
        position = writeBits(bytes, position, length, LENGTH_BITS);
        defaultLength = selectDefaultLength(length, defaultLength);
      }
    }
    endStream(output, position);
  }

  /** Replaces the rows with those at the position of a heap buffer. */
  public void readFrom(ByteBuffer input) {
    byte[] bytes = input.array();
    int nodeBits = (int) readBits(bytes, getBitPosition(input), WIDTH_BITS);
    int rowBits = FLAG_BITS + CODE_COUNT * nodeBits;
    long position = getBitPosition(input) + WIDTH_BITS;
    long attributeWord = 0;
    int wrapNumber = 0;
    long defaultLength = 0;
    for (int i = 0; i < words.length; i++) {
      long row = readBits(bytes, position, rowBits);
      if ((row & USED_FLAG) == 0) {
        position++;
        words[i] = 0;
        extensions[i] = 0;
        wrapNumbers[i] = 0;
        continue;
      }
      position += rowBits;
      if ((row & ATTRIBUTES_FLAG) != 0) {
        long attributes = readBits(bytes, position, attributeBits);
        position += attributeBits;
        attributeWord =
            splitFields(attributes, RowFormat.NODE_SHIFT)
                | (getLowBits(attributes >>> CODE_FLAG_BITS, BLOCK_BITS)
                    << RowFormat.REPLICATION_SHIFT);
        wrapNumber = (int) (attributes >>> WRAP_NUMBER_SHIFT);
      }
      long length = defaultLength;
      if ((row & LENGTH_FLAG) != 0) {
        length = readBits(bytes, position, LENGTH_BITS);
        position += LENGTH_BITS;
        defaultLength = selectDefaultLength(length, defaultLength);
      }
      words[i] =
          attributeWord
              | (splitFields(row >>> FLAG_BITS, nodeBits) << RowFormat.NODE_SHIFT)
              | RowFormat.encodeBlock(0, length);
      extensions[i] = (int) (length & RowFormat.EXTENSION_MASK);
      wrapNumbers[i] = wrapNumber;
    }
    endStream(input, position);
  }

  private static long selectDefaultLength(long lengthCode, long previousCode) {
    return lengthCode >= RowFormat.FIRST_MIB_CODE
            || getLowBits(lengthCode, RowFormat.MIB_SHIFT) == 0
        ? lengthCode
        : previousCode;
  }

  /** Concatenates the lowest {@code bitCount} bits of each replica code. */
  private static long joinFields(long codes, int bitCount) {
    return getLowBits(codes, bitCount)
        | (getLowBits(codes >>> RowFormat.CODE_BITS, bitCount) << bitCount)
        | (getLowBits(codes >>> (2 * RowFormat.CODE_BITS), bitCount) << (2 * bitCount));
  }

  private static long splitFields(long fields, int bitCount) {
    return getLowBits(fields, bitCount)
        | (getLowBits(fields >>> bitCount, bitCount) << RowFormat.CODE_BITS)
        | (getLowBits(fields >>> (2 * bitCount), bitCount) << (2 * RowFormat.CODE_BITS));
  }

  private static long getLowBits(long value, int bitCount) {
    return value & ((1L << bitCount) - 1);
  }

  /** Returns the next bit position. */
  private static long writeBits(byte[] bytes, long position, long value, int bitCount) {
    int offset = (int) (position >>> 3);
    int shift = (int) position & 7;
    LONG.set(bytes, offset, getLowBits(bytes[offset], shift) | (value << shift));
    return position + bitCount;
  }

  private static long readBits(byte[] bytes, long position, int bitCount) {
    return getLowBits((long) LONG.get(bytes, (int) (position >>> 3)) >>> (position & 7), bitCount);
  }

  private static long getBitPosition(ByteBuffer buffer) {
    return (long) (buffer.arrayOffset() + buffer.position()) * Byte.SIZE;
  }

  /** The stream includes the padding that its last access touches. */
  private static void endStream(ByteBuffer buffer, long position) {
    buffer.position((int) (position >>> 3) + Long.BYTES - buffer.arrayOffset());
  }
}
