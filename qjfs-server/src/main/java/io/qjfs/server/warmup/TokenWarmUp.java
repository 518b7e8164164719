package io.qjfs.server.warmup;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.TokenVerifier.VerifiedToken;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.socket.TcpSocket;
import io.qjfs.protocol.wire.Protocols;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * Compiles the handshake of a delegation token, against a server that has no port and no namespace.
 * See journal/planned-handover.md.
 */
public final class TokenWarmUp {
  /** Brings the handshake to the optimizing compiler's threshold. */
  private static final int HANDSHAKE_COUNT = 20_000;

  private static final String USER = "warm-up";
  private static final ByteString SECRET = ByteString.copyFromUtf8(USER.repeat(5));
  private static final RpcMethod METHOD = new RpcMethod(Protocols.CLIENT, "msync");

  private TokenWarmUp() {}

  /** Returns a task that does nothing without Kerberos. */
  public static Runnable createTask(ClusterConfig config, String id) {
    return () ->
        config
            .security()
            .kerberos()
            .ifPresent(
                kerberos ->
                    runHandshakes(
                        kerberos.getPrincipal(config.getNamespaceServer(id)),
                        kerberos.keytab(),
                        HANDSHAKE_COUNT));
  }

  /** Blocks, and throws IllegalStateException if a handshake fails. */
  public static void runHandshakes(String principal, Path keytab, int handshakeCount) {
    var token = new VerifiedToken(USER, "", SECRET.toByteArray());
    try (var pool = new EventLoopPool("warm-up")) {
      EventLoopGroup loop = pool.newGroup(1);
      var acceptor =
          new SaslAcceptor(
              principal,
              keytab,
              Protection.AUTHENTICATION,
              PrincipalMapper.FIRST_COMPONENT,
              _ -> token);
      var authentication =
          new Authentication(
              new GroupResolver(Map.of(USER, Set.of())), _ -> false, acceptor, Map.of());
      try (var server =
          RpcServer.create(loop, _ -> RpcCall::sendEmptyReply, authentication, RpcLimits.DEFAULT)) {
        var client =
            new RpcClient(
                loop.next(),
                RpcTimeouts.STOCK_DEFAULTS,
                (sockets, _, _, handler) ->
                    TcpSocket.adoptDescriptor(sockets, server.connectInProcess(), handler));
        for (int count = 0; count < handshakeCount; count++) {
          runHandshake(client);
        }
      }
    } catch (IOException | ExecutionException e) {
      throw new IllegalStateException("A token handshake of the warm-up failed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runHandshake(RpcClient client)
      throws ExecutionException, InterruptedException {
    ClientConnection connection =
        client.newConnection(new InetSocketAddress(0), Protocols.CLIENT, USER);
    connection.setToken(
        TokenProto.newBuilder()
            .setIdentifier(SECRET)
            .setPassword(SECRET)
            .setKind("")
            .setService("")
            .build());
    connection.submitCall(METHOD, new ClientId(0, 0), 0, 0, new byte[0]).get();
    client.getEventLoop().execute(connection::disconnect);
  }
}
