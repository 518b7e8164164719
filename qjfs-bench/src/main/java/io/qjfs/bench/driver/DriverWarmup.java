package io.qjfs.bench.driver;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.Authentication;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.GroupResolver;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcLimits;
import io.qjfs.protocol.RpcServer;
import io.qjfs.protocol.client.RpcTimeouts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Makes the JVM compile the fast driver's failure and reconnection paths, against a mock server in
 * this process. One driver thread reconnects more than a thousand clients in a failover, which real
 * clients do in parallel on their own machines, so cold code would add to the measured stall.
 */
public final class DriverWarmup {
  private static final String USER = "warmup";
  private static final int THREAD_COUNT = 2;
  private static final int CLIENT_COUNT = 128;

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
        var refusingSocket = new Socket()) {
      // A bound port without a listener refuses connections, as that of a killed server does.
      refusingSocket.bind(anyPort);
      var settings =
          new ClientSettings(
              List.of(
                  server.getAddress(),
                  server.getAddress(),
                  (InetSocketAddress) refusingSocket.getLocalSocketAddress()),
              true,
              RpcTimeouts.STOCK_DEFAULTS,
              1,
              2,
              100,
              100);
      try (ClientGroup group =
          ClientGroup.createFastGroup(USER, THREAD_COUNT, settings, new SplittableRandom(0))) {
        group.setConnections(new Connections(CLIENT_COUNT, _ -> USER, false, 0));
        group.startClosedLoop(
            _ -> Collections.nCopies(count / THREAD_COUNT, operation).iterator(), 1);
        group.waitUntilIdle(Duration.ofSeconds(20));
      }
    } finally {
      Transport.shutdownGroup(serverLoops);
    }
  }

  private static void handleCall(RpcCall call) {
    if (call.getRetryCount() > 0) {
      call.beginReply();
      call.sendReply();
    } else if (call.getCallId() % 2 == 0) {
      call.closeConnection();
    } else {
      call.sendError(
          new RemoteError(
              call.getCallId() % 8 == 1 ? ErrorType.RETRIABLE : ErrorType.STANDBY, USER));
    }
  }
}
