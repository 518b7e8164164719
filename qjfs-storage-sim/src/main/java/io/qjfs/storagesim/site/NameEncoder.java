package io.qjfs.storagesim.site;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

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
          "");
  static final NameEncoder FILES =
      new NameEncoder(
          "hits insertions kmers library manifest metrics normal part peaks quality"
              + " reads region sample sorted tumor unmapped variants",
          ".bam .bam.bai .bed .cram .crai .csv .fasta .fastq.gz .g.vcf.gz .h5 .json .log .md5"
              + " .parquet .tsv .vcf.gz");

  private static final int MAXIMUM_STEMS_PER_DIRECTORY = 4;
  private static final byte[] HEXADECIMAL_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  private final byte[][] stems;
  private final byte[][] extensions;

  private NameEncoder(String sortedStems, String extensions) {
    this.stems = splitWords(sortedStems);
    this.extensions = splitWords(extensions);
  }

  /** Writes the name of entry {@code position} of {@code count} and returns the end offset. */
  int writeName(
      long parentHash, long inodeHash, int position, int count, byte[] output, int offset) {
    int stemCount = 1 + PseudoRandom.reduceHash(parentHash, MAXIMUM_STEMS_PER_DIRECTORY);
    int firstStem = PseudoRandom.reduceHash(parentHash >>> 32, stems.length - stemCount + 1);
    int end = copyBytes(stems[firstStem + position * stemCount / count], output, offset);
    output[end++] = '-';
    int firstDigitOffset = end++;
    for (int limit = 10; limit < count; limit *= 10) {
      end++;
    }
    int remainder = position;
    for (int digitOffset = end - 1; digitOffset >= firstDigitOffset; digitOffset--) {
      output[digitOffset] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
    output[end++] = '-';
    for (int shift = 0; shift < 32; shift += 4) {
      output[end++] = HEXADECIMAL_DIGITS[(int) (inodeHash >>> shift) & 15];
    }
    return copyBytes(
        extensions[PseudoRandom.reduceHash(inodeHash >>> 32, extensions.length)], output, end);
  }

  private static int copyBytes(byte[] source, byte[] output, int offset) {
    System.arraycopy(source, 0, output, offset, source.length);
    return offset + source.length;
  }

  private static byte[][] splitWords(String words) {
    return Arrays.stream(words.split(" ", -1))
        .map(word -> word.getBytes(US_ASCII))
        .toArray(byte[][]::new);
  }
}
