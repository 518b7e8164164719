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

/**
 * One SO_REUSEPORT listening socket, confined to its event loop. Accepted sockets inherit
 * TCP_NODELAY and an SO_LINGER of 0: if the process dies, a reset is cheaper than an orderly close
 * for both peers.
 */
public final class TcpListener implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(TcpListener.class);

  private static final int SOL_SOCKET = 1;
  private static final int SO_ACCEPTCONN = 30;
  private static final int MAX_ACCEPTS_PER_EVENT = 64;
  private static final long FAILURE_DELAY_MILLIS = 1000;

  /** A length byte, an IPv6 address, its scope ID and a port. */
  private static final int ADDRESS_BYTES = 26;

  private final EventLoop eventLoop;
  private final NativeSocket socket;
  private final ObjIntConsumer<InetSocketAddress> acceptor;
  private final IoRegistration registration;
  private final Runnable duplicateCloser;
  private final byte[] peerAddress = new byte[ADDRESS_BYTES];

  /** Listens, and passes the address and descriptor of each connection to {@code acceptor}. */
  public TcpListener(
      EventLoop eventLoop, InetSocketAddress address, ObjIntConsumer<InetSocketAddress> acceptor)
      throws IOException {
    this.eventLoop = eventLoop;
    this.acceptor = acceptor;
    socket = NativeSocket.openSocket(address.getAddress());
    try {
      socket.setReuseAddress(true);
      socket.setReusePort(true);
      socket.setTcpNoDelay(true);
      socket.setSoLinger(0);
      socket.bind(address);
      socket.listen(Transport.ACCEPT_BACKLOG);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    duplicateCloser = Transport.closeFirstAtExit(socket.intValue());
    registration = ((IoEventLoop) eventLoop).register(this).syncUninterruptibly().getNow();
    registration.submit(EpollIoOps.EPOLLIN);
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
    try {
      for (int count = 0; count < MAX_ACCEPTS_PER_EVENT; count++) {
        int descriptor = socket.accept(peerAddress);
        if (descriptor < 0) {
          return;
        }
        acceptor.accept(NativeInetAddress.address(peerAddress, 1, peerAddress[0]), descriptor);
      }
    } catch (IOException e) {
      if (resumeListening()) {
        return;
      }
      // Usually the process is out of descriptors, and the event would repeat at once.
      LOG.warn("Cannot accept a connection on {}: {}", socket.localAddress(), e.getMessage());
      registration.submit(EpollIoOps.EPOLLERR);
      eventLoop.schedule(
          () -> registration.submit(EpollIoOps.EPOLLIN),
          FAILURE_DELAY_MILLIS,
          TimeUnit.MILLISECONDS);
    }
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
}
