package io.qjfs.store.encoding;

/** The 64-bit hash behind the digest. It detects divergence and is not cryptographic. */
public final class Hashing {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long INCREMENT = 0xd1b54a32d192ed03L;

  private Hashing() {}

  public static long mixLong(long hash, long value) {
    long input = (hash + INCREMENT) ^ value;
    return (input * MULTIPLIER) ^ Math.unsignedMultiplyHigh(input, MULTIPLIER);
  }

  public static long mixBytes(long hash, byte[] bytes, int offset, int length) {
    long result = mixLong(hash, length);
    int end = offset + length;
    for (int position = offset; position < end; position += Long.BYTES) {
      result = mixLong(result, Bytes.getPaddedLong(bytes, position, end));
    }
    return result;
  }

  public static long mixBytes(long hash, byte[] bytes) {
    return mixBytes(hash, bytes, 0, bytes.length);
  }
}
