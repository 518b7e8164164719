package io.qjfs.server.warmup;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.runtime.InProcessJournal;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.socket.TcpSocket;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.runtime.ServiceTransport;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs services, their journal and their clients on one event loop, which ends when any of them is
 * closed. A port number only selects a server; connections are socket pairs.
 */
final class InProcessTransport implements ServiceTransport, AutoCloseable {
  private final EventLoopPool pool = new EventLoopPool("warm-up");
  private final EventLoopGroup eventLoop = pool.newGroup(1);
  private final Map<Integer, RpcServer> serversByPort = new ConcurrentHashMap<>();
  private final InProcessJournal journal;

  InProcessTransport(ClusterConfig config) throws IOException {
    journal =
        new InProcessJournal(
            config.clusterId(),
            eventLoop,
            JournalOptions.fromConfig(config.journal()),
            FatalErrors::handleFailure);
  }

  /** Returns a client that reaches the bound servers. */
  RpcClient createClient() {
    return new RpcClient(
        eventLoop.next(),
        RpcTimeouts.STOCK_DEFAULTS,
        (loop, address, _, handler) -> {
          RpcServer server = requireNonNull(serversByPort.get(address.getPort()));
          return TcpSocket.adoptDescriptor(loop, server.connectInProcess(), handler);
        });
  }

  @Override
  public EventLoopGroup newEventLoopGroup(EventLoopPool servicePool, int loopCount) {
    return eventLoop;
  }

  @Override
  public JournalClientRuntime connectJournal(
      EventLoopPool servicePool,
      JournalBinding binding,
      String clientId,
      JournalListener listener) {
    return journal.connectClient(binding, clientId, listener);
  }

  @Override
  public void bindPort(RpcServer rpcServer, int port) {
    serversByPort.put(port, rpcServer);
  }

  @Override
  public void close() {
    pool.close();
  }
}
