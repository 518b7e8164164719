package io.qjfs.store.version;

import io.qjfs.store.inode.Counters;

/**
 * A sealed version: its scalar state, and the position at which each log ended when it was sealed.
 *
 * @param number local to this store; increases with every seal and rollback
 * @param counters never modified
 * @param memoryChecksum the sum of the hashes of its rows and nodes, as they are in memory. In
 *     private memory, it omits the hashes of the loaded version.
 */
public record Version(
    long number,
    long txid,
    Counters counters,
    long undoLimit,
    long allocationPosition,
    long retirementPosition,
    long blockEventPosition,
    long accountsPosition,
    long openFileBytes,
    long blockIndexBytes,
    long residentBytes,
    long memoryChecksum) {}
