package io.qjfs.storagesim;

import java.time.Duration;

/**
 * The limits of a simulated node. They last until the simulator stops.
 *
 * @param freeBytes the space that remains on all of its volumes now, or {@link #UNLIMITED}
 * @param streamCount the data streams that its heartbeats report as its load
 * @param commandTime the time for each deletion, copy and recovery, which it executes in sequence
 * @param copyBytesPerSecond the rate at which it sends copies, one at a time and beside its other
 *     commands, or {@link #UNLIMITED}
 */
public record NodeConditions(
    long freeBytes, int streamCount, Duration commandTime, long copyBytesPerSecond) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final NodeConditions IDEAL = new NodeConditions(UNLIMITED, 0, Duration.ZERO);

  public NodeConditions {
    if (freeBytes < 0 || streamCount < 0 || commandTime.isNegative()) {
      throw new IllegalArgumentException(
          "Conditions must not be negative: freeBytes=%d, streamCount=%d, commandTime=%s"
              .formatted(freeBytes, streamCount, commandTime));
    }
    if (copyBytesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "copyBytesPerSecond must be positive: " + copyBytesPerSecond);
    }
  }

  public NodeConditions(long freeBytes, int streamCount, Duration commandTime) {
    this(freeBytes, streamCount, commandTime, UNLIMITED);
  }
}
