package io.qjfs.common.config;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The {@code journal} section.
 *
 * @param markDirectory a directory on tmpfs for the marks by which a restarted journal server
 *     proves that its disk is current
 * @param leaseTimeout silence of the active after which journal servers let a standby take over
 * @param segmentBytes preallocated size of a segment file, the unit of purging and repair
 */
public record JournalConfig(
    @Default("/dev/shm/qjfs") Path markDirectory,
    @Default("400ms") @Range(min = 20, max = Range.HOUR_MILLIS) Duration leaseTimeout,
    @Default("33554432") @Range(min = 4096, max = 1 << 27) int segmentBytes) {}
