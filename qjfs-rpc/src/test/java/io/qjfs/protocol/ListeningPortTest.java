package io.qjfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.socket.AcceptPacer;
import io.qjfs.protocol.socket.ListeningPort;
import io.qjfs.protocol.socket.TcpListener;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

class ListeningPortTest {
  @Test
  void bindingSucceedsWhileChildProcessesInheritDescriptors() throws Exception {
    EventLoopGroup group = Transport.newEventLoopGroup("test", 1);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> spawning =
          executor.submit(
              () -> {
                for (int count = 0; count < 500; count++) {
                  new ProcessBuilder("true").start().waitFor();
                }
                return true;
              });
      while (!spawning.isDone()) {
        RpcServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                group,
                _ -> RpcCall::closeConnection,
                Authentication.createSimple(TestServer.GROUPS),
                RpcLimits.DEFAULT)
            .close();
      }
      spawning.get();
    } finally {
      Transport.shutdownGroup(group);
    }
  }

  @Test
  void listenersReceiveQueuedConnectionsUnlessThePeerHasClosedThem() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    var port = new ListeningPort(new InetSocketAddress(host, 0), 1);
    List<Integer> peerPorts = new CopyOnWriteArrayList<>();
    ObjIntConsumer<InetSocketAddress> acceptor =
        (peer, descriptor) -> {
          peerPorts.add(peer.getPort());
          TcpListener.rejectConnection(descriptor);
        };
    try (Socket timedOut = new Socket(host, port.getAddress().getPort())) {
      timedOut.getOutputStream().write(1);
    }
    EventLoopGroup group = Transport.newEventLoopGroup("test", 1);
    try (Socket waiting = new Socket(host, port.getAddress().getPort())) {
      waiting.getOutputStream().write(1);
      for (int index = 0; index < port.getSocketCount(); index++) {
        int socketIndex = index;
        group
            .submit(
                () ->
                    new TcpListener(
                        group.next(), port, socketIndex, new AcceptPacer(group.next()), acceptor))
            .get();
      }
      assertThat(peerPorts).containsExactly(waiting.getLocalPort());
    } finally {
      Transport.shutdownGroup(group);
    }
  }
}
