package io.qjfs.server.runtime;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.protocol.server.RpcServer;
import java.io.IOException;

/** Provides a {@code NamespaceService} with its request threads, its journal and its ports. */
public interface ServiceTransport {
  /** The caller shuts the group down. A task on it must not wait for a task on another group. */
  EventLoopGroup newEventLoopGroup(EventLoopPool pool, int loopCount);

  /** Like {@link #newEventLoopGroup}, with one loop. */
  default EventLoopGroup newSequencerLoop(EventLoopPool pool) {
    return newEventLoopGroup(pool, 1);
  }

  JournalClientRuntime connectJournal(
      EventLoopPool pool, JournalBinding binding, String clientId, JournalListener listener)
      throws IOException;

  void bindPort(RpcServer rpcServer, int port) throws IOException;
}
