package io.qjfs.store.encoding;

import static io.qjfs.store.encoding.Bytes.HIGH_BITS;
import static io.qjfs.store.encoding.Bytes.LOW_BITS;
import static io.qjfs.store.encoding.NameTemplates.HEXADECIMAL_MARKER;
import static io.qjfs.store.encoding.NameTemplates.UPPER_CASE_MARKER;

import io.qjfs.common.memory.NativeMemory;

/**
 * Encodes, decodes and compares the names in leaves, eight bytes at a time. Not thread-safe.
 *
 * <p>An encoded name is the varint index of a {@link NameTemplates template} followed by its digits
 * at four or six bits each, or else a zero byte, the length and the literal bytes.
 */
public final class NameCodec {
  private static final int LITERAL_PREFIX_BYTES = 2;
  private static final int LETTER_OFFSET = 'a' - '0' - 10;

  private final NameTemplates templates;
  private final Dictionary.Reader<long[]> compiledTemplates;
  private final AdmissionFilter filter;
  private final Name template = new Name();

  public NameCodec(NameTemplates templates, AdmissionFilter filter) {
    this.templates = templates;
    this.filter = filter;
    compiledTemplates = templates.newReader();
  }

  /** Returns the index of the name's template, or {@link Dictionary#ABSENT}. */
  public int findTemplate(Name name) {
    if (name.templateIndex != Dictionary.ABSENT) {
      return name.templateIndex;
    }
    extractTemplate(name, template);
    return templates.findOrAdmit(template, filter);
  }

  public void encodeName(Name name, ByteWriter output) {
    int templateIndex = findTemplate(name);
    output.writeVarint(templateIndex);
    if (templateIndex == Dictionary.ABSENT) {
      name.writeTo(output);
      return;
    }
    packDigits(compiledTemplates.apply(templateIndex), name, output);
  }

  /** Writes the digits of a name that matches the template {@code compiled}. */
  public static void packDigits(long[] compiled, Name name, ByteWriter output) {
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int i = 2, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      long word = name.getWord(offset);
      long lowerCaseFlags = (word >>> 6) & (word >>> 5) & compiled[i] & LOW_BITS;
      long digitValues = word - compiled[i - 1] - lowerCaseFlags * LETTER_OFFSET;
      pendingBits |= Long.compress(digitValues, compiled[i]) << pendingBitCount;
      pendingBitCount += Long.bitCount(compiled[i]);
      output.writeLowBytes(pendingBits, pendingBitCount >> 3);
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
    output.writeLowBytes(pendingBits, pendingBitCount == 0 ? 0 : 1);
  }

  /** Reads what {@link #packDigits} writes. */
  public static void unpackDigits(long[] compiled, ByteReader input, Name result) {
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

  public void decodeName(long address, Name result) {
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
    result.templateIndex = templateIndex;
  }

  public int getEncodedLength(long address) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    return templateIndex == Dictionary.ABSENT
        ? LITERAL_PREFIX_BYTES + getLiteralLength(prefix)
        : getIndexBits(prefix) / Byte.SIZE
            + (int) (compiledTemplates.apply(templateIndex)[0] >>> 32);
  }

  /** Compares the encoded name at {@code address} with {@code name}, in signed-byte order. */
  public int compareEncoded(long address, Name name) {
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
  public static int compareLiteral(long address, int length, Name name) {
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
    long letterFlags = (((digits + 6 * LOW_BITS) & ~digitMask) >>> 4) & LOW_BITS;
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

  /**
   * Marks each run of {@code [0-9A-Z]} that contains a letter, and the rest of each run of {@code
   * [0-9a-f]} that contains a decimal digit or is at least four bytes long.
   */
  private static void extractTemplate(Name name, Name template) {
    for (int start = 0; start < name.length; start += Long.SIZE) {
      int end = Math.min(name.length, start + Long.SIZE);
      // These have one bit per byte.
      long decimal = 0;
      long lowerCase = 0;
      long upperCase = 0;
      for (int offset = start; offset < end; offset += Long.BYTES) {
        long word = name.getWord(offset);
        decimal |= findBytesInRange(word, '0', '9') << (offset - start);
        lowerCase |= findBytesInRange(word, 'a', 'f') << (offset - start);
        upperCase |= findBytesInRange(word, 'A', 'Z') << (offset - start);
      }
      long runs = decimal | lowerCase;
      long longRunStarts = runs & (runs >>> 1) & (runs >>> 2) & (runs >>> 3);
      long upperCaseRuns = extendToRuns(upperCase, upperCase | decimal);
      long hexadecimalRuns = extendToRuns(decimal | longRunStarts, runs) & ~upperCaseRuns;
      for (int offset = start; offset < end; offset += Long.BYTES) {
        long word = name.getWord(offset);
        word = replaceBytes(word, hexadecimalRuns >>> (offset - start), HEXADECIMAL_MARKER);
        word = replaceBytes(word, upperCaseRuns >>> (offset - start), UPPER_CASE_MARKER);
        Bytes.putLong(template.bytes, offset, word);
      }
    }
    template.setLength(name.length);
  }

  private static long replaceBytes(long word, long bytePositions, int marker) {
    long flags = Long.expand(bytePositions, LOW_BITS);
    return (word & ~(flags * 0xff)) | (flags * marker);
  }

  private static long extendToRuns(long seeds, long runs) {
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
