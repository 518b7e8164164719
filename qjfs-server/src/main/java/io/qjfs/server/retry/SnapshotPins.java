package io.qjfs.server.retry;

import java.util.ArrayList;
import java.util.List;

/** What the open snapshots of a {@link RetryTable} still read. Thread-safe. */
final class SnapshotPins {
  private final List<Pin> pins = new ArrayList<>();
  private volatile long minPosition = Long.MAX_VALUE;
  private volatile boolean areClientsShared;

  /** One snapshot's claim. Both methods may be repeated. */
  final class Pin {
    private final long startPosition;
    private boolean needsClients = true;

    private Pin(long startPosition) {
      this.startPosition = startPosition;
    }

    void releaseClients() {
      updatePins(() -> needsClients = false);
    }

    void releaseAll() {
      updatePins(() -> pins.remove(this));
    }
  }

  /** Pins the client rows, and the log from {@code startPosition} on. */
  Pin addPin(long startPosition) {
    var pin = new Pin(startPosition);
    updatePins(() -> pins.add(pin));
    return pin;
  }

  /** Returns {@link Long#MAX_VALUE} if no position is pinned. */
  long getMinPosition() {
    return minPosition;
  }

  boolean areClientsShared() {
    return areClientsShared;
  }

  private synchronized void updatePins(Runnable change) {
    change.run();
    minPosition = pins.stream().mapToLong(pin -> pin.startPosition).min().orElse(Long.MAX_VALUE);
    areClientsShared = pins.stream().anyMatch(pin -> pin.needsClients);
  }
}
