package io.qjfs.protocol.socket;

import io.netty.channel.epoll.Epoll;
import io.qjfs.common.net.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * The SO_REUSEPORT sockets of one port. The kernel queues connections until a {@link TcpListener}
 * takes ownership of each socket. Connections inherit TCP_NODELAY and an SO_LINGER of 0: if the
 * process dies, a reset is cheaper than an orderly close for both peers.
 */
public final class ListeningPort {
  /**
   * Each socket has its own accept queue of net.core.somaxconn entries, 4,096 by default. All
   * clients connect at once at a failover, and an overflow costs a client one second.
   */
  private static final int MIN_SOCKET_COUNT = 16;

  private final List<NativeSocket> sockets = new ArrayList<>();
  private final InetSocketAddress address;

  /** Listens, with sockets for {@code loopCount} event loops. Port 0 selects a free port. */
  public ListeningPort(InetSocketAddress requestedAddress, int loopCount) throws IOException {
    Epoll.ensureAvailability();
    int socketCount =
        Math.min(Math.ceilDiv(MIN_SOCKET_COUNT, loopCount) * loopCount, 2 * MIN_SOCKET_COUNT);
    try {
      address = findUnusedAddress(requestedAddress);
      while (sockets.size() < socketCount) {
        addSocket();
      }
    } catch (IOException e) {
      sockets.forEach(NativeSocket::close);
      throw new IOException(
          "Cannot listen on address=" + requestedAddress + ": " + e.getMessage(), e);
    }
  }

  /**
   * Binds once without SO_REUSEPORT, which would let two servers share a port unnoticed. The probe
   * must not listen, because a starting child process can keep it open.
   */
  private static InetSocketAddress findUnusedAddress(InetSocketAddress address) throws IOException {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.setReuseAddress(true);
      probe.bind(address);
      return new InetSocketAddress(address.getAddress(), probe.getLocalPort());
    }
  }

  private void addSocket() throws IOException {
    NativeSocket socket = NativeSocket.openSocket(address.getAddress());
    sockets.add(socket);
    socket.setReuseAddress(true);
    socket.setReusePort(true);
    socket.setTcpNoDelay(true);
    socket.setSoLinger(0);
    socket.bind(address);
    socket.listen(Transport.ACCEPT_BACKLOG);
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  public int getSocketCount() {
    return sockets.size();
  }

  NativeSocket getSocket(int socketIndex) {
    return sockets.get(socketIndex);
  }
}
