package io.qjfs.harness;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Forwards loopback connections to one target. A blocked direction behaves like a link that drops
 * packets: neither bytes nor a close arrive, and both are delivered when it is unblocked.
 */
public final class TcpProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_BACKLOG = 1024;
  private static final int MAXIMUM_DELAYED_CHUNKS = 1024;

  // Platform threads, so that a busy workload in this JVM does not delay the cluster's traffic.
  private static final ThreadFactory THREAD_FACTORY =
      Thread.ofPlatform().name("tcp-proxy").daemon().factory();

  /** A direction of every connection. */
  public enum Direction {
    TO_TARGET,
    FROM_TARGET
  }

  private final ServerSocket listener;
  private final Supplier<InetSocketAddress> target;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> silencedSockets = ConcurrentHashMap.newKeySet();
  private final Set<Direction> blockedDirections = EnumSet.noneOf(Direction.class);
  private volatile @Nullable Duration delay;
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private final Object rateLock = new Object();

  /** Listens on a free port. {@code target} is evaluated for each connection. */
  public TcpProxy(Supplier<InetSocketAddress> target) throws IOException {
    this.target = target;
    listener = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
    startThread(this::acceptConnections);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /**
   * Delays the bytes of each direction without limiting their rate. On a connection that was opened
   * before the first call, the delay starts after the next bytes.
   */
  public void setDelay(Duration delay) {
    this.delay = delay;
  }

  /** Limits the total rate of all connections. */
  public void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public synchronized void blockDirection(Direction direction) {
    blockedDirections.add(direction);
  }

  public synchronized void unblockDirections() {
    blockedDirections.clear();
    notifyAll();
  }

  /** Closes both ends of every connection, and discards the bytes that are in transit. */
  public void resetConnections() {
    silencedSockets.clear();
    sockets.forEach(this::closeSocket);
  }

  /**
   * Discards all further bytes of the open connections and never closes them, as after the loss of
   * a machine. New connections are forwarded.
   */
  public void silenceConnections() {
    silencedSockets.addAll(sockets);
  }

  @Override
  public void close() {
    CloseHelper.quietClose(listener);
    resetConnections();
    unblockDirections();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        sockets.add(source);
        startThread(() -> forwardConnection(source));
      }
    } catch (IOException e) {
      close();
    }
  }

  private void forwardConnection(Socket source) {
    var destination = new Socket(Proxy.NO_PROXY);
    sockets.add(destination);
    try {
      // A TCP handshake needs both directions.
      EnumSet.allOf(Direction.class).forEach(this::waitUntilUnblocked);
      source.setTcpNoDelay(true);
      destination.setTcpNoDelay(true);
      destination.connect(target.get());
    } catch (IOException e) {
      closeSocket(source);
      closeSocket(destination);
      return;
    }
    startThread(() -> copyBytes(destination, source, Direction.FROM_TARGET));
    copyBytes(source, destination, Direction.TO_TARGET);
  }

  private void copyBytes(Socket input, Socket output, Direction direction) {
    byte[] buffer = new byte[BUFFER_BYTES];
    int length;
    do {
      if (delay != null) {
        copyDelayedBytes(input, output, direction);
        return;
      }
      length = readBytes(input, buffer);
      waitUntilUnblocked(direction);
    } while (length >= 0 && writeBytes(output, buffer, length));
    // This ends the opposite direction too, which closes input once it is unblocked.
    closeSocket(output);
  }

  private void copyDelayedBytes(Socket input, Socket output, Direction direction) {
    var freeChunks = new Semaphore(MAXIMUM_DELAYED_CHUNKS);
    byte[] buffer = new byte[BUFFER_BYTES];
    try (ExecutorService writer = Executors.newSingleThreadExecutor(THREAD_FACTORY)) {
      int length;
      while ((length = readBytes(input, buffer)) >= 0) {
        long dueNanos = System.nanoTime() + requireNonNull(delay).toNanos();
        byte[] chunk = Arrays.copyOf(buffer, length);
        waitUntilUnblocked(direction);
        freeChunks.acquireUninterruptibly();
        writer.execute(
            () -> {
              while (dueNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
              }
              // After a failure, the opposite direction closes input.
              writeBytes(output, chunk, chunk.length);
              freeChunks.release();
            });
      }
    }
    waitUntilUnblocked(direction);
    closeSocket(output);
  }

  private static int readBytes(Socket socket, byte[] buffer) {
    try {
      return socket.getInputStream().read(buffer);
    } catch (IOException e) {
      return -1;
    }
  }

  private boolean writeBytes(Socket socket, byte[] buffer, int length) {
    if (bytesPerSecond < Long.MAX_VALUE) {
      synchronized (rateLock) {
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(length) / bytesPerSecond);
      }
    }
    try {
      if (!silencedSockets.contains(socket)) {
        socket.getOutputStream().write(buffer, 0, length);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private synchronized void waitUntilUnblocked(Direction direction) {
    try {
      while (blockedDirections.contains(direction)) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("Proxy thread was interrupted: port=" + getPort(), e);
    }
  }

  private void closeSocket(Socket socket) {
    if (!silencedSockets.contains(socket)) {
      sockets.remove(socket);
      CloseHelper.quietClose(socket);
    }
  }

  private static void startThread(Runnable task) {
    THREAD_FACTORY.newThread(task).start();
  }
}
