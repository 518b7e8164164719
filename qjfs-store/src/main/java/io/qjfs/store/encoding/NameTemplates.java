package io.qjfs.store.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * The dictionary of name templates, learned from the names that the store sees. A template is a
 * name whose variable runs are replaced by markers, such as {@code part-00000-AAAAAAAA.parquet}.
 * Thread-safe.
 */
public final class NameTemplates {
  /** Marks a decimal or lower-case hexadecimal digit, which takes 4 bits. */
  static final int HEXADECIMAL_MARKER = '0';

  /** Marks a decimal digit or an upper-case letter, which takes 6 bits. */
  static final int UPPER_CASE_MARKER = 'A';

  /** Beyond the packed digits of any name. */
  static final int NO_UUID = 1 << 10;

  private static final String UUID_PATTERN = "00000000-0000-0000-0000-000000000000";

  private final Dictionary<long[]> dictionary;

  public NameTemplates(int maxTemplateCount) {
    dictionary = new Dictionary<>(maxTemplateCount, template -> compileTemplate(template, true));
  }

  /** Returns the index of {@code template}, or {@link Dictionary#ABSENT} if it is still rare. */
  int findOrAdmit(Name template, AdmissionFilter filter) {
    long hash = Hashing.mixBytes(0, template.bytes, 0, template.length);
    int index = dictionary.findProbableIndex(hash);
    if (index != Dictionary.ABSENT && isCompiledFrom(dictionary.getValue(index), template)) {
      return index;
    }
    return filter.admitKey(hash) ? internTemplate(template) : Dictionary.ABSENT;
  }

  /** Returns the index of {@code template}, or {@link Dictionary#ABSENT} if it cannot be added. */
  public int internTemplate(Name template) {
    long hash = Hashing.mixBytes(0, template.bytes, 0, template.length);
    return dictionary.internKey(hash, template.bytes, 0, template.length);
  }

  /**
   * Returns a reader of compiled templates. In each, element 0 holds the name length and the
   * results of {@link #getPackedBytes} and {@link #getUuidOffset}; then each word of the template,
   * with '0' for every marker, is followed by a mask of the markers' bits.
   */
  public Dictionary.Reader<long[]> newReader() {
    return dictionary.newReader();
  }

  /** The caller reads the compiled form next, so comparing with it saves a cache miss. */
  private static boolean isCompiledFrom(long[] compiled, Name template) {
    if ((int) compiled[0] != template.length) {
      return false;
    }
    long difference = 0;
    for (int i = 1, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      long upperCaseFlags = getUpperCaseFlags(compiled[i + 1]);
      difference |=
          (compiled[i] + upperCaseFlags * (UPPER_CASE_MARKER - '0')) ^ template.getWord(offset);
    }
    return difference == 0;
  }

  public static boolean hasUpperCaseMarker(long[] compiled) {
    long masks = 0;
    for (int i = 2; i < compiled.length; i += 2) {
      masks |= compiled[i];
    }
    return getUpperCaseFlags(masks) != 0;
  }

  private static long getUpperCaseFlags(long markerMask) {
    return (markerMask >>> 4) & Bytes.LOW_BITS;
  }

  public static long[] compileTemplate(byte[] template, boolean hasUpperCaseMarkers) {
    long[] compiled = new long[1 + 2 * Math.ceilDiv(template.length, Long.BYTES)];
    long bitCount = 0;
    long uuidOffset = NO_UUID;
    int uuidIndex = new String(template, ISO_8859_1).indexOf(UUID_PATTERN);
    for (int i = 0; i < template.length; i++) {
      if (i == uuidIndex) {
        uuidOffset = Math.ceilDiv(bitCount, Byte.SIZE);
      }
      long mask =
          switch (template[i]) {
            case HEXADECIMAL_MARKER -> 0x0f;
            case UPPER_CASE_MARKER -> hasUpperCaseMarkers ? 0x3f : 0;
            default -> 0;
          };
      int wordIndex = 1 + 2 * (i / Long.BYTES);
      int shift = (i % Long.BYTES) * Byte.SIZE;
      compiled[wordIndex] |= (mask == 0 ? template[i] & 0xffL : '0') << shift;
      compiled[wordIndex + 1] |= mask << shift;
      bitCount += Long.bitCount(mask);
    }
    compiled[0] = template.length | (Math.ceilDiv(bitCount, Byte.SIZE) << 32) | (uuidOffset << 48);
    return compiled;
  }

  /** Returns the size of all packed digits of a name. */
  static int getPackedBytes(long[] compiled) {
    return (char) (compiled[0] >>> 32);
  }

  /**
   * Returns the offset of the first whole byte of a UUID in the packed digits, or {@link #NO_UUID}.
   */
  static int getUuidOffset(long[] compiled) {
    return (int) (compiled[0] >>> 48);
  }

  /** Returns a template. The caller must not modify the array. */
  public byte[] getTemplate(int index) {
    return dictionary.getKey(index);
  }

  public Dictionary<?> getDictionary() {
    return dictionary;
  }
}
