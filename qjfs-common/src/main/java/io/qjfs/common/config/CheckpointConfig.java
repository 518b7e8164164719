package io.qjfs.common.config;

import java.time.Duration;

/**
 * The {@code checkpoint} section.
 *
 * @param intervalEdits edits after which a standby writes the next checkpoint
 * @param interval time after which a standby writes the next checkpoint, if there were any edits
 * @param retainedEdits newest edits that are never purged: five minutes at 26,000 edits/s
 */
public record CheckpointConfig(
    @Default("20000000") @Range(min = 1) long intervalEdits,
    @Default("1h") @Range(min = 1) Duration interval,
    @Default("8000000") long retainedEdits) {}
