package io.qjfs.protocol.socket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection, confined to its event loop. Its owner bounds the unsent bytes. Epoll is
 * level-triggered, and each event causes few reads, so a busy peer cannot starve the others.
 */
public final class TcpSocket {
  private static final int IPPROTO_IP = 0;
  private static final int IP_BIND_ADDRESS_NO_PORT = 24;

  /** With one read per iteration, a loop that is busy with small calls starves block reports. */
  private static final int MAX_BULK_READS_PER_EVENT = 2;

  /** The rest of a longer buffer waits for the next poll, because a send takes 0.5 ms per MiB. */
  private static final int MAX_WRITE_BYTES = 512 << 10;

  private final SocketLoop loop;
  private final NativeSocket socket;
  private final SocketHandler handler;
  private final IoRegistration registration;
  private final ArrayDeque<ByteBuf> unsentBuffers = new ArrayDeque<>(1);
  private long unsentBytes;
  private int registeredEvents;
  private boolean connected;
  private boolean readEnabled = true;
  private boolean shutdownRequested;
  private boolean failed;

  private TcpSocket(SocketLoop loop, NativeSocket socket, SocketHandler handler) {
    this.loop = loop;
    this.socket = socket;
    this.handler = handler;
    registration = loop.registerHandle(new EventReceiver());
    updateEvents();
  }

  /** Takes ownership of a descriptor from a {@link TcpListener}. */
  public static TcpSocket adoptDescriptor(SocketLoop loop, int descriptor, SocketHandler handler) {
    TcpSocket accepted = new TcpSocket(loop, new NativeSocket(descriptor), handler);
    accepted.connected = true;
    return accepted;
  }

  /** Starts to connect. The caller writes at once, and enforces its own connect timeout. */
  public static TcpSocket openConnection(
      SocketLoop loop,
      InetSocketAddress address,
      @Nullable InetSocketAddress localAddress,
      SocketHandler handler)
      throws IOException {
    InetSocketAddress resolved =
        address.isUnresolved()
            ? new InetSocketAddress(address.getHostString(), address.getPort())
            : address;
    if (resolved.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    NativeSocket socket = NativeSocket.openSocket(resolved.getAddress());
    try {
      socket.setTcpNoDelay(true);
      if (localAddress != null) {
        socket.setIntOpt(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
        socket.bind(localAddress);
      }
      socket.connect(resolved);
      return new TcpSocket(loop, socket, handler);
    } catch (IOException | RejectedExecutionException e) {
      socket.close();
      // Another thread can begin the event loop's shutdown at any time.
      throw e instanceof IOException failure ? failure : new IOException(e);
    }
  }

  /** An outgoing connection counts as established once the kernel has accepted output for it. */
  public boolean isConnected() {
    return connected;
  }

  public long getUnsentBytes() {
    return unsentBytes;
  }

  /**
   * Writes what the kernel accepts at once, queues the rest and finally releases {@code buffer}.
   */
  public void writeBuffer(ByteBuf buffer) {
    if (!socket.isOpen() || failed) {
      buffer.release();
      return;
    }
    unsentBytes += buffer.readableBytes();
    unsentBuffers.add(buffer);
    if (unsentBuffers.size() == 1) {
      flushBuffers();
    }
  }

  /** A connection that the peer has closed ends even while reading is disabled. */
  public void setReadEnabled(boolean enabled) {
    if (enabled != readEnabled) {
      readEnabled = enabled;
      updateEvents();
    }
  }

  /** Reads once, even while reading is disabled. Not callable from a {@link SocketHandler}. */
  public void pollInput() {
    if (socket.isOpen() && connected && !failed) {
      readInput();
    }
  }

  /** Ends the output after the unsent bytes. Reading continues. */
  public void shutdownOutput() {
    shutdownRequested = true;
    if (socket.isOpen() && unsentBuffers.isEmpty()) {
      flushBuffers();
    }
  }

  /** Makes {@link #close} deliver what the kernel has accepted; see {@link TcpListener}. */
  public void disableReset() {
    try {
      if (socket.isOpen()) {
        socket.setSoLinger(-1);
      }
    } catch (IOException e) {
      scheduleFailure(e);
    }
  }

  /** Discards the unsent bytes and closes the socket. The handler receives no further event. */
  public void close() {
    if (socket.isOpen()) {
      // In this order Netty omits the epoll_ctl call, which close(2) makes redundant.
      socket.close();
      registration.cancel();
      while (!unsentBuffers.isEmpty()) {
        unsentBuffers.remove().release();
      }
      unsentBytes = 0;
    }
  }

  private void flushBuffers() {
    try {
      while (!unsentBuffers.isEmpty() && sendBuffer(unsentBuffers.element())) {
        unsentBuffers.remove().release();
      }
      if (shutdownRequested && unsentBuffers.isEmpty()) {
        socket.shutdown(false, true);
      }
    } catch (IOException | NotYetConnectedException e) {
      scheduleFailure(e);
    }
    updateEvents();
  }

  /** Returns whether the kernel has accepted all of {@code buffer}. */
  private boolean sendBuffer(ByteBuf buffer) throws IOException {
    int endIndex = buffer.readerIndex() + Math.min(buffer.readableBytes(), MAX_WRITE_BYTES);
    while (buffer.readerIndex() < endIndex) {
      int sentBytes;
      if (buffer.hasMemoryAddress()) {
        sentBytes = socket.sendAddress(buffer.memoryAddress(), buffer.readerIndex(), endIndex);
      } else {
        int length = Math.min(buffer.readableBytes(), SocketLoop.READ_BYTES);
        buffer.getBytes(buffer.readerIndex(), loop.transferBuffer.slice(0, length));
        sentBytes = socket.sendAddress(loop.transferAddress, 0, length);
      }
      if (sentBytes == 0) {
        return false;
      }
      connected = true;
      buffer.skipBytes(sentBytes);
      unsentBytes -= sentBytes;
    }
    return !buffer.isReadable();
  }

  /** Returns whether the input filled the buffer. */
  private boolean readInput() {
    int readBytes =
        Math.clamp(
            handler.getExpectedBulkBytes(), handler.getMaxReadBytes(), SocketLoop.BULK_READ_BYTES);
    int length;
    try {
      length = socket.recvAddress(loop.transferAddress, 0, readBytes);
    } catch (IOException | NotYetConnectedException e) {
      reportFailure(e);
      return false;
    }
    if (length > 0) {
      loop.transferBuffer.get(0, loop.readArray, 0, length);
      handler.handleInput(loop.readArray, length);
    } else if (length < 0) {
      reportFailure(new EndOfStreamException());
    }
    return length == readBytes;
  }

  private void updateEvents() {
    int events =
        EpollIoOps.EPOLLRDHUP.value()
            | (readEnabled ? EpollIoOps.EPOLLIN.value() : 0)
            | (unsentBuffers.isEmpty() ? 0 : EpollIoOps.EPOLLOUT.value());
    if (events != registeredEvents && socket.isOpen()) {
      registeredEvents = events;
      try {
        registration.submit(EpollIoOps.valueOf(events));
      } catch (UncheckedIOException e) {
        scheduleFailure(e);
      }
    }
  }

  private void scheduleFailure(Exception cause) {
    failed = true;
    loop.executeTask(() -> reportFailure(cause));
  }

  private void reportFailure(Exception cause) {
    if (!socket.isOpen()) {
      return;
    }
    close();
    if (!connected) {
      handler.handleDisconnect(new ConnectException("Cannot connect: " + cause.getMessage()));
    } else {
      handler.handleDisconnect(cause instanceof IOException e ? e : new IOException(cause));
    }
  }

  /** Has no stack trace, because thousands of connections end within a failover. */
  private static final class EndOfStreamException extends EOFException {
    EndOfStreamException() {
      super("The peer closed the connection");
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private final class EventReceiver implements EpollIoHandle {
    @Override
    public FileDescriptor fd() {
      return socket;
    }

    /** An event can be meant for a previous user of the descriptor, so it is only a hint. */
    @Override
    public void handle(IoRegistration source, IoEvent event) {
      int events = ((EpollIoEvent) event).ops().value();
      if (!unsentBuffers.isEmpty() && !failed) {
        long previousBytes = unsentBytes;
        flushBuffers();
        if (unsentBytes < previousBytes) {
          handler.handleOutputProgress();
        }
      }
      // The handler of a reused descriptor has read nothing yet, so it discards nothing.
      if ((events & EpollIoOps.EPOLLRDHUP.value()) != 0 && handler.discardsInputAtShutdown()) {
        reportFailure(new EndOfStreamException());
      }
      boolean shouldRead = events != EpollIoOps.EPOLLOUT.value();
      for (int count = 0;
          shouldRead && count < MAX_BULK_READS_PER_EVENT && socket.isOpen() && !failed;
          count++) {
        shouldRead = readInput() && handler.getExpectedBulkBytes() > 0;
      }
    }

    /** The event loop is shutting down. */
    @Override
    public void close() {
      reportFailure(new ClosedChannelException());
    }
  }
}
