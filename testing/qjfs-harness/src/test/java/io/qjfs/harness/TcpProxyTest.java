package io.qjfs.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TcpProxyTest {
  @Test
  @Timeout(60)
  void deliversDelayedBytesInOrderBeforeTheClose() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Duration delay = Duration.ofMillis(200);
    try (var listener = new ServerSocket(0, 1, loopback);
        var proxy = new TcpProxy(() -> new InetSocketAddress(loopback, listener.getLocalPort()))) {
      proxy.setDelay(delay);
      long startNanos = System.nanoTime();
      try (var client = new Socket(loopback, proxy.getPort())) {
        client.getOutputStream().write(1);
        client.getOutputStream().write(2);
      }
      try (Socket server = listener.accept()) {
        assertThat(server.getInputStream().read()).isEqualTo(1);
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delay.toNanos());
        assertThat(server.getInputStream().readAllBytes()).containsExactly(2);
      }
    }
  }

  @Test
  @Timeout(60)
  void delaysBytesAndTheCloseInOneDirectionOnly() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var listener = new ServerSocket(0, 1, loopback);
        var proxy = new TcpProxy(() -> new InetSocketAddress(loopback, listener.getLocalPort()));
        var client = new Socket(loopback, proxy.getPort())) {
      try (Socket server = listener.accept()) {
        proxy.blockDirection(TcpProxy.Direction.FROM_TARGET);
        server.getOutputStream().write(2);
        client.getOutputStream().write(1);
        assertThat(server.getInputStream().read()).isEqualTo(1);
      }
      client.setSoTimeout(200);
      assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

      client.setSoTimeout(0);
      proxy.unblockDirections();
      assertThat(client.getInputStream().readAllBytes()).containsExactly(2);
    }
  }
}
