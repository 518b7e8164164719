package io.qjfs.protocol.socket;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.NativeInetAddress;
import io.qjfs.common.net.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the connections of one socket of a {@link ListeningPort}. Confined to its event loop. */
public final class TcpListener implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(TcpListener.class);

  private static final int SOL_SOCKET = 1;
  private static final int SO_ACCEPTCONN = 30;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_ESTABLISHED = 1;
  private static final int MAX_ACCEPTS_PER_EVENT = 64;

  private static final long FAILURE_DELAY_MILLIS = 1000;

  /** A length byte, an IPv6 address, its scope ID and a port. */
  private static final int ADDRESS_BYTES = 26;

  private final EventLoop eventLoop;
  private final NativeSocket socket;
  private final AcceptPacer pacer;
  private final PacedQueue pacedQueue = new PacedQueue();
  private final ObjIntConsumer<InetSocketAddress> acceptor;
  private final IoRegistration registration;
  private final Runnable duplicateCloser;
  private final byte[] peerAddress = new byte[ADDRESS_BYTES];

  /** Passes the address and descriptor of each connection to {@code acceptor}. */
  public TcpListener(
      EventLoop eventLoop,
      ListeningPort port,
      int socketIndex,
      AcceptPacer pacer,
      ObjIntConsumer<InetSocketAddress> acceptor) {
    this.pacer = pacer;
    this.eventLoop = eventLoop;
    this.acceptor = acceptor;
    socket = port.getSocket(socketIndex);
    duplicateCloser = Transport.closeFirstAtExit(socket.intValue());
    registration = ((IoEventLoop) eventLoop).register(this).syncUninterruptibly().getNow();
    registration.submit(EpollIoOps.EPOLLIN);
    acceptQueuedConnections();
  }

  /** A peer that has timed out repeats its call, and the old copy must not follow the new one. */
  private void acceptQueuedConnections() {
    try {
      int descriptor;
      while ((descriptor = socket.accept(peerAddress)) >= 0) {
        tryPassConnection(descriptor);
      }
    } catch (IOException e) {
      LOG.debug("The first event will repeat a failed accept", e);
    }
  }

  /** The first byte of struct tcp_info is the state. */
  private static boolean isEstablished(int descriptor) throws IOException {
    return (byte) new NativeSocket(descriptor).getIntOpt(IPPROTO_TCP, TCP_INFO) == TCP_ESTABLISHED;
  }

  /** Closes an accepted connection that will not be served. */
  public static void rejectConnection(int descriptor) {
    NativeSocket rejected = new NativeSocket(descriptor);
    try {
      rejected.setSoLinger(-1);
    } catch (IOException e) {
      LOG.debug("Resetting a rejected connection", e);
    }
    rejected.close();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    if (pacer.tryDeferAccept(pacedQueue)) {
      return;
    }
    try {
      for (int count = 0; count < MAX_ACCEPTS_PER_EVENT; count++) {
        int descriptor = socket.accept(peerAddress);
        if (descriptor < 0) {
          return;
        }
        passConnection(descriptor);
      }
    } catch (IOException e) {
      handleAcceptFailure(e);
    }
  }

  private boolean tryPassConnection(int descriptor) throws IOException {
    boolean isEstablished = isEstablished(descriptor);
    if (isEstablished) {
      passConnection(descriptor);
    } else {
      rejectConnection(descriptor);
    }
    return isEstablished;
  }

  private void handleAcceptFailure(IOException failure) {
    if (resumeListening()) {
      return;
    }
    // Usually the process is out of descriptors, and the event would repeat at once.
    LOG.warn("Cannot accept a connection on {}: {}", socket.localAddress(), failure.getMessage());
    registration.submit(EpollIoOps.EPOLLERR);
    eventLoop.schedule(
        () -> registration.submit(EpollIoOps.EPOLLIN), FAILURE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void passConnection(int descriptor) {
    acceptor.accept(NativeInetAddress.address(peerAddress, 1, peerAddress[0]), descriptor);
  }

  /** Undoes the watchdog's reset after a pause. Returns whether the socket listens again. */
  private boolean resumeListening() {
    try {
      if (socket.getIntOpt(SOL_SOCKET, SO_ACCEPTCONN) != 0) {
        return false;
      }
      socket.listen(Transport.ACCEPT_BACKLOG);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot listen again on {}: {}", socket.localAddress(), e.getMessage());
      return false;
    }
  }

  @Override
  public void close() {
    if (socket.isOpen()) {
      registration.cancel();
      socket.close();
      duplicateCloser.run();
    }
  }

  private final class PacedQueue implements AcceptPacer.AcceptQueue {
    @Override
    public AcceptPacer.Result acceptConnection() {
      try {
        int descriptor = socket.isOpen() ? socket.accept(peerAddress) : -1;
        if (descriptor >= 0) {
          return tryPassConnection(descriptor)
              ? AcceptPacer.Result.ACCEPTED
              : AcceptPacer.Result.ABANDONED;
        }
      } catch (IOException e) {
        handleAcceptFailure(e);
      }
      return AcceptPacer.Result.EMPTY;
    }

    @Override
    public void setBacklog(int connectionCount) {
      try {
        if (socket.isOpen()) {
          socket.listen(connectionCount);
        }
      } catch (IOException e) {
        LOG.warn("Cannot set the backlog of {}: {}", socket.localAddress(), e.getMessage());
      }
    }
  }
}
