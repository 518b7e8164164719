package io.qjfs.server.status;

/**
 * Figures that every server reports.
 *
 * @param allocatedBytes heap allocation since the process started
 * @param holdsCheckpoint whether the server has a verified checkpoint that the journal continues
 */
public record ProcessStatus(
    long pid,
    long certificateExpiryMillis,
    long usableDiskBytes,
    long allocatedBytes,
    boolean holdsCheckpoint) {}
