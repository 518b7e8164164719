package io.qjfs.journal.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.qjfs.common.net.Transport;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.io.Connector;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Connects to journal servers. Each name is resolved at each attempt, on a thread of its own. */
final class NettyConnector implements Connector {
  private record Target(Executor resolver, AtomicBoolean resolving) {}

  private final EventLoopScheduler scheduler;
  private final Supplier<SslContext> sslContext;
  private final Map<String, Target> targets = new HashMap<>();
  private final Supplier<List<JournalEndpoint>> endpoints;
  private final int connectTimeoutMillis;

  NettyConnector(
      EventLoopScheduler scheduler,
      Supplier<List<JournalEndpoint>> endpoints,
      Supplier<SslContext> sslContext,
      Duration connectTimeout) {
    this.scheduler = scheduler;
    this.sslContext = sslContext;
    this.connectTimeoutMillis = Math.toIntExact(connectTimeout.toMillis());
    this.endpoints = endpoints;
  }

  @Override
  public Connection connect(String serverId, ConnectionHandler handler) {
    JournalEndpoint endpoint =
        endpoints.get().stream().filter(each -> each.id().equals(serverId)).findAny().orElse(null);
    Target target =
        targets.computeIfAbsent(
            serverId,
            id ->
                new Target(scheduler.createWorker("journal-resolver-" + id), new AtomicBoolean()));
    NettyConnection connection = new NettyConnection(scheduler, handler);
    if (endpoint == null || target.resolving().getAndSet(true)) {
      // The server has just left the configuration, or an earlier attempt still waits for the name
      // service.
      scheduler.execute(connection::reportClose);
    } else {
      target
          .resolver()
          .execute(
              () -> {
                var address = new InetSocketAddress(endpoint.host(), endpoint.port());
                target.resolving().set(false);
                scheduler.execute(() -> openChannel(connection, address));
              });
    }
    return connection;
  }

  private void openChannel(NettyConnection connection, InetSocketAddress address) {
    if (address.isUnresolved()
        || connection.isClosed()
        || scheduler.getEventLoop().isShuttingDown()) {
      connection.reportClose();
      return;
    }
    Transport.newBootstrap(scheduler.getEventLoop())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
        .handler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                // The lease ends, and a takeover starts, when this socket closes.
                Transport.closeFirstAtExit(channel);
                connection.initializeChannel(channel, sslContext.get());
              }
            })
        .connect(address)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.reportClose();
              }
            });
  }
}
