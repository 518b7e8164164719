package io.qjfs.protocol;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A Hadoop RPC version 9 server. Start and close it from a thread outside its event loops. */
public final class RpcServer implements AutoCloseable {
  /**
   * Each SO_REUSEPORT listener has its own accept queue of net.core.somaxconn entries, 4,096 by
   * default. All clients connect at once at a failover, and an overflow costs a client one second.
   */
  private static final int LISTENER_COUNT = 16;

  private final ServerCounters counters = new ServerCounters();
  private final List<ServerLoop> loops = new ArrayList<>();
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
    var shares = new ConnectionShares(limits.maxConnections());
    for (EventLoop eventLoop : eventLoops) {
      RpcHandler handler = handlerFactory.apply(eventLoop);
      server.loops.add(
          new ServerLoop(
              eventLoop, handler, authentication, limits, budgetBytes, shares, server.counters));
    }
    server.bindListeners();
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

  private void bindListeners() throws IOException {
    int listenerCount = Math.ceilDiv(LISTENER_COUNT, loops.size()) * loops.size();
    for (int index = 0; index < Math.min(listenerCount, 2 * LISTENER_COUNT); index++) {
      ServerLoop loop = loops.get(index % loops.size());
      Future<?> bound =
          loop.eventLoop
              .submit(
                  () -> {
                    loop.addListener(address, loops);
                    return true;
                  })
              .awaitUninterruptibly();
      if (!bound.isSuccess()) {
        close();
        throw createBindException(address, bound.cause());
      }
    }
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Callable from any thread. */
  public RpcStatistics getStatistics() {
    return counters.toStatistics();
  }

  /**
   * Answers one first attempt of a client call on each open connection with StandbyException, so
   * that its client connects to the other servers. Blocks for {@code duration}, which is at most a
   * few seconds. The connections take their turns in its first three quarters; one that makes no
   * call afterwards is left alone.
   */
  public void redirectClients(Duration duration) throws InterruptedException {
    long spreadNanos = duration.toNanos() * 3 / 4;
    loops.forEach(loop -> loop.eventLoop.execute(() -> loop.startRedirection(spreadNanos)));
    try {
      Thread.sleep(duration);
    } finally {
      loops.forEach(loop -> loop.eventLoop.execute(loop.redirection::stop));
    }
  }

  /** Refuses new connections, and keeps serving the open ones. */
  public void stopAccepting() {
    for (ServerLoop loop : loops) {
      if (!loop.eventLoop.isShuttingDown()) {
        loop.eventLoop.execute(loop::closeListeners);
      }
    }
  }

  /** Stops listening and closes every connection. */
  @Override
  public void close() {
    for (ServerLoop loop : loops) {
      if (!loop.eventLoop.isShuttingDown()) {
        loop.eventLoop.submit(loop::close).awaitUninterruptibly();
      }
    }
  }
}
