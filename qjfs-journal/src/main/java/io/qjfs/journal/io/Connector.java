package io.qjfs.journal.io;

/** Opens connections to journal servers. */
public interface Connector {
  /** Starts to connect. Messages sent meanwhile are queued; the handler is called only later. */
  Connection connect(String serverId, ConnectionHandler handler);
}
