package io.qjfs.common.admin;

import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.net.EvictableConnections;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP server with a thread per connection. Without TLS, a connection carries one request. At
 * its limit it closes an idle connection. The JDK's server closes the new one, so that idle
 * connections make readiness probes and administration calls fail.
 */
public final class HttpListener implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 64;
  public static final int MAX_TLS_CONNECTIONS = 384;

  /** The common owner of idle connections that have had a response. */
  private static final Object ANSWERED_OWNER = new Object();

  /** The thread of a closed connection may not have noticed that yet. */
  private static final int MAX_THREAD_COUNT = 1024;

  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
  private static final int ACCEPT_BACKLOG = 1024;
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final long FAILURE_DELAY_NANOS = 100_000_000;

  @FunctionalInterface
  public interface Handler {
    void handleExchange(SocketExchange exchange) throws IOException;
  }

  /** The sockets of a channel are interruptible, so a handler can abort a blocked write. */
  private final ServerSocket listener = ServerSocketChannel.open().socket();

  private final Handler handler;
  private final @Nullable Supplier<SSLSocketFactory> tlsFactory;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("http-", 0).factory());

  // Guarded by this object's lock.
  private final EvictableConnections<Socket> idleSockets = new EvictableConnections<>();
  private final SequencedSet<Socket> openSockets = new LinkedHashSet<>();

  /** With a {@code tlsFactory}, every client needs a certificate. */
  public HttpListener(
      InetSocketAddress address, @Nullable Supplier<SSLSocketFactory> tlsFactory, Handler handler)
      throws IOException {
    this.tlsFactory = tlsFactory;
    this.handler = handler;
    try {
      listener.bind(address, ACCEPT_BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  public void start() {
    // The connections' threads inherit the policy, and those with TLS carry forwarded calls.
    ThreadFactory factory =
        tlsFactory == null
            ? ThreadScheduling.newAuxiliaryFactory("http-accept")
            : Thread.ofPlatform().daemon().name("admin-accept").factory();
    factory.newThread(this::acceptConnections).start();
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        addSocket(listener.accept());
      } catch (IOException e) {
        LOG.debug("Cannot accept an HTTP connection", e);
        LockSupport.parkNanos(FAILURE_DELAY_NANOS);
      }
    }
  }

  private synchronized void addSocket(Socket socket) {
    boolean isFull =
        openSockets.size() >= (tlsFactory == null ? MAX_CONNECTIONS : MAX_TLS_CONNECTIONS);
    if (isFull && idleSockets.getSize() > 0) {
      closeSocket(idleSockets.removeNext());
    } else if (isFull && tlsFactory == null) {
      closeSocket(openSockets.getFirst());
    } else if (isFull) {
      // All running calls are those of members.
      closeSocket(socket);
      return;
    }
    openSockets.add(socket);
    idleSockets.addConnection(socket, socket.getInetAddress());
    try {
      executor.execute(() -> serveConnection(socket));
    } catch (RejectedExecutionException _) {
      closeSocket(socket);
    }
  }

  private void serveConnection(Socket socket) {
    try {
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      if (tlsFactory == null) {
        var exchange = new SocketExchange(socket);
        serveRequest(socket, exchange);
        exchange.waitForClientClose();
        return;
      }
      // Only the underlying socket is ever closed, because closing this one can block.
      var tlsSocket = (SSLSocket) tlsFactory.get().createSocket(socket, null, true);
      tlsSocket.setEnabledProtocols(new String[] {TlsIdentity.PROTOCOL});
      tlsSocket.setNeedClientAuth(true);
      while (!socket.isClosed()) {
        serveRequest(socket, new SocketExchange(tlsSocket));
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("An HTTP request failed: client={}", socket.getRemoteSocketAddress(), e);
    } finally {
      closeSocket(socket);
    }
  }

  private void serveRequest(Socket socket, SocketExchange exchange) throws IOException {
    synchronized (this) {
      idleSockets.removeConnection(socket);
    }
    handler.handleExchange(exchange);
    synchronized (this) {
      if (openSockets.contains(socket)) {
        idleSockets.addConnection(socket, ANSWERED_OWNER);
      }
    }
  }

  private synchronized void closeSocket(Socket socket) {
    openSockets.remove(socket);
    idleSockets.removeConnection(socket);
    CloseHelper.quietClose(socket);
  }

  @Override
  public synchronized void close() {
    CloseHelper.quietClose(listener);
    executor.shutdownNow();
    CloseHelper.quietCloseAll(openSockets);
  }
}
