package io.qjfs.namespace.directory;

/**
 * Chooses how many inodes and blocks of deleted subtrees one background edit frees. The limits
 * bound the delay of client changes and the rate of replica deletions
 * (journal/heavy-operations.md). Not thread-safe.
 */
public final class FreeRate {
  private static final int MIN_WORK = 400;
  private static final int MAX_WORK = 2000;

  /** An edit usually adds at most one inode or block, so freeing outpaces creation. */
  private static final int WORK_PER_EDIT = 2;

  /** Applies after {@link #IDLE_TIMEOUT_MILLIS} without a client change that it could delay. */
  private static final int IDLE_WORK = 8000;

  private static final long IDLE_TIMEOUT_MILLIS = 500;

  private long idleMillis;

  /** Returns the next work limit. {@code editCount} includes the previous background edit. */
  public int computeWorkLimit(long elapsedMillis, long editCount) {
    idleMillis = editCount > 1 ? 0 : idleMillis + elapsedMillis;
    return idleMillis >= IDLE_TIMEOUT_MILLIS
        ? IDLE_WORK
        : Math.clamp(WORK_PER_EDIT * editCount, MIN_WORK, MAX_WORK);
  }
}
