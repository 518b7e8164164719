package io.qjfs.journal.io;

import io.qjfs.journal.protocol.Message;

/** Receives the events of connections on a state machine's thread. */
public interface ConnectionHandler {
  /** Handles the next message of {@code connection}. */
  void handleMessage(Connection connection, Message message);

  /** Handles the end of {@code connection}, or the failure to establish it. */
  void handleClose(Connection connection);
}
