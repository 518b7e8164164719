package io.qjfs.common;

import java.util.random.RandomGenerator;

/**
 * An epoch is {@code incarnation << 24 | sequence}. A formatted cluster is in incarnation 0, and
 * every rollback (a restore or a forced claim) starts a higher one. See journal/rollback.md.
 */
public final class Epochs {
  public static final int SEQUENCE_BITS = 24;

  /** Keeps epochs exact in a double, as JSON readers and Prometheus store them. */
  public static final long MAX_INCARNATION = (1L << 29) - 1;

  /** The promise of a restored journal. It ends an incarnation, so the first claim starts one. */
  public static final long RESTORED = (1L << SEQUENCE_BITS) - 1;

  /** Covers the IDs that the lost edits allocated. */
  public static final long MIN_STRIDE = 1L << 16;

  /** Separates rollbacks that know nothing of each other, such as two restores of one backup. */
  private static final long RANDOM_STRIDE_BOUND = 1L << 22;

  /** From this incarnation on, block IDs are too long for the internal IDs of a block group. */
  public static final long GROUP_INCARNATION_LIMIT = 1L << 25;

  /** Below {@link #GROUP_INCARNATION_LIMIT}, a random stride uses at most this part of the rest. */
  private static final int GROUP_STRIDE_DIVISOR = 8;

  private static final long MIN_GROUP_STRIDE_BOUND = 1L << 18;

  private Epochs() {}

  public static long getIncarnation(long epoch) {
    return epoch >>> SEQUENCE_BITS;
  }

  public static long getFirstEpoch(long incarnation) {
    return incarnation << SEQUENCE_BITS;
  }

  /** Returns the first epoch of a random incarnation far above {@code usedIncarnation}. */
  public static long drawFirstEpoch(long usedIncarnation, RandomGenerator random) {
    long lowest = usedIncarnation + MIN_STRIDE;
    long bound = Math.min(RANDOM_STRIDE_BOUND, (MAX_INCARNATION - lowest) / 2);
    if (lowest < GROUP_INCARNATION_LIMIT) {
      long groupBound = (GROUP_INCARNATION_LIMIT - usedIncarnation) / GROUP_STRIDE_DIVISOR;
      bound = Math.clamp(groupBound, MIN_GROUP_STRIDE_BOUND, bound);
    }
    if (bound <= 0) {
      throw new IllegalStateException("No incarnation is left: usedIncarnation=" + usedIncarnation);
    }
    return getFirstEpoch(lowest + random.nextLong(bound));
  }
}
