package io.qjfs.protocol.server;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.socket.ListeningPort;
import io.qjfs.protocol.socket.SocketPair;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A Hadoop RPC version 9 server. Start and close it from a thread outside its event loops. */
public final class RpcServer implements AutoCloseable {

  private final ServerCounters counters = new ServerCounters();
  private final List<ServerLoop> loops = new ArrayList<>();
  private @Nullable InetSocketAddress address;

  private RpcServer() {}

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
    RpcServer server = create(group, handlerFactory, authentication, limits);
    server.bindAddress(address);
    return server;
  }

  /** Like {@link #start}, but does not listen. */
  public static RpcServer create(
      EventLoopGroup group,
      Function<EventLoop, ? extends RpcHandler> handlerFactory,
      Authentication authentication,
      RpcLimits limits) {
    RpcServer server = new RpcServer();
    List<EventLoop> eventLoops = new ArrayList<>();
    for (EventExecutor executor : group) {
      eventLoops.add((EventLoop) executor);
    }
    var largeFrames = new LargeFrameBudget(limits.maxLargeFrameBytes());
    var shares = new ConnectionShares(limits.maxConnections());
    for (EventLoop eventLoop : eventLoops) {
      RpcHandler handler = handlerFactory.apply(eventLoop);
      server.loops.add(
          new ServerLoop(
              eventLoop,
              handler,
              authentication,
              limits,
              eventLoops.size(),
              largeFrames,
              shares,
              server.counters));
    }
    return server;
  }

  /** Starts to listen, or closes the server and throws. Call it at most once. */
  public void bindAddress(InetSocketAddress requestedAddress) throws IOException {
    try {
      servePort(new ListeningPort(requestedAddress, loops.size()));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns the client's descriptor of a new connection, which counts as one from loopback. */
  public int connectInProcess() throws IOException {
    SocketPair sockets = SocketPair.open();
    var peer = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    loops.getFirst().assignConnection(peer, sockets.serverDescriptor());
    return sockets.clientDescriptor();
  }

  /** Takes ownership of {@code port}, instead of a call of {@link #bindAddress}. */
  public void servePort(ListeningPort port) {
    address = port.getAddress();
    List<Future<?>> additions = new ArrayList<>();
    for (int index = 0; index < port.getSocketCount(); index++) {
      ServerLoop loop = loops.get(index % loops.size());
      int socketIndex = index;
      additions.add(loop.eventLoop.submit(() -> loop.addListener(port, socketIndex, loops)));
    }
    // Only now, or each socket would wait for the calls that were queued on the previous ones.
    additions.forEach(Future::syncUninterruptibly);
  }

  public InetSocketAddress getAddress() {
    return requireNonNull(address, "The server does not listen");
  }

  /** Callable from any thread. */
  public RpcStatistics getStatistics() {
    return counters.toStatistics();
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
