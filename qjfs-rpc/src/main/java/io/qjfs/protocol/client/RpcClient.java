package io.qjfs.protocol.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.qjfs.protocol.socket.SocketHandler;
import io.qjfs.protocol.socket.SocketLoop;
import io.qjfs.protocol.socket.TcpSocket;
import io.qjfs.protocol.wire.ProtoReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Creates connections on one event loop and holds what they share: scratch buffers, one flush task
 * and one timer.
 */
public final class RpcClient {
  private static final long MIN_TIMER_INTERVAL_MILLIS = 5;
  private static final long MAX_TIMER_INTERVAL_MILLIS = 100;

  /** Each check visits every waiting connection, so a long timeout is checked less often. */
  private static final int CHECKS_PER_TIMEOUT = 50;

  /** Has the contract of {@link TcpSocket#openConnection}. */
  public interface SocketFactory {
    TcpSocket openConnection(
        SocketLoop loop,
        InetSocketAddress address,
        @Nullable InetSocketAddress localAddress,
        SocketHandler handler)
        throws IOException;
  }

  private final EventLoop eventLoop;
  private final SocketFactory socketFactory;
  private final RpcTimeouts timeouts;
  private final SocketLoop sockets;
  private final ByteBuf requestBuffer = Unpooled.buffer();
  private final ProtoReader replyReader = new ProtoReader();
  private final ArrayDeque<ClientConnection> unflushedConnections = new ArrayDeque<>();
  private final ArrayDeque<ClientConnection> timedConnections = new ArrayDeque<>();
  private final Runnable flushTask = this::flushConnections;
  private final Runnable timerTask = this::checkTimeouts;
  private boolean timerScheduled;

  public RpcClient(EventLoop eventLoop, RpcTimeouts timeouts) {
    this(eventLoop, timeouts, TcpSocket::openConnection);
  }

  public RpcClient(EventLoop eventLoop, RpcTimeouts timeouts, SocketFactory socketFactory) {
    this.socketFactory = socketFactory;
    this.eventLoop = eventLoop;
    this.timeouts = timeouts;
    sockets = new SocketLoop(eventLoop);
  }

  /** Returns a connection that connects on its first call. Callable from any thread. */
  public ClientConnection newConnection(InetSocketAddress address, String protocol, String user) {
    return new ClientConnection(this, address, protocol, user);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  TcpSocket openSocket(
      InetSocketAddress address, @Nullable InetSocketAddress localAddress, SocketHandler handler)
      throws IOException {
    return socketFactory.openConnection(sockets, address, localAddress, handler);
  }

  RpcTimeouts getTimeouts() {
    return timeouts;
  }

  ByteBuf getRequestBuffer() {
    return requestBuffer;
  }

  ProtoReader getReplyReader() {
    return replyReader;
  }

  /** Flushes {@code connection} after the event loop has processed its current I/O events. */
  void scheduleFlush(ClientConnection connection) {
    if (unflushedConnections.isEmpty() && !eventLoop.isShuttingDown()) {
      eventLoop.execute(flushTask);
    }
    unflushedConnections.add(connection);
  }

  /** Calls {@link ClientConnection#checkTimeout} periodically until it returns false. */
  void startTimer(ClientConnection connection) {
    timedConnections.add(connection);
    if (!timerScheduled && !eventLoop.isShuttingDown()) {
      timerScheduled = true;
      long timeoutMillis = Math.min(timeouts.connectTimeoutMillis(), timeouts.pingIntervalMillis());
      long intervalMillis =
          Math.clamp(
              timeoutMillis / CHECKS_PER_TIMEOUT,
              MIN_TIMER_INTERVAL_MILLIS,
              MAX_TIMER_INTERVAL_MILLIS);
      eventLoop.schedule(timerTask, intervalMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void flushConnections() {
    while (!unflushedConnections.isEmpty()) {
      unflushedConnections.remove().flushOutput();
    }
  }

  private void checkTimeouts() {
    timerScheduled = false;
    long nowNanos = System.nanoTime();
    for (int count = timedConnections.size(); count > 0; count--) {
      ClientConnection connection = timedConnections.remove();
      if (connection.checkTimeout(nowNanos)) {
        startTimer(connection);
      }
    }
  }
}
