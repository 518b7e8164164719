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
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Connects to journal servers. Each name is resolved at each attempt, on a thread of its own. */
final class NettyConnector implements Connector {
  private record Target(JournalEndpoint endpoint, Executor resolver, AtomicBoolean resolving) {}

  private final EventLoopScheduler scheduler;
  private final Supplier<SslContext> sslContext;
  private final Map<String, Target> targets = new HashMap<>();
  private final int connectTimeoutMillis;

  NettyConnector(
      EventLoopScheduler scheduler,
      List<JournalEndpoint> endpoints,
      Supplier<SslContext> sslContext,
      Duration connectTimeout) {
    this.scheduler = scheduler;
    this.sslContext = sslContext;
    this.connectTimeoutMillis = Math.toIntExact(connectTimeout.toMillis());
    for (JournalEndpoint endpoint : endpoints) {
      Executor resolver = scheduler.createWorker("journal-resolver-" + endpoint.id());
      targets.put(endpoint.id(), new Target(endpoint, resolver, new AtomicBoolean()));
    }
  }

  @Override
  public Connection connect(String serverId, ConnectionHandler handler) {
    Target target = Objects.requireNonNull(targets.get(serverId));
    NettyConnection connection = new NettyConnection(scheduler, handler);
    if (target.resolving().getAndSet(true)) {
      // An earlier attempt still waits for the name service.
      scheduler.execute(connection::reportClose);
    } else {
      target
          .resolver()
          .execute(
              () -> {
                var address =
                    new InetSocketAddress(target.endpoint().host(), target.endpoint().port());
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
