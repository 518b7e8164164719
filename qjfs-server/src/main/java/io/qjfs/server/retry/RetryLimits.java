package io.qjfs.server.retry;

/**
 * Limits that the active enforces. Edits carry the resulting evictions, so servers with different
 * limits still hold the same table.
 *
 * @param maxOutcomeCount outcomes retained, newest first
 * @param maxClientCount clients known at once
 * @param clientExpiryMillis service time for which a client's highest evicted call ID is retained
 * @param retainedClientCount number of clients up to which none is forgotten after that time
 * @param maxRecentBytes size up to which the table exceeds maxOutcomeCount to retain the outcomes
 *     of the last {@link #RECENT_MILLIS}
 */
public record RetryLimits(
    int maxOutcomeCount,
    int maxClientCount,
    long clientExpiryMillis,
    int retainedClientCount,
    long maxRecentBytes) {
  /** Longer than the shipped and Hadoop's default settings let a client retry. */
  static final long RECENT_MILLIS = 180_000;

  /** The links of an {@link OutcomeLog} span less than 4 GiB. */
  public static final long MAX_RECENT_BYTES = 3840L << 20;

  public static final RetryLimits DEFAULT = new RetryLimits(1 << 24, 1 << 25, 3_600_000);

  static final long MEAN_OUTCOME_BYTES = 64 + RequestFingerprint.SIZE_BYTES;

  /** Forgets every client after {@code clientExpiryMillis}. */
  public RetryLimits(int maxOutcomeCount, int maxClientCount, long clientExpiryMillis) {
    this(maxOutcomeCount, maxClientCount, clientExpiryMillis, 0);
  }

  /** Never exceeds {@code maxOutcomeCount}. */
  public RetryLimits(
      int maxOutcomeCount, int maxClientCount, long clientExpiryMillis, int retainedClientCount) {
    this(maxOutcomeCount, maxClientCount, clientExpiryMillis, retainedClientCount, 0);
  }

  /** The oldest outcomes are evicted while more clients have one, so that those clients expire. */
  int getMaxClientsWithOutcomes() {
    return Math.min(maxClientCount / 2, 1 << 22);
  }

  /** Bounds memory when outcomes are long error messages: 1.2 GiB by default. */
  public long getMaxOutcomeBytes() {
    return Math.max(MEAN_OUTCOME_BYTES * maxOutcomeCount, 1 << 20);
  }
}
