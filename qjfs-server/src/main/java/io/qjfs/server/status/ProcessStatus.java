package io.qjfs.server.status;

/**
 * Figures that every server reports.
 *
 * @param allocatedBytes heap allocation since the process started
 * @param holdsCheckpoint whether the server has a verified checkpoint that the journal continues
 * @param maxFeatureLevel the highest level that the release reads; 0.3.0 omits it, which reads as 0
 */
public record ProcessStatus(
    long pid,
    long certificateExpiryMillis,
    long usableDiskBytes,
    long allocatedBytes,
    boolean holdsCheckpoint,
    int maxFeatureLevel) {}
