package io.qjfs.store.encoding;

import static io.qjfs.store.encoding.Bytes.HIGH_BITS;
import static io.qjfs.store.encoding.Bytes.LOW_BITS;
import static io.qjfs.store.encoding.NameTemplates.HEXADECIMAL_MARKER;
import static io.qjfs.store.encoding.NameTemplates.NO_UUID;
import static io.qjfs.store.encoding.NameTemplates.UPPER_CASE_MARKER;
import static io.qjfs.store.encoding.NameTemplates.getPackedBytes;
import static io.qjfs.store.encoding.NameTemplates.getUuidOffset;

import io.qjfs.common.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * Encodes, decodes and compares the names in leaves, eight bytes at a time. Not thread-safe.
 *
 * <p>An encoded name is the varint index of a {@link NameTemplates template} followed by its digits
 * at four or six bits each, or else a zero byte, the length and the literal bytes. If the template
 * has a UUID, 16 bytes of the digits are in the leaf's {@link UuidTable}, and a byte with their
 * slot precedes the others.
 */
public final class NameCodec {
  private static final int LITERAL_PREFIX_BYTES = 2;
  private static final int LETTER_OFFSET = 'a' - '0' - 10;

  private final NameTemplates templates;
  private final Dictionary.Reader<long[]> compiledTemplates;
  private final AdmissionFilter filter;
  private final Name template = new Name();
  private final ByteWriter allDigits = new ByteWriter();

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

  /** Without {@code uuids}, a name with a UUID is literal. */
  public void encodeName(Name name, @Nullable UuidTable uuids, ByteWriter output) {
    int templateIndex = findTemplate(name);
    if (templateIndex != Dictionary.ABSENT) {
      long[] compiled = compiledTemplates.apply(templateIndex);
      if (getUuidOffset(compiled) == NO_UUID) {
        output.writeVarint(templateIndex);
        packDigits(compiled, name, output);
        return;
      } else if (uuids != null) {
        output.writeVarint(templateIndex);
        packDigitsAroundUuid(compiled, name, uuids, output);
        return;
      }
    }
    encodeLiteral(name, output);
  }

  public static void encodeLiteral(Name name, ByteWriter output) {
    output.writeVarint(Dictionary.ABSENT);
    name.writeTo(output);
  }

  private void packDigitsAroundUuid(
      long[] compiled, Name name, UuidTable uuids, ByteWriter output) {
    allDigits.clear();
    packDigits(compiled, name, allDigits);
    byte[] bytes = allDigits.getArray();
    int start = getUuidOffset(compiled);
    int end = start + UuidTable.SLOT_BYTES;
    output.writeByte(
        uuids.findOrAddSlot(Bytes.getLong(bytes, start), Bytes.getLong(bytes, start + Long.BYTES)));
    output.writeBytes(bytes, 0, start);
    output.writeBytes(bytes, end, allDigits.getSize() - end);
  }

  /** Returns the address of the byte that holds an encoded name's UUID slot, or 0. */
  public long findSlotByte(long address) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    return templateIndex == Dictionary.ABSENT
            || getUuidOffset(compiledTemplates.apply(templateIndex)) == NO_UUID
        ? 0
        : address + getIndexBits(prefix) / Byte.SIZE;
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
    int start = input.skipBytes(getPackedBytes(compiled));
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

  public void decodeName(long address, long leafEnd, Name result) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    if (templateIndex == Dictionary.ABSENT) {
      int length = getLiteralLength(prefix);
      NativeMemory.getBytes(address + LITERAL_PREFIX_BYTES, result.bytes, 0, length);
      result.setLength(length);
      return;
    }
    long[] compiled = compiledTemplates.apply(templateIndex);
    long digits = address + getIndexBits(prefix) / Byte.SIZE;
    int uuidOffset = getUuidOffset(compiled);
    int bitOffset = 0;
    for (int i = 2, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      long packed = loadDigits(digits, uuidOffset, leafEnd, bitOffset >> 3) >>> (bitOffset & 7);
      long word = expandDigits(compiled[i - 1], compiled[i], packed);
      Bytes.putLong(result.bytes, offset, word);
      bitOffset += Long.bitCount(compiled[i]);
    }
    result.setLength((int) compiled[0]);
    result.templateIndex = templateIndex;
  }

  public int getEncodedLength(long address) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    if (templateIndex == Dictionary.ABSENT) {
      return LITERAL_PREFIX_BYTES + getLiteralLength(prefix);
    }
    long[] compiled = compiledTemplates.apply(templateIndex);
    return getIndexBits(prefix) / Byte.SIZE
        + getPackedBytes(compiled)
        - (getUuidOffset(compiled) == NO_UUID ? 0 : UuidTable.SLOT_BYTES - 1);
  }

  /** Compares the encoded name at {@code address} with {@code name}, in signed-byte order. */
  public int compareEncoded(long address, long leafEnd, Name name) {
    int prefix = NativeMemory.getInt(address);
    int templateIndex = getTemplateIndex(prefix);
    if (templateIndex == Dictionary.ABSENT) {
      return compareLiteral(address + LITERAL_PREFIX_BYTES, getLiteralLength(prefix), name);
    }
    long[] compiled = compiledTemplates.apply(templateIndex);
    int length = (int) compiled[0];
    int commonLength = Math.min(length, name.length);
    long digits = address + getIndexBits(prefix) / Byte.SIZE;
    int uuidOffset = getUuidOffset(compiled);
    int bitOffset = 0;
    for (int i = 2, offset = 0; offset < commonLength; i += 2, offset += Long.BYTES) {
      long packed = loadDigits(digits, uuidOffset, leafEnd, bitOffset >> 3) >>> (bitOffset & 7);
      long word = expandDigits(compiled[i - 1], compiled[i], packed);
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

  /** Returns eight bytes of the packed digits, as if those of the UUID were among them. */
  private static long loadDigits(long digits, int uuidOffset, long leafEnd, int offset) {
    return uuidOffset == NO_UUID
        ? NativeMemory.getLong(digits + offset)
        : loadSplitDigits(
            digits + 1 + uuidOffset,
            UuidTable.getSlotAddress(leafEnd, NativeMemory.getUnsignedByte(digits)),
            offset - uuidOffset);
  }

  /**
   * The 16 bytes at {@code slot} belong before {@code gap}, and {@code offset} counts from them.
   */
  private static long loadSplitDigits(long gap, long slot, int offset) {
    if (offset < 0) {
      return joinWords(gap + offset, -offset, slot);
    }
    return offset < UuidTable.SLOT_BYTES
        ? joinWords(slot + offset, UuidTable.SLOT_BYTES - offset, gap)
        : NativeMemory.getLong(gap + offset - UuidTable.SLOT_BYTES);
  }

  private static long joinWords(long firstAddress, int firstBytes, long secondAddress) {
    long word = NativeMemory.getLong(firstAddress);
    return firstBytes >= Long.BYTES
        ? word
        : Bytes.keepLowBytes(word, firstBytes)
            | (NativeMemory.getLong(secondAddress) << (firstBytes * Byte.SIZE));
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
