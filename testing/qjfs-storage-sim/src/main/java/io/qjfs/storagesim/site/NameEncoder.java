package io.qjfs.storagesim.site;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Writes names such as {@code sample-017-9f3a61c2.fastq.gz}: a stem, the zero-padded position,
 * eight random hexadecimal digits and an extension. Names sort by position, subdirectories first,
 * because stems are chosen in ascending order and every directory stem precedes every file stem.
 */
final class NameEncoder {
  static final NameEncoder DIRECTORIES =
      new NameEncoder(
          "alignment_run analysis_batch assembly_job basecalling_run cohort_study dataset_release"
              + " demultiplexed experiment expression_set flowcell_lane genotyping_run",
          "",
          false);
  private static final String FILE_STEMS =
      "hits insertions kmers library manifest metrics normal part peaks quality"
          + " reads region sample sorted tumor unmapped variants";
  private static final String FILE_EXTENSIONS =
      ".bam .bam.bai .bed .cram .crai .csv .fasta .fastq.gz .g.vcf.gz .h5 .json .log .md5"
          + " .parquet .tsv .vcf.gz";
  static final NameEncoder FILES = new NameEncoder(FILE_STEMS, FILE_EXTENSIONS, false);

  /** Writes a sample ID such as {@code HGX04217} instead of the hexadecimal digits. */
  static final NameEncoder SAMPLE_FILES = new NameEncoder(FILE_STEMS, FILE_EXTENSIONS, true);

  private static final int MAXIMUM_STEMS_PER_DIRECTORY = 4;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private final WordTable stems;
  private final WordTable extensions;
  private final boolean writesSampleIds;

  private NameEncoder(String sortedStems, String extensions, boolean writesSampleIds) {
    this.writesSampleIds = writesSampleIds;
    this.stems = new WordTable(List.of(sortedStems.split(" ", -1)));
    this.extensions = new WordTable(List.of(extensions.split(" ", -1)));
  }

  /**
   * Writes the name of entry {@code position} of {@code count} and returns the end offset. It has
   * no branch that depends on the name, and therefore also overwrites some bytes after the end.
   */
  int writeName(
      long parentHash, long inodeHash, int position, int count, byte[] output, int offset) {
    int stemCount = 1 + PseudoRandom.reduceHash(parentHash, MAXIMUM_STEMS_PER_DIRECTORY);
    int firstStem = PseudoRandom.reduceHash(parentHash >>> 32, stems.getSize() - stemCount + 1);
    int end = stems.writeWord(firstStem + position * stemCount / count, output, offset);
    output[end++] = '-';
    end = writePaddedNumber(position, count - 1, output, end);
    output[end++] = '-';
    LONG_VIEW.set(
        output, end, writesSampleIds ? toSampleId(inodeHash) : toHexCharacters(inodeHash));
    return extensions.writeWord(
        PseudoRandom.reduceHash(inodeHash >>> 32, extensions.getSize()), output, end + Long.BYTES);
  }

  /**
   * Writes {@code value} with as many digits as {@code maximum} has, and returns the end offset. It
   * overwrites eight bytes.
   */
  static int writePaddedNumber(int value, int maximum, byte[] output, int offset) {
    int omittedDigitCount = Long.numberOfTrailingZeros(toDecimalDigits(maximum) | 1L << 56) / 8;
    LONG_VIEW.set(
        output, offset, (toDecimalDigits(value) + '0' * EACH_BYTE) >>> (8 * omittedDigitCount));
    return offset + Long.BYTES - omittedDigitCount;
  }

  /** Returns eight characters for the low 32 bits, that of the lowest 4 in the lowest byte. */
  static long toHexCharacters(long bits) {
    long nibbles = Long.expand(bits, 0x0F * EACH_BYTE);
    long letterFlags = ((nibbles + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return nibbles + '0' * EACH_BYTE + letterFlags * ('a' - '0' - 10);
  }

  /** Returns three upper-case letters and five digits for the low 32 bits. */
  private static long toSampleId(long bits) {
    int number = PseudoRandom.reduceHash(bits, 26 * 26 * 26 * 100_000);
    long characters = (toDecimalDigits(number % 100_000) + '0' * EACH_BYTE) >>> (3 * Byte.SIZE);
    for (int index = 0, letters = number / 100_000; index < 3; index++, letters /= 26) {
      characters = characters << Byte.SIZE | ('A' + letters % 26);
    }
    return characters;
  }

  /** Returns the eight decimal digits of {@code value}, the first one in the lowest byte. */
  private static long toDecimalDigits(int value) {
    long quads = value / 10_000 | (long) (value % 10_000) << 32;
    // Multiplications by the reciprocals of 100 and 10 divide every lane at once.
    long hundreds = ((quads * 10_486) >>> 20) & 0x7F_0000_007FL;
    long pairs = hundreds | (quads - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return tens | (pairs - 10 * tens) << 8;
  }
}
