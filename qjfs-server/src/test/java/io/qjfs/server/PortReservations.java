package io.qjfs.server;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds free loopback ports with sockets that are bound but do not listen. Linux does not assign
 * such a port as an ephemeral one, but a listener with SO_REUSEADDR can bind it explicitly.
 */
public final class PortReservations implements Closeable {
  private final List<Socket> sockets = new ArrayList<>();

  public int reservePort() throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return socket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
