package io.qjfs.protocol;

/** A client connection, compared by identity. Use it on its event loop only, except isOpen. */
public interface RpcConnection {
  /** Callable from any thread. */
  boolean isOpen();

  /** Sends the replies completed so far, if the socket accepts them at once, and closes. */
  void close();

  /**
   * Returns false while the client does not read its replies, or has received its share of reply
   * bytes for this event loop iteration. A handler that executes a backlog of reads checks this
   * before each one, which bounds both reply memory and the delay to other connections.
   */
  default boolean isWritable() {
    return true;
  }

  /** Announces that a pending call may have a reply of 64 KiB or more. */
  default void expectLongReply() {}

  /** Runs {@code task} on the event loop once the connection is writable or closed. */
  default void runWhenWritable(Runnable task) {
    task.run();
  }
}
