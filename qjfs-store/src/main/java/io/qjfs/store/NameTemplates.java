package io.qjfs.store;

/**
 * The dictionary of name templates, learned from the names that the store sees. A template is a
 * name with every decimal or lower-case hexadecimal run replaced by zeros, such as {@code
 * part-00000-00000000.parquet}. Thread-safe.
 */
final class NameTemplates {
  /** Sightings before a template is added, so that unique names do not fill the dictionary. */
  private static final int ADMISSION_COUNT = 4;

  private static final int CANDIDATE_SLOTS = 1 << 12;

  private final Dictionary<long[]> dictionary;

  /** Hash tag and count of recently seen templates. Races only delay or hasten an admission. */
  private final int[] candidates = new int[CANDIDATE_SLOTS];

  NameTemplates(int maxTemplateCount) {
    dictionary = new Dictionary<>(maxTemplateCount, NameTemplates::compileTemplate);
  }

  /** Returns the index of {@code template}, or {@link Dictionary#ABSENT} if it is still rare. */
  int findOrAdmit(Name template) {
    long hash = Hashing.mixBytes(0, template.bytes, 0, template.length);
    int index = dictionary.findProbableIndex(hash);
    if (index != Dictionary.ABSENT && isCompiledFrom(dictionary.getValue(index), template)) {
      return index;
    }
    int slot = (int) (hash >>> 32) & (CANDIDATE_SLOTS - 1);
    int tag = (int) hash & -ADMISSION_COUNT;
    int candidate = candidates[slot];
    int count = (candidate & -ADMISSION_COUNT) == tag ? candidate - tag + 1 : 1;
    if (count == ADMISSION_COUNT) {
      return internTemplate(template);
    }
    candidates[slot] = tag + count;
    return Dictionary.ABSENT;
  }

  /** Returns the index of {@code template}, or {@link Dictionary#ABSENT} if it cannot be added. */
  int internTemplate(Name template) {
    long hash = Hashing.mixBytes(0, template.bytes, 0, template.length);
    return dictionary.internKey(hash, template.bytes, 0, template.length);
  }

  /**
   * Returns a reader of compiled templates. In each, element 0 holds the name length and, in its
   * high half, the size of the packed digits; then each word of the template is followed by a mask
   * with 0x0f per digit.
   */
  Dictionary.Reader<long[]> newReader() {
    return dictionary.newReader();
  }

  /** The caller reads the compiled form next, so comparing with it saves a cache miss. */
  private static boolean isCompiledFrom(long[] compiled, Name template) {
    if ((int) compiled[0] != template.length) {
      return false;
    }
    long difference = 0;
    for (int i = 1, offset = 0; i < compiled.length; i += 2, offset += Long.BYTES) {
      difference |= compiled[i] ^ template.getWord(offset);
    }
    return difference == 0;
  }

  static long[] compileTemplate(byte[] template) {
    long[] compiled = new long[1 + 2 * Math.ceilDiv(template.length, Long.BYTES)];
    long digitCount = 0;
    for (int i = 0; i < template.length; i++) {
      int wordIndex = 1 + 2 * (i / Long.BYTES);
      int shift = (i % Long.BYTES) * Byte.SIZE;
      compiled[wordIndex] |= (template[i] & 0xffL) << shift;
      if (template[i] == '0') {
        compiled[wordIndex + 1] |= 0x0fL << shift;
        digitCount++;
      }
    }
    compiled[0] = template.length | (Math.ceilDiv(digitCount, 2) << 32);
    return compiled;
  }
}
