package io.qjfs.journal.io;

import io.qjfs.journal.protocol.Message;

/** An ordered message stream. Neither method blocks or calls the {@link ConnectionHandler}. */
public interface Connection {
  /** Queues {@code message}; it is dropped if the connection is closed or fails. */
  void send(Message message);

  /** Closes the connection. The handler may still receive its events and must ignore them. */
  void close();
}
