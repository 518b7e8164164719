package io.qjfs.bench.driver;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.net.StandardSocketFactory;

/**
 * Makes the JVM compile the clients' failure and reconnection paths, against a mock server in this
 * process. One driver thread reconnects more than a thousand clients in a failover, which real
 * clients do in parallel on their own machines, so cold code would add to the measured stall.
 */
public final class DriverWarmup {
  private static final String USER = "warmup";
  private static final int THREAD_COUNT = 2;
  private static final int CLIENT_COUNT = 128;
  private static final int STOCK_CLIENT_COUNT = 16;
  private static final int UNANSWERED_CALL_INTERVAL = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** With Hadoop's own class, the measured clients would inherit this connect timeout. */
  static final class WarmupSocketFactory extends StandardSocketFactory {}

  private DriverWarmup() {}

  /** Runs {@code operation}, which must accept an empty reply, {@code count} times. */
  public static void runWarmup(Operation operation, int count) throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var authentication =
        Authentication.createSimple(new GroupResolver(Map.of(USER, List.of(USER))));
    EventLoopGroup serverLoops = Transport.newEventLoopGroup("warmup-server", THREAD_COUNT);
    try (RpcServer server =
            RpcServer.start(
                anyPort,
                serverLoops,
                _ -> DriverWarmup::handleCall,
                authentication,
                RpcLimits.DEFAULT);
        var resettingServer = new ServerSocket(0, 4 * CLIENT_COUNT, anyPort.getAddress());
        var refusingSocket = new Socket()) {
      // A bound port without a listener refuses connections, as that of a killed server does.
      refusingSocket.bind(anyPort);
      Thread.ofPlatform().daemon().start(() -> resetConnections(resettingServer));
      Configuration configuration =
          createConfiguration(
              server.getAddress().getPort(),
              refusingSocket.getLocalPort(),
              resettingServer.getLocalPort());
      var random = new SplittableRandom(0);
      try (ClientGroup fast =
              ClientGroup.createFastGroup(
                  USER, THREAD_COUNT, configuration, ClientCredentials.SIMPLE, random);
          ClientGroup stock =
              ClientGroup.createStockGroup(USER, configuration, ClientCredentials.SIMPLE, random)) {
        fast.setConnections(new Connections(CLIENT_COUNT, _ -> USER, false, 0));
        fast.startClosedLoop(
            _ -> Collections.nCopies(count / THREAD_COUNT, operation).iterator(), 2);
        stock.setConnections(new Connections(STOCK_CLIENT_COUNT, _ -> USER, false, 0));
        stock.startClosedLoop(_ -> Collections.nCopies(count / 10, operation).iterator(), 1);
        fast.waitUntilIdle(TIMEOUT);
        if (!stock.waitUntilIdle(TIMEOUT)) {
          // A running stock call needs the group's event loop for its reply.
          stock.stopLoad();
          stock.waitUntilIdle(TIMEOUT);
        }
      }
    } finally {
      Transport.shutdownGroup(serverLoops);
    }
  }

  private static Configuration createConfiguration(
      int serverPort, int refusingPort, int resettingPort) {
    var configuration = new Configuration();
    configuration.set("fs.defaultFS", "hdfs://mock");
    configuration.set("dfs.nameservices", "mock");
    configuration.set("dfs.ha.namenodes.mock", "a,b,c,d");
    configuration.set("dfs.namenode.rpc-address.mock.a", "127.0.0.1:" + serverPort);
    configuration.set("dfs.namenode.rpc-address.mock.b", "127.0.0.1:" + serverPort);
    configuration.set("dfs.namenode.rpc-address.mock.c", "127.0.0.1:" + refusingPort);
    configuration.set("dfs.namenode.rpc-address.mock.d", "127.0.0.1:" + resettingPort);
    configuration.set(
        "dfs.client.failover.proxy.provider.mock", ConfiguredFailoverProxyProvider.class.getName());
    configuration.setInt("dfs.client.failover.sleep.base.millis", 1);
    configuration.setInt("dfs.client.failover.sleep.max.millis", 2);
    configuration.setInt("ipc.client.rpc-timeout.ms", 0);
    configuration.setBoolean("ipc.client.ping", false);
    configuration.setInt("ipc.ping.interval", 100);
    configuration.set(
        "hadoop.rpc.socket.factory.class.default", WarmupSocketFactory.class.getName());
    return configuration;
  }

  /** Resets connections as a killed server does, alternately before and after their first bytes. */
  private static void resetConnections(ServerSocket server) {
    for (int count = 0; !server.isClosed(); count++) {
      try (Socket socket = server.accept()) {
        socket.setSoLinger(true, 0);
        socket.getInputStream().readNBytes(count % 2);
      } catch (IOException e) {
        // The client has left, or the server socket is closed and the loop ends.
      }
    }
  }

  private static void handleCall(RpcCall call) {
    if (call.getRetryCount() > 0) {
      call.beginReply();
      call.sendReply();
    } else if (call.getCallId() % 2 == 0) {
      if (call.getCallId() % UNANSWERED_CALL_INTERVAL != 0) {
        call.closeConnection();
      }
    } else {
      call.sendError(
          new RemoteError(
              call.getCallId() % 8 == 1 ? ErrorType.RETRIABLE : ErrorType.STANDBY, USER));
    }
  }
}
