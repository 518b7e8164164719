package io.qjfs.namespace.memory;

/**
 * The memory of a namespace server, as {@link MemoryAdmission} counts it.
 *
 * @param usedBytes everything that counts against {@link MemoryLimits#totalBytes}
 * @param refusalCount changes refused since the namespace was loaded
 */
public record MemoryStatistics(
    long usedBytes,
    long openFileBytes,
    long openFileLimitBytes,
    long clientRecordBytes,
    long refusalCount) {}
