package io.qjfs.blocks;

import java.time.Instant;

/** A block ID is {@code lap << 34 | slot}, where the lap counts passes over the block table. */
public final class BlockIds {
  static final int SLOT_BITS = 34;
  static final long SLOT_COUNT = 1L << SLOT_BITS;
  static final long FIRST_ID = 1L << SLOT_BITS;
  static final long MAX_LAP = Long.MAX_VALUE >>> SLOT_BITS;

  /**
   * The IDs that a forced claim skips, because storage nodes may hold the blocks of lost edits. A
   * lap takes at least 4 million allocations.
   */
  public static final long FORCED_CLAIM_GAP = 32L << SLOT_BITS;

  /** Precedes the first release. */
  private static final long LAP_CLOCK_ORIGIN_MILLIS =
      Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  /** No cluster sustains 4 million allocations in this time. */
  private static final long LAP_CLOCK_PERIOD_MILLIS = 16_000;

  /** The laps that a restored cluster skips if the wall clock is behind its counter. */
  private static final long FALLBACK_SKIPPED_LAPS = 4096;

  private BlockIds() {}

  /** Returns the counter of a restored namespace: the last slot, which is never allocated. */
  public static long markRestored(long lastBlockId) {
    return lastBlockId | (SLOT_COUNT - 1);
  }

  /**
   * Returns the ID after which allocation continues. Storage nodes may hold blocks from after a
   * backup, also those of an earlier restore of it. So a restored counter moves to a lap that
   * derives from {@code timeMillis}, which no cluster can have reached yet.
   */
  public static long skipLostIds(long lastBlockId, long timeMillis) {
    if (lastBlockId != markRestored(lastBlockId)) {
      return lastBlockId;
    }
    long lap = getLap(lastBlockId);
    long clockLap = (timeMillis - LAP_CLOCK_ORIGIN_MILLIS) / LAP_CLOCK_PERIOD_MILLIS;
    boolean isClockPlausible = clockLap > lap && clockLap < MAX_LAP / 2;
    return composeId(isClockPlausible ? clockLap : lap + FALLBACK_SKIPPED_LAPS, 0);
  }

  static long getSlot(long blockId) {
    return blockId & (SLOT_COUNT - 1);
  }

  static long getLap(long blockId) {
    return blockId >>> SLOT_BITS;
  }

  static long composeId(long lap, long slot) {
    return (lap << SLOT_BITS) | slot;
  }
}
