package io.qjfs.server.retry;

import java.nio.ByteBuffer;

/** The 64-bit hash of the retry table's digest. It is part of the edit and checkpoint formats. */
final class Hashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  static long combine(long hash, long value) {
    long product = ((hash + MULTIPLIER) ^ value) * MULTIPLIER;
    return product ^ (product >>> 29);
  }

  static long combineBytes(long hash, ByteBuffer buffer, int offset, int length) {
    int end = offset + length;
    int index = offset;
    long result = combine(hash, length);
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      result = combine(result, buffer.getLong(index));
    }
    long remainder = 0;
    for (; index < end; index++) {
      remainder = (remainder << 8) | (buffer.get(index) & 0xFF);
    }
    return combine(result, remainder);
  }
}
