package io.qjfs.protocol;

/** A client connection, compared by identity. */
public interface RpcConnection {
  /** Callable from any thread. */
  boolean isOpen();

  /** Sends the replies completed so far, if the socket accepts them at once, and closes. */
  void close();
}
