package io.qjfs.systemtests.faults;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.harness.Polling;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.Protocols;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;

/** Produces many edits cheaply, as bursts of pipelined mkdirs calls. */
final class DirectoryCreator implements AutoCloseable {
  private static final RpcMethod MKDIRS = new RpcMethod(Protocols.CLIENT, "mkdirs");

  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("directory-creator", 1);
  private final ClientId clientId = ClientId.createRandom();
  private final List<List<ClientConnection>> connectionsByServer;
  private int serverIndex;

  DirectoryCreator(ClusterConfig config, int connectionsPerServer) {
    var client = new RpcClient(eventLoops.next(), new RpcTimeouts(10_000, 10_000, 10_000));
    String user = config.namespace().getSuperuser();
    connectionsByServer =
        config.namespaceServers().stream()
            .map(
                server ->
                    Stream.generate(
                            () ->
                                client.newConnection(
                                    server.getClientAddress(), Protocols.CLIENT, user))
                        .limit(connectionsPerServer)
                        .toList())
            .toList();
  }

  /** Creates the paths of a range of indexes, which are also the call IDs, with failover. */
  void createDirectories(int firstIndex, int count, IntFunction<String> pathOfIndex) {
    Polling.waitUntil(
        count + " directories",
        Duration.ofMinutes(2),
        () -> {
          CompletableFuture<?>[] replies =
              IntStream.range(firstIndex, firstIndex + count)
                  .mapToObj(index -> sendMkdirs(index, pathOfIndex.apply(index)))
                  .toArray(CompletableFuture<?>[]::new);
          try {
            CompletableFuture.allOf(replies).join();
            return true;
          } catch (CompletionException e) {
            serverIndex = (serverIndex + 1) % connectionsByServer.size();
            throw e;
          }
        });
  }

  private CompletableFuture<byte[]> sendMkdirs(int callId, String path) {
    var request =
        MkdirsRequestProto.newBuilder()
            .setSrc(path)
            .setMasked(FsPermissionProto.newBuilder().setPerm(0755))
            .setCreateParent(true);
    List<ClientConnection> connections = connectionsByServer.get(serverIndex);
    return connections
        .get(callId % connections.size())
        .submitCall(MKDIRS, clientId, callId, 0, request.build().toByteArray());
  }

  @Override
  public void close() {
    Transport.shutdownGroup(eventLoops);
  }
}
