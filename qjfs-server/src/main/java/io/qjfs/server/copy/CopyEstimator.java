package io.qjfs.server.copy;

import java.util.function.LongSupplier;

/**
 * Decides from the measured rates whether the namespace arrives sooner from the source, after the
 * block index, or from the local checkpoint and the journal, beside it. Thread-safe.
 */
final class CopyEstimator {
  /** Compiling the loader and joining its results. */
  private static final double LOAD_OVERHEAD_SECONDS = 2;

  /** The assumed load rate has the weight of a measurement of this duration. */
  private static final double ASSUMED_RATE_SECONDS = 5;

  private static final double PACKED_FRACTION = 0.6;
  private static final double EDITS_PER_SECOND = 1e6;
  private static final double BYTES_PER_EDIT = 130;

  private final CopyHeader header;
  private final LinkMeter link;
  private final long checkpointBytes;
  private final long editCount;
  private final double assumedLoadRate;
  private final LongSupplier nanoClock;
  private long updateNanos;
  private double loadSeconds;
  private long loadedBytes;
  private boolean hasIndex;
  private boolean prefersCheckpoint;

  /** The checkpoint is {@code editCount} edits older than the version of {@code header}. */
  CopyEstimator(
      CopyHeader header,
      LinkMeter link,
      long checkpointBytes,
      long editCount,
      double assumedLoadRate,
      LongSupplier nanoClock) {
    this.header = header;
    this.link = link;
    this.checkpointBytes = checkpointBytes;
    this.editCount = editCount;
    this.nanoClock = nanoClock;
    this.assumedLoadRate = assumedLoadRate;
    updateNanos = nanoClock.getAsLong();
  }

  synchronized void recordEndOfIndex() {
    hasIndex = true;
  }

  synchronized void addLoadedBytes(int sizeBytes) {
    loadedBytes += sizeBytes;
  }

  synchronized double getLoadedFraction() {
    return (double) loadedBytes / checkpointBytes;
  }

  /** Assumes that the checkpoint loads while the previous result is true. */
  synchronized boolean shouldLoadCheckpoint() {
    double elapsedSeconds = (nanoClock.getAsLong() - updateNanos) / 1e9;
    updateNanos = nanoClock.getAsLong();
    loadSeconds += prefersCheckpoint ? elapsedSeconds : 0;
    double linkRate = link.getBytesPerSecond();
    double indexBytes =
        hasIndex ? 0 : Math.max(0, header.indexBytes() * PACKED_FRACTION - link.getReceivedBytes());
    double replaySeconds = editCount * Math.max(1 / EDITS_PER_SECOND, BYTES_PER_EDIT / linkRate);
    double localSeconds = LOAD_OVERHEAD_SECONDS + estimateLoadSeconds() + replaySeconds;
    prefersCheckpoint =
        editCount * BYTES_PER_EDIT < header.namespaceBytes()
            && localSeconds < (indexBytes + header.namespaceBytes()) / linkRate;
    return prefersCheckpoint;
  }

  private double estimateLoadSeconds() {
    double loadRate =
        (loadedBytes + assumedLoadRate * ASSUMED_RATE_SECONDS)
            / (loadSeconds + ASSUMED_RATE_SECONDS);
    return (checkpointBytes - loadedBytes) / loadRate;
  }
}
