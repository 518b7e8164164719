package io.qjfs.systemtests.operations;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards client connections to one server; it counts request bytes and can discard replies. */
final class ClientProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong requestByteCount = new AtomicLong();
  private final InetSocketAddress serverAddress;
  private volatile boolean discardsReplies;

  ClientProxy(InetSocketAddress serverAddress) throws IOException {
    this.serverAddress = serverAddress;
    executor.submit(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  long getRequestByteCount() {
    return requestByteCount.get();
  }

  void discardReplies() {
    discardsReplies = true;
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      executor.submit(() -> forwardRequests(client));
    }
  }

  private Void forwardRequests(Socket client) throws IOException {
    try (client;
        Socket server = new Socket(serverAddress.getAddress(), serverAddress.getPort())) {
      executor.submit(() -> forwardReplies(server, client));
      byte[] buffer = new byte[8192];
      for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
        server.getOutputStream().write(buffer, 0, length);
        requestByteCount.addAndGet(length);
      }
      return null;
    }
  }

  private Void forwardReplies(Socket server, Socket client) throws IOException {
    try (client) {
      byte[] buffer = new byte[8192];
      for (int length; (length = server.getInputStream().read(buffer)) > 0; ) {
        if (!discardsReplies) {
          client.getOutputStream().write(buffer, 0, length);
        }
      }
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
  }
}
