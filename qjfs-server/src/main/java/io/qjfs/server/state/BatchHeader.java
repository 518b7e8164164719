package io.qjfs.server.state;

import java.nio.ByteBuffer;

/**
 * Start of a journal batch's payload. One edit per txid follows: a flag byte; if the flag is {@link
 * #EDIT_WITH_CALL}, the client key (24 bytes), call ID (4), outcome length (2) and outcome; then
 * the length (4) and bytes of the store primitives. All integers are big-endian.
 *
 * @param serviceMillis the retry table's service time during this batch
 * @param evictionCount outcomes evicted after the edits
 * @param expiryCutoffMillis if positive, clients expire with this cutoff after the evictions
 * @param digest the digest of the replicated state after this batch
 */
record BatchHeader(long serviceMillis, int evictionCount, long expiryCutoffMillis, long digest) {
  static final int SIZE_BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;
  static final byte EDIT_WITHOUT_CALL = 0;
  static final byte EDIT_WITH_CALL = 1;
  private static final byte FORMAT_VERSION = 1;

  static BatchHeader readFrom(ByteBuffer payload) {
    byte version = payload.get();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "Unsupported edit batch: formatVersion=%d, supportedVersion=%d"
              .formatted(version, FORMAT_VERSION));
    }
    return new BatchHeader(
        payload.getLong(), payload.getInt(), payload.getLong(), payload.getLong());
  }

  void writeTo(ByteBuffer payload) {
    payload.put(FORMAT_VERSION).putLong(serviceMillis).putInt(evictionCount);
    payload.putLong(expiryCutoffMillis).putLong(digest);
  }
}
