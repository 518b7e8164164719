package io.qjfs.server.retry;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The trailer of a recorded outcome, which identifies the request that produced it. It is encoded
 * as an unknown protobuf field, so a server that does not remove it still sends a valid reply.
 *
 * @param requestHash {@link #hashRequest} of the request
 * @param serviceMinutes service time of the execution, modulo 2^24
 * @param retryCount retry count of the executed attempt, or -1 if the client sent none
 */
public record RequestFingerprint(long requestHash, long serviceMinutes, short retryCount) {
  public static final int SIZE_BYTES = Integer.BYTES + Long.BYTES + Short.BYTES;

  /** Tag and length of the field. No UTF-8 text contains its first byte. */
  private static final int FIELD_HEADER = 0xFAC15B0A;

  private static final int TIME_BITS = 24;
  private static final long TIME_MASK = (1 << TIME_BITS) - 1;
  private static final long MINUTE_MILLIS = 60_000;

  /** Returns a 40-bit hash, which is equal for all attempts of a call. */
  public static long hashRequest(String methodName, byte[] request) {
    long hash =
        Hashes.combineBytes(methodName.hashCode(), ByteBuffer.wrap(request), 0, request.length);
    return Hashes.combine(hash, 0) >>> TIME_BITS;
  }

  public static RequestFingerprint create(long requestHash, long serviceMillis, int retryCount) {
    return new RequestFingerprint(
        requestHash,
        (serviceMillis / MINUTE_MILLIS) & TIME_MASK,
        (short) Math.clamp(retryCount, -1, Short.MAX_VALUE));
  }

  /** Returns null for the outcome of a release that wrote no stamps. */
  public static @Nullable RequestFingerprint readFrom(byte[] outcome) {
    if (outcome.length < SIZE_BYTES) {
      return null;
    }
    ByteBuffer trailer = ByteBuffer.wrap(outcome).position(outcome.length - SIZE_BYTES);
    if (trailer.getInt() != FIELD_HEADER) {
      return null;
    }
    long bits = trailer.getLong();
    return new RequestFingerprint(bits >>> TIME_BITS, bits & TIME_MASK, trailer.getShort());
  }

  public byte[] appendTo(byte[] outcome) {
    return ByteBuffer.allocate(outcome.length + SIZE_BYTES)
        .put(outcome)
        .putInt(FIELD_HEADER)
        .putLong((requestHash << TIME_BITS) | serviceMinutes)
        .putShort(retryCount)
        .array();
  }

  /** Returns a lower bound of the outcome's age, which is at most one minute too low. */
  public long getMinAgeMillis(long serviceMillis) {
    return (((serviceMillis / MINUTE_MILLIS - serviceMinutes) & TIME_MASK) - 1) * MINUTE_MILLIS
        + serviceMillis % MINUTE_MILLIS;
  }
}
