package io.qjfs.faulttests.workload;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.faulttests.history.NamespaceModel;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.storagesim.ReplicaState;
import io.qjfs.storagesim.ReplicaWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.jspecify.annotations.Nullable;

/** What all clients of one workload share. Thread-safe. */
final class WorkloadContext implements AutoCloseable {
  private static final int GROUPS_PER_EVENT_LOOP = 64;

  final ClusterEndpoints endpoints;
  final WorkloadOptions options;
  final WorkloadStatistics statistics = new WorkloadStatistics();

  /** Independent of the seed, so that several workloads can use one cluster. */
  final String rootPath =
      "/fault-test/" + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());

  volatile boolean finishing;

  /** With Kerberos, the delegation token of the channels that are opened from now on. */
  volatile @Nullable TokenProto token;

  /** Shared by all clients, as in a JVM of stock clients. It wraps to 0 early in each run. */
  private final AtomicInteger nextCallId = new AtomicInteger(Integer.MAX_VALUE - 5000);

  private final EventLoopGroup eventLoops;
  private final EventLoop replicaWriterLoop;
  private final ReplicaWriter replicaWriter;

  WorkloadContext(ClusterEndpoints endpoints, WorkloadOptions options) {
    this.endpoints = endpoints;
    this.options = options;
    eventLoops =
        Transport.newEventLoopGroup(
            "workload", Math.ceilDiv(options.groupCount(), GROUPS_PER_EVENT_LOOP));
    replicaWriterLoop = eventLoops.next();
    replicaWriter = new ReplicaWriter(replicaWriterLoop, endpoints.simulatorAddresses());
  }

  int allocateCallId() {
    return nextCallId.getAndIncrement() & Integer.MAX_VALUE;
  }

  /** Returns a new channel to each namespace server. */
  List<ServerChannel> openChannels(RpcTimeouts timeouts) {
    var client = new RpcClient(eventLoops.next(), timeouts);
    List<ServerChannel> channels =
        endpoints.getServerAddresses().values().stream()
            .map(address -> client.newConnection(address, Protocols.CLIENT, endpoints.superuser()))
            .map(ServerChannel::new)
            .toList();
    TokenProto currentToken = token;
    if (currentToken != null) {
      channels.forEach(channel -> channel.connection().setToken(currentToken));
    }
    return channels;
  }

  /** Tells the simulator that {@code block} was written to the nodes in {@code nodeIndexes}. */
  void storeReplicas(ExtendedBlock block, int[] nodeIndexes) {
    replicaWriterLoop.execute(
        () ->
            replicaWriter.storeReplicas(
                block.getBlockId(),
                block.getGenerationStamp(),
                NamespaceModel.BLOCK_LENGTH,
                ReplicaState.FINALIZED,
                nodeIndexes,
                nodeIndexes.length));
  }

  @Override
  public void close() {
    Transport.shutdownGroup(eventLoops);
  }

  /** Returns channels whose reads a standby may answer. */
  List<ServerChannel> openStandbyChannels(RpcTimeouts timeouts) {
    List<ServerChannel> channels = openChannels(timeouts);
    channels.forEach(channel -> channel.connection().setStandbyReads(true));
    return channels;
  }
}
