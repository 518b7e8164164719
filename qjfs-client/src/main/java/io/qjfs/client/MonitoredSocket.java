package io.qjfs.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A socket that records how long it has waited for its server. Hadoop reads only while calls are
 * pending. It has no channel, so closing it ends a blocked connect, read or write on every JDK.
 */
final class MonitoredSocket extends Socket {
  private volatile boolean waiting;
  private volatile long waitStartNanos;
  private final AtomicLong longestWaitNanos = new AtomicLong();

  MonitoredSocket() {
    super(Proxy.NO_PROXY);
  }

  /** Returns the duration of the current wait, or -1. A read timeout does not end the wait. */
  long getWaitNanos() {
    return waiting ? Math.max(0, System.nanoTime() - waitStartNanos) : -1;
  }

  /** Returns the longest wait that data has ended since the previous call. */
  long takeLongestWaitNanos() {
    return longestWaitNanos.getAndSet(0);
  }

  private void beginWait() {
    if (!waiting) {
      waitStartNanos = System.nanoTime();
      waiting = true;
    }
  }

  @Override
  public void connect(SocketAddress address, int timeoutMillis) throws IOException {
    beginWait();
    ServerMonitor.INSTANCE.addSocket(this, (InetSocketAddress) address);
    super.connect(address, timeoutMillis);
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xFF;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        beginWait();
        int readBytes = super.read(buffer, offset, length);
        if (readBytes > 0) {
          longestWaitNanos.accumulateAndGet(getWaitNanos(), Math::max);
        }
        waiting = false;
        return readBytes;
      }
    };
  }
}
