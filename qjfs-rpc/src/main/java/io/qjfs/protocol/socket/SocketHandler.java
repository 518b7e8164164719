package io.qjfs.protocol.socket;

import java.io.IOException;

/**
 * Receives the events of one {@link TcpSocket}, from its event loop or {@link TcpSocket#pollInput}.
 */
public interface SocketHandler {
  /** The first {@code length} bytes of {@code array} are valid until this method returns. */
  void handleInput(byte[] array, int length);

  default int getMaxReadBytes() {
    return SocketLoop.READ_BYTES;
  }

  /** Returns whether the connection ends, without further reads, when the peer closes its side. */
  default boolean discardsInputAtShutdown() {
    return false;
  }

  /** Returns the missing bytes of a large message for which the handler has memory, or 0. */
  default int getExpectedBulkBytes() {
    return 0;
  }

  /** The kernel has accepted output that had to wait. */
  void handleOutputProgress();

  /** The peer has closed the connection, or it has failed. The socket is already closed. */
  void handleDisconnect(IOException cause);
}
