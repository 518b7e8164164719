package io.qjfs.protocol;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.concurrent.EventExecutor;
import io.qjfs.common.net.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** A Hadoop RPC version 9 server. Start and close it from a thread outside its event loops. */
public final class RpcServer implements AutoCloseable {
  /**
   * Each SO_REUSEPORT listener has its own accept queue of net.core.somaxconn entries, 4,096 by
   * default. All clients connect at once at a failover, and an overflow costs a client one second.
   */
  private static final int LISTENER_COUNT = 16;

  private final ServerCounters counters = new ServerCounters();
  private final Map<EventLoop, ServerLoop> loops = new HashMap<>();
  private final List<Channel> listeners = new ArrayList<>();
  private final InetSocketAddress address;

  private RpcServer(InetSocketAddress address) {
    this.address = address;
  }

  /**
   * Listens on {@code address}, where port 0 selects a free port.
   *
   * @param group the event loops, which stay owned by the caller
   * @param handlerFactory called once per event loop, on the calling thread
   */
  public static RpcServer start(
      InetSocketAddress address,
      EventLoopGroup group,
      Function<EventLoop, ? extends RpcHandler> handlerFactory,
      Authentication authentication,
      RpcLimits limits)
      throws IOException {
    RpcServer server = new RpcServer(findUnusedAddress(address));
    List<EventLoop> eventLoops = new ArrayList<>();
    for (EventExecutor executor : group) {
      eventLoops.add((EventLoop) executor);
    }
    long budgetBytes = limits.maxBufferedBytes() / eventLoops.size();
    for (EventLoop eventLoop : eventLoops) {
      RpcHandler handler = handlerFactory.apply(eventLoop);
      server.loops.put(
          eventLoop,
          new ServerLoop(eventLoop, handler, authentication, limits, budgetBytes, server.counters));
    }
    server.bindListeners(group);
    return server;
  }

  /** Binds once without SO_REUSEPORT, which would let two servers share a port unnoticed. */
  private static InetSocketAddress findUnusedAddress(InetSocketAddress address) throws IOException {
    try (ServerSocket probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(address);
      return new InetSocketAddress(address.getAddress(), probe.getLocalPort());
    } catch (IOException e) {
      throw createBindException(address, e);
    }
  }

  private static IOException createBindException(InetSocketAddress address, Throwable cause) {
    return new IOException(
        "Cannot listen on address=" + address + ": " + cause.getMessage(), cause);
  }

  private void bindListeners(EventLoopGroup group) throws IOException {
    ServerBootstrap bootstrap =
        Transport.newServerBootstrap(group, group)
            .option(UnixChannelOption.SO_REUSEPORT, true)
            // Netty sets TCP_NODELAY on every epoll socket; a second system call is redundant.
            .childOption(ChannelOption.TCP_NODELAY, null)
            // If the process dies, a reset is cheaper than an orderly close for both peers.
            .childOption(ChannelOption.SO_LINGER, 0)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    Objects.requireNonNull(loops.get(channel.eventLoop())).addConnection(channel);
                  }
                });
    for (int index = 0; index < LISTENER_COUNT; index++) {
      ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
      if (!bound.isSuccess()) {
        close();
        throw createBindException(address, bound.cause());
      }
      Transport.closeFirstAtExit(bound.channel());
      listeners.add(bound.channel());
    }
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Callable from any thread. */
  public RpcStatistics getStatistics() {
    return counters.toStatistics();
  }

  /** Stops listening and closes every connection. */
  @Override
  public void close() {
    for (Channel listener : listeners) {
      if (listener.isOpen()) {
        listener.close().awaitUninterruptibly();
      }
    }
    loops.forEach(
        (eventLoop, loop) -> {
          if (!eventLoop.isShuttingDown()) {
            eventLoop.submit(loop::close).awaitUninterruptibly();
          }
        });
  }
}
