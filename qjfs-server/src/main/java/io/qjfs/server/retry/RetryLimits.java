package io.qjfs.server.retry;

/**
 * Limits that the active enforces. Edits carry the resulting evictions, so servers with different
 * limits still hold the same table.
 *
 * @param maxOutcomeCount outcomes retained, newest first
 * @param maxClientCount clients known at once; the oldest outcomes are evicted while more than half
 *     as many clients have outcomes in the table
 * @param clientExpiryMillis service time for which a client's highest evicted call ID is retained
 */
public record RetryLimits(int maxOutcomeCount, int maxClientCount, long clientExpiryMillis) {
  public static final RetryLimits DEFAULT = new RetryLimits(1 << 24, 1 << 21, 3_600_000);

  /** Bounds memory when outcomes are long error messages: 1 GiB by default. */
  public long getMaxOutcomeBytes() {
    return Math.max(64L * maxOutcomeCount, 1 << 20);
  }
}
