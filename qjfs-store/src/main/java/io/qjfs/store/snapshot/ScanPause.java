package io.qjfs.store.snapshot;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** The period in which the scans of one store's snapshots use no processor. Thread-safe. */
public final class ScanPause {
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  private volatile long endNanos = System.nanoTime();

  /** Replaces the current pause. */
  public void startPause(Duration duration) {
    endNanos = System.nanoTime() + duration.toNanos();
  }

  /** Throws once {@code pin} is closed, with or without a pause. */
  void waitForEnd(VersionPin pin) throws IOException {
    pin.checkOpen();
    while (System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      pin.checkOpen();
    }
  }
}
