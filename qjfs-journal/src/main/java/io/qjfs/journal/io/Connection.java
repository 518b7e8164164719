package io.qjfs.journal.io;

import io.qjfs.journal.protocol.Message;

/** An ordered message stream. No method blocks or calls the {@link ConnectionHandler}. */
public interface Connection {
  /** Queues {@code message}; it is dropped if the connection is closed or fails. */
  void send(Message message);

  /**
   * Returns the time from the last acknowledgement by the peer's kernel until the last transmission
   * that it has not answered, or 0 if unknown.
   */
  default long getUnansweredNanos() {
    return 0;
  }

  /** Closes the connection. The handler may still receive its events and must ignore them. */
  void close();
}
