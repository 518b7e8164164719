package io.qjfs.protocol.server;

import io.qjfs.protocol.wire.FrameArrayPool;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Memory for the large frames of one port, such as block reports. A frame reserves its whole length
 * before it is read, in arrival order, so partly received frames cannot deadlock. Thread-safe.
 */
final class LargeFrameBudget {
  /** Above the largest Kerberos ticket, so also the limit for frames before authentication. */
  static final int MAX_SMALL_FRAME_BYTES = 96 << 10;

  final FrameArrayPool arrays;

  private final long budgetBytes;
  private final SequencedSet<ServerConnection> waitingConnections = new LinkedHashSet<>();
  private long reservedBytes;

  LargeFrameBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    arrays = new FrameArrayPool(budgetBytes);
  }

  /** Reserves the bytes, or else queues the connection and resumes it when it may try again. */
  synchronized boolean tryReserve(ServerConnection connection, int frameBytes) {
    boolean isNext =
        waitingConnections.isEmpty() || waitingConnections.getFirst().equals(connection);
    if (!isNext || (reservedBytes > 0 && reservedBytes + frameBytes > budgetBytes)) {
      waitingConnections.add(connection);
      return false;
    }
    waitingConnections.remove(connection);
    adjustReservation(frameBytes);
    return true;
  }

  synchronized void adjustReservation(long deltaBytes) {
    reservedBytes += deltaBytes;
    if (!waitingConnections.isEmpty()) {
      waitingConnections.getFirst().submitResume();
    }
  }

  synchronized void removeConnection(ServerConnection connection, long heldBytes) {
    if (waitingConnections.remove(connection) || heldBytes > 0) {
      adjustReservation(-heldBytes);
    }
  }
}
