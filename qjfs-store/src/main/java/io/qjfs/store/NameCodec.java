package io.qjfs.store;

import static io.qjfs.store.Bytes.HIGH_BITS;
import static io.qjfs.store.Bytes.LOW_BITS;

import io.qjfs.common.memory.NativeMemory;

/**
 * Encodes, decodes and compares the names in leaves, eight bytes at a time. Not thread-safe.
 *
 * <p>An encoded name is the varint index of a {@link NameTemplates template} followed by its digits
 * at four bits each, or else a zero byte, the length and the literal bytes.
 */
final class NameCodec {
  private static final int LITERAL_PREFIX_BYTES = 2;
  private static final long LOW_NIBBLES = 0x0f * LOW_BITS;
  private static final int LETTER_OFFSET = 'a' - '0' - 10;

  private final NameTemplates templates;
  private final Dictionary.Reader<long[]> compiledTemplates;
  private final Name template = new Name();

  NameCodec(NameTemplates templates) {
    this.templates = templates;
    compiledTemplates = templates.newReader();
  }

  void encodeName(Name name, ByteWriter output) {
    int templateIndex = name.templateIndex;
    if (templateIndex == Dictionary.ABSENT) {
      extractTemplate(name, template);
      templateIndex = templates.findOrAdmit(template);
    }
    output.writeVarint(templateIndex);
    if (templateIndex == Dictionary.ABSENT) {
      name.writeTo(output);
      return;
    }
    packDigits(compiledTemplates.apply(templateIndex), name, output);
  }

  /** Writes the digits of a name that matches the template {@code compiled}. */
  static void packDigits(long[] compiled, Name name, ByteWriter output) {
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int i = 2, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      long word = name.getWord(offset);
      long digitValues = (word & LOW_NIBBLES) + ((word >>> 6) & LOW_BITS) * 9;
      pendingBits |= Long.compress(digitValues, compiled[i]) << pendingBitCount;
      pendingBitCount += Long.bitCount(compiled[i]);
      output.writeLowBytes(pendingBits, pendingBitCount >> 3);
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
    output.writeLowBytes(pendingBits, pendingBitCount == 0 ? 0 : 1);
  }

  /** Reads what {@link #packDigits} writes. */
  static void unpackDigits(long[] compiled, ByteReader input, Name result) {
    int start = input.skipBytes((int) (compiled[0] >>> 32));
    int bitOffset = 0;
    for (int i = 2, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      long packed =
          Bytes.getPaddedLong(input.getArray(), start + (bitOffset >> 3), input.getPosition());
      Bytes.putLong(
          result.bytes,
          offset,
          expandDigits(compiled[i - 1], compiled[i], packed >>> (bitOffset & 7)));
      bitOffset += Long.bitCount(compiled[i]);
    }
    result.setLength((int) compiled[0]);
  }

  void decodeName(long address, Name result) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    if (templateIndex == Dictionary.ABSENT) {
      int length = getLiteralLength(prefix);
      NativeMemory.getBytes(address + LITERAL_PREFIX_BYTES, result.bytes, 0, length);
      result.setLength(length);
      return;
    }
    long[] compiled = compiledTemplates.apply(templateIndex);
    int bitOffset = getIndexBits(prefix);
    for (int i = 2, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      long word = expandWord(compiled[i - 1], compiled[i], address, bitOffset);
      Bytes.putLong(result.bytes, offset, word);
      bitOffset += Long.bitCount(compiled[i]);
    }
    result.setLength((int) compiled[0]);
  }

  int getEncodedLength(long address) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    return templateIndex == Dictionary.ABSENT
        ? LITERAL_PREFIX_BYTES + getLiteralLength(prefix)
        : getIndexBits(prefix) / Byte.SIZE
            + (int) (compiledTemplates.apply(templateIndex)[0] >>> 32);
  }

  /** Compares the encoded name at {@code address} with {@code name}, in signed-byte order. */
  int compareEncoded(long address, Name name) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    if (templateIndex == Dictionary.ABSENT) {
      return compareLiteral(address + LITERAL_PREFIX_BYTES, getLiteralLength(prefix), name);
    }
    long[] compiled = compiledTemplates.apply(templateIndex);
    int length = (int) compiled[0];
    int commonLength = Math.min(length, name.length);
    int bitOffset = getIndexBits(prefix);
    for (int i = 2, offset = 0; offset < commonLength; i += 2, offset += Long.BYTES) {
      long word = expandWord(compiled[i - 1], compiled[i], address, bitOffset);
      if (word != name.getWord(offset)) {
        return compareDifferentWords(word, length, name, offset);
      }
      bitOffset += Long.bitCount(compiled[i]);
    }
    return length - name.length;
  }

  /** Compares {@code length} plain bytes at {@code address} with {@code name}. */
  static int compareLiteral(long address, int length, Name name) {
    int commonLength = Math.min(length, name.length);
    for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
      long word = NativeMemory.getLong(address + offset);
      if (word != name.getWord(offset)) {
        return compareDifferentWords(word, length, name, offset);
      }
    }
    return length - name.length;
  }

  private static int compareDifferentWords(long word, int length, Name name, int offset) {
    long nameWord = name.getWord(offset);
    int shift = Long.numberOfTrailingZeros(word ^ nameWord) & ~7;
    return offset + (shift >> 3) >= Math.min(length, name.length)
        ? length - name.length
        : (byte) (word >>> shift) - (byte) (nameWord >>> shift);
  }

  private static long expandWord(long templateWord, long digitMask, long address, int bitOffset) {
    return expandDigits(
        templateWord,
        digitMask,
        NativeMemory.getLong(address + (bitOffset >> 3)) >>> (bitOffset & 7));
  }

  private static long expandDigits(long templateWord, long digitMask, long packedDigits) {
    long digits = Long.expand(packedDigits, digitMask);
    long letterFlags = ((digits + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    return templateWord + digits + letterFlags * LETTER_OFFSET;
  }

  private static int getIndexBits(int prefix) {
    return Integer.numberOfTrailingZeros(~prefix & (int) HIGH_BITS) + 1;
  }

  private static int getTemplateIndex(int prefix) {
    return Integer.compress(prefix & ~(-1 << getIndexBits(prefix)), (int) ~HIGH_BITS);
  }

  private static int getLiteralLength(int prefix) {
    return (prefix >>> Byte.SIZE) & 0xff;
  }

  static void extractTemplate(Name name, Name template) {
    for (int start = 0; start < name.length; start += Long.SIZE) {
      int end = Math.min(name.length, start + Long.SIZE);
      long digitPositions = findDigitPositions(name, start, end);
      for (int offset = start; offset < end; offset += Long.BYTES) {
        long flags = Long.expand(digitPositions >>> (offset - start), LOW_BITS);
        Bytes.putLong(
            template.bytes, offset, (name.getWord(offset) & ~(flags * 0xff)) | (flags * '0'));
      }
    }
    template.setLength(name.length);
  }

  /**
   * Returns one bit per byte for up to 64 bytes: set in each run of {@code [0-9a-f]} that contains
   * a decimal digit or is at least four bytes long.
   */
  private static long findDigitPositions(Name name, int start, int end) {
    long decimal = 0;
    long letters = 0;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = name.getWord(offset);
      decimal |= findBytesInRange(word, '0', '9') << (offset - start);
      letters |= findBytesInRange(word, 'a', 'f') << (offset - start);
    }
    long runs = decimal | letters;
    long seeds = decimal | (runs & (runs >>> 1) & (runs >>> 2) & (runs >>> 3));
    return extendUpward(seeds, runs)
        | Long.reverse(extendUpward(Long.reverse(seeds), Long.reverse(runs)));
  }

  /** Extends each seed bit to the high end of its run, by carry propagation. */
  private static long extendUpward(long seeds, long runs) {
    return (((runs + seeds) ^ runs) | seeds) & runs;
  }

  private static long findBytesInRange(long word, int first, int last) {
    long lowBits = word & ~HIGH_BITS;
    long atLeastFirst = lowBits + (0x80 - first) * LOW_BITS;
    long aboveLast = lowBits + (0x7f - last) * LOW_BITS;
    return Long.compress(atLeastFirst & ~aboveLast & ~word, HIGH_BITS);
  }
}
