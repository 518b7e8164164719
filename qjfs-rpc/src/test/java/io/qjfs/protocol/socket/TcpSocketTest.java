package io.qjfs.protocol.socket;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TcpSocketTest {
  @Test
  void openConnectionThrowsIoExceptionDuringShutdown() throws IOException {
    EventLoopGroup group = Transport.newEventLoopGroup("socket-test", 1);
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = (InetSocketAddress) listener.getLocalSocketAddress();
      var loop = new SocketLoop(group.next());

      Future<TcpSocket> socket =
          group.submit(
              () -> {
                var _ = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
                return TcpSocket.openConnection(loop, address, null, new DiscardingHandler());
              });

      assertThatThrownBy(socket::get).hasCauseInstanceOf(IOException.class);
    } finally {
      Transport.shutdownGroup(group);
    }
  }

  private static final class DiscardingHandler implements SocketHandler {
    @Override
    public void handleInput(byte[] array, int length) {}

    @Override
    public void handleOutputProgress() {}

    @Override
    public void handleDisconnect(IOException cause) {}
  }
}
