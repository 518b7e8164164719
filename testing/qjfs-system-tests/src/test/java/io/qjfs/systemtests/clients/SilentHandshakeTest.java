package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.PrivilegedExceptionAction;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.Test;

/** In Hadoop, each thread that has waited behind a failed handshake starts its own. */
class SilentHandshakeTest {
  private static final int THREAD_COUNT = 24;

  @Test
  void providerLeavesASilentServerWithoutAHandshakeForEachThread() throws Exception {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var authentication = Authentication.createSimple(new GroupResolver(Map.of()));
    EventLoopGroup loop = Transport.newEventLoopGroup("active", 1);
    try (var silent = ServerSocketChannel.open().bind(anyPort);
        var active =
            RpcServer.start(
                anyPort, loop, _ -> RpcCall::sendEmptyReply, authentication, RpcLimits.DEFAULT);
        var fileSystem =
            openFileSystem(silent.socket().getLocalPort(), active.getAddress().getPort());
        var threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      Callable<Boolean> call = () -> fileSystem.exists(new Path("/missing"));
      for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(THREAD_COUNT, call))) {
        assertThat(result.get()).isFalse();
      }
      assertThat(countQueuedConnections(silent)).isBetween(1, THREAD_COUNT / 2);
    } finally {
      Transport.shutdownGroup(loop);
    }
  }

  private static int countQueuedConnections(ServerSocketChannel listener) throws IOException {
    listener.configureBlocking(false);
    int count = 0;
    for (SocketChannel channel; (channel = listener.accept()) != null; count++) {
      channel.close();
    }
    return count;
  }

  private static FileSystem openFileSystem(int firstPort, int secondPort) throws Exception {
    var configuration = new Configuration();
    configuration.set("fs.defaultFS", "hdfs://mock");
    configuration.set("dfs.nameservices", "mock");
    configuration.set("dfs.ha.namenodes.mock", "a,b");
    configuration.setBoolean("dfs.client.failover.random.order", false);
    configuration.set("dfs.namenode.rpc-address.mock.a", "127.0.0.1:" + firstPort);
    configuration.set("dfs.namenode.rpc-address.mock.b", "127.0.0.1:" + secondPort);
    configuration.set(
        "dfs.client.failover.proxy.provider.mock", "io.qjfs.client.QjfsFailoverProxyProvider");
    // A user with any token starts a SASL handshake.
    UserGroupInformation user = UserGroupInformation.createRemoteUser("alice");
    user.addToken(new Token<>());
    return user.doAs(
        (PrivilegedExceptionAction<FileSystem>) () -> FileSystem.newInstance(configuration));
  }
}
