package io.qjfs.server.status;

/**
 * Figures that every server reports.
 *
 * @param allocatedBytes heap allocation since the process started
 */
public record ProcessStatus(
    long pid, long certificateExpiryMillis, long usableDiskBytes, long allocatedBytes) {}
