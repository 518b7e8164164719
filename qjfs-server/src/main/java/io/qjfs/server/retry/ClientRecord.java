package io.qjfs.server.retry;

/**
 * Replicated state of one client. A sequence is a call ID extended to 64 bits, so that an outcome
 * from before the call IDs wrapped never matches a new call.
 *
 * @param evictedSequence highest evicted sequence, or {@link #NO_SEQUENCE}
 * @param evictionServiceMillis service time of the latest eviction
 */
record ClientRecord(
    ClientKey key,
    long keyDigest,
    int outcomeCount,
    long highestSequence,
    long evictedSequence,
    long evictionServiceMillis) {
  static final long NO_SEQUENCE = Long.MIN_VALUE;

  static ClientRecord create(ClientKey key, int callId) {
    return new ClientRecord(key, key.computeDigest(), 0, callId, NO_SEQUENCE, 0);
  }

  /** Returns the sequence nearest to highestSequence that equals callId modulo 2^31. */
  long toSequence(int callId) {
    return highestSequence + (((callId - (int) highestSequence) << 1) >> 1);
  }

  ClientRecord addOutcome(long sequence) {
    long highest = Math.max(highestSequence, sequence);
    return new ClientRecord(
        key, keyDigest, outcomeCount + 1, highest, evictedSequence, evictionServiceMillis);
  }

  ClientRecord evictOutcome(long sequence, long serviceMillis) {
    long evicted = Math.max(evictedSequence, sequence);
    return new ClientRecord(
        key, keyDigest, outcomeCount - 1, highestSequence, evicted, serviceMillis);
  }

  ClientRecord clearEvictedSequence() {
    return new ClientRecord(key, keyDigest, outcomeCount, highestSequence, NO_SEQUENCE, 0);
  }

  long computeDigest() {
    long hash = Hashes.combine(Hashes.combine(keyDigest, outcomeCount), highestSequence);
    return Hashes.combine(Hashes.combine(hash, evictedSequence), evictionServiceMillis);
  }
}
