package io.qjfs.server.forwarding;

import java.util.concurrent.Executor;

/** One end of an ordered connection between two namespace servers. No method blocks. */
public interface ForwardingChannel {
  /** Receives the events of a channel, which the transport delivers on {@link #getExecutor}. */
  interface Listener {
    Executor getExecutor();

    void handleMessage(ForwardingMessage message);

    /** The channel has failed or was closed. Messages sent on it may still arrive at the peer. */
    void handleClose();
  }

  /** Opens channels. It reports a failure through the listener. */
  @FunctionalInterface
  interface Connector {
    /** For servers whose peers have no admin port: every channel fails. */
    Connector DISCONNECTED =
        (_, listener) -> {
          listener.getExecutor().execute(listener::handleClose);
          return new StreamChannel();
        };

    ForwardingChannel openChannel(String serverId, Listener listener);
  }

  void sendMessage(ForwardingMessage message);

  /** Returns false while the peer has not read a backlog of messages. */
  boolean isWritable();

  void close();
}
