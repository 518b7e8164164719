package io.qjfs.common.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The {@code checkpoint} section.
 *
 * @param intervalEdits edits after which a standby writes the next checkpoint
 * @param interval time after which a standby writes the next checkpoint, if there were any edits
 * @param retainedEdits newest edits that are not purged; by default 8 million, or those of the last
 *     five minutes if they are more
 */
public record CheckpointConfig(
    @Default("20000000") @Range(min = 1) long intervalEdits,
    @Default("1h") @Range(min = 1) Duration interval,
    Optional<Long> retainedEdits) {
  /** Five minutes at 26,000 edits per second. */
  private static final long DEFAULT_RETAINED_EDITS = 8_000_000;

  private static final Duration DEFAULT_RETENTION = Duration.ofMinutes(5);

  /** Returns the number of edits that are retained at any age. */
  public long getRetainedEditCount() {
    return retainedEdits.orElse(DEFAULT_RETAINED_EDITS);
  }

  /** Returns the age up to which further edits are retained. */
  public Duration getRetention() {
    return retainedEdits.isPresent() ? Duration.ZERO : DEFAULT_RETENTION;
  }
}
