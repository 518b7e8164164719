package io.qjfs.server.runtime;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.qjfs.common.ParallelTask;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.journal.runtime.JournalEndpoint;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.socket.ListeningPort;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The service's own event loops, TCP ports, and TLS connections to the configured journal servers.
 */
public final class NetworkTransport implements ServiceTransport {
  private final LiveConfig config;
  private final NamespaceServerConfig server;

  private final Supplier<SslContext> sslContext;

  /** Queues the storage nodes' calls during the first load, which saves a heartbeat interval. */
  private @Nullable ListeningPort storagePort;

  public NetworkTransport(LiveConfig config, NamespaceServerConfig server, TlsIdentity identity)
      throws IOException {
    this.config = config;
    this.server = server;
    sslContext = identity.trackContext(TlsIdentity::newNettyClientContext);
    // Loading the TLS library takes 0.3 s, which overlap with the load of the namespace.
    new ParallelTask<>(sslContext).submitToPool();
    storagePort =
        new ListeningPort(
            server.getBindAddress(server.storagePort()), ServerSettings.STORAGE_THREAD_COUNT);
  }

  @Override
  public EventLoopGroup newEventLoopGroup(EventLoopPool pool, int loopCount) {
    return pool.newGroup(loopCount);
  }

  @Override
  public EventLoopGroup newSequencerLoop(EventLoopPool pool) {
    return pool.newPriorityLoop();
  }

  @Override
  public JournalClientRuntime connectJournal(
      EventLoopPool pool, JournalBinding binding, String clientId, JournalListener listener) {
    return new JournalClientRuntime(
        pool.newPriorityLoop(),
        binding,
        clientId,
        () ->
            config.get().journalServers().stream()
                .map(
                    member -> new JournalEndpoint(member.id(), member.host(), member.journalPort()))
                .toList(),
        sslContext,
        JournalOptions.fromConfig(config.get().journal()),
        listener,
        FatalErrors::handleFailure);
  }

  @Override
  public void bindPort(RpcServer rpcServer, int port) throws IOException {
    if (storagePort != null && port == server.storagePort()) {
      rpcServer.servePort(storagePort);
      storagePort = null;
    } else {
      rpcServer.bindAddress(server.getBindAddress(port));
    }
  }
}
