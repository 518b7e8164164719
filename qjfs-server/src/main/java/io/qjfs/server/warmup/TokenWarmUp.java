package io.qjfs.server.warmup;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.namespace.token.StoreTokenVerifier;
import io.qjfs.namespace.token.StoredToken;
import io.qjfs.namespace.token.TokenIdentifier;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.socket.TcpSocket;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * Compiles the handshake of a delegation token, against a server that has no port, and a store with
 * one token. See journal/planned-handover.md.
 */
public final class TokenWarmUp {
  /** Brings the handshake to the optimizing compiler's threshold. */
  private static final int HANDSHAKE_COUNT = 8000;

  private static final String USER = "warm-up";
  private static final long MEMORY_LIMIT_BYTES = 256L << 20;
  private static final ByteString PASSWORD = ByteString.copyFromUtf8("password".repeat(4));
  private static final TokenIdentifier IDENTIFIER =
      new TokenIdentifier(USER, USER, "", 1L << 40, Long.MAX_VALUE, 1);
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
    try (NamespaceStore store = createStore();
        var pool = new EventLoopPool("warm-up")) {
      EventLoopGroup loop = pool.newGroup(1);
      var acceptor =
          new SaslAcceptor(
              principal,
              keytab,
              Protection.AUTHENTICATION,
              PrincipalMapper.FIRST_COMPONENT,
              new StoreTokenVerifier(
                  store.newReader(),
                  InstantSource.system(),
                  () -> CompletableFuture.completedFuture(true)));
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

  private static NamespaceStore createStore() {
    NamespaceStore store =
        NamespaceStore.createEmpty(
            MEMORY_LIMIT_BYTES, BlockListener.NONE, new InodeAttributes(USER, USER, 0, 0, 0));
    StoredRecord token =
        new StoredToken(Long.MAX_VALUE, PASSWORD.toByteArray(), IDENTIFIER.toBytes(0))
            .toRecord(IDENTIFIER);
    EditBuilder edit = new EditBuilder();
    edit.putRecord(token.recordType(), token.key(), token.value());
    store.apply(edit.getPrimitives());
    store.sealVersion(0);
    store.publishVersion(0);
    return store;
  }

  private static void runHandshake(RpcClient client)
      throws ExecutionException, InterruptedException {
    ClientConnection connection =
        client.newConnection(new InetSocketAddress(0), Protocols.CLIENT, USER);
    connection.setToken(
        TokenProto.newBuilder()
            .setIdentifier(ByteString.copyFrom(IDENTIFIER.toBytes(0)))
            .setPassword(PASSWORD)
            .setKind("")
            .setService("")
            .build());
    connection.submitCall(METHOD, new ClientId(0, 0), 0, 0, new byte[0]).get();
    client.getEventLoop().execute(connection::disconnect);
  }
}
