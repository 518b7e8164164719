package io.qjfs.blocks.query;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.UnhealthyBlockCounts;

/** The part of {@link BlockStatistics} that clients ask for, which is much cheaper to compute. */
public record StorageTotals(
    long capacityBytes,
    long usedBytes,
    long remainingBytes,
    UnhealthyBlockCounts.Snapshot blockCounts,
    long pendingDeletionCount) {}
