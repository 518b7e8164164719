package io.qjfs.server.retry;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** The 64-bit hash of the retry table's digest. It is part of the edit and checkpoint formats. */
final class Hashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Differs between processes, so that no client can choose keys that share a hash chain. */
  private static final long LOCAL_SEED = new SecureRandom().nextLong();

  private Hashes() {}

  /** Returns a hash for an in-memory index, which is part of no format. */
  static long hashLocally(long first, long second, long third) {
    return combine(combine(combine(LOCAL_SEED, first), second), third);
  }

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
