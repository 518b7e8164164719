package io.qjfs.server.status;

import org.jspecify.annotations.Nullable;

/**
 * Figures that every server reports.
 *
 * @param allocatedBytes heap allocation since the process started
 * @param holdsCheckpoint whether the server has a verified checkpoint that the journal continues
 * @param maxFeatureLevel the highest level that the release reads; 0.3.0 omits it, which reads as 0
 * @param configWarning why the server does not run with the file of its last reload, or null
 */
public record ProcessStatus(
    long pid,
    long certificateExpiryMillis,
    long usableDiskBytes,
    long allocatedBytes,
    boolean holdsCheckpoint,
    int maxFeatureLevel,
    @Nullable String configWarning) {}
