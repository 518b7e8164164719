package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.NameEncoder.toHexCharacters;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes the names of Spark's output files, {@code part-00017-UUID-c000.snappy.parquet}. One to
 * four jobs have written to a directory, each with its own UUID. Names sort by position.
 */
final class SparkNames {
  private static final byte[] PREFIX = "part-".getBytes(US_ASCII);
  private static final byte[] SUFFIX =
      "-00000000-0000-4000-8000-000000000000-c000.snappy.parquet".getBytes(US_ASCII);

  /** The offsets in {@link #SUFFIX} of the UUID's groups of four digits. */
  private static final int[] GROUP_OFFSETS = {1, 5, 10, 15, 20, 25, 29, 33};

  private static final int MINIMUM_PADDING = 99_999;
  private static final int MAXIMUM_JOB_COUNT = 4;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private SparkNames() {}

  /** Writes the name of file {@code position} of {@code count} and returns the end offset. */
  static int writeName(long parentHash, int position, int count, byte[] output, int offset) {
    int jobCount = 1 + PseudoRandom.reduceHash(parentHash, MAXIMUM_JOB_COUNT);
    int job = position % jobCount;
    System.arraycopy(PREFIX, 0, output, offset, PREFIX.length);
    int suffixOffset =
        NameEncoder.writePaddedNumber(
            position / jobCount,
            Math.max(MINIMUM_PADDING, (count - 1) / jobCount),
            output,
            offset + PREFIX.length);
    System.arraycopy(SUFFIX, 0, output, suffixOffset, SUFFIX.length);
    long firstHalf = PseudoRandom.computeHash(parentHash, 2L * job);
    // The first digit ascends with the job. The 13th is the UUID version and the 17th its variant.
    long firstDigit = (firstHalf & 0xF) % (16 / jobCount) + (long) job * (16 / jobCount);
    firstHalf = (firstHalf & ~(0xFL << 48 | 0xF)) | 4L << 48 | firstDigit;
    long secondHalf = (PseudoRandom.computeHash(parentHash, 2L * job + 1) & ~0xC) | 0x8;
    for (int group = 0; group < GROUP_OFFSETS.length; group++) {
      long bits = (group < 4 ? firstHalf : secondHalf) >>> (group % 4 * 16);
      INT_VIEW.set(output, suffixOffset + GROUP_OFFSETS[group], (int) toHexCharacters(bits));
    }
    return suffixOffset + SUFFIX.length;
  }
}
