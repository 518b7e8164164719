package io.qjfs.storagesim;

import io.netty.channel.EventLoop;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.wire.ProtoReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The hosted nodes whose indexes are congruent modulo {@link #SHARD_COUNT}. They share one event
 * loop, to which their state is confined, and one replica log.
 */
final class NodeShard implements Closeable {
  /** Part of the disk format, so that the thread count may change between runs. */
  static final int SHARD_COUNT = 16;

  private final RpcClient rpcClient;
  private final CompletableFuture<PeerOperations> peers;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedNode> changedNodes = new ArrayList<>();
  private final ReplicaLog log;

  NodeShard(
      SimulatorContext context,
      int shardIndex,
      EventLoop eventLoop,
      CompletableFuture<PeerOperations> peers)
      throws IOException {
    this.peers = peers;
    rpcClient = new RpcClient(eventLoop, context.options.timeouts());
    SimulatorOptions options = context.options;
    Map<Integer, NodeReplicas> replicasByNode = new HashMap<>();
    for (int index = shardIndex; index < options.nodes().totalCount(); index += SHARD_COUNT) {
      if (options.nodes().containsNode(index)) {
        nodes.add(new SimulatedNode(context, this, index));
        replicasByNode.put(index, nodes.getLast().getReplicas());
      }
    }
    Path path = options.dataDirectory().resolve("replicas-" + shardIndex + ".log");
    log = new ReplicaLog(path, options.describeReplicaLayout(), replicasByNode);
  }

  RpcClient getRpcClient() {
    return rpcClient;
  }

  /** Completes once the control port is bound. */
  CompletableFuture<PeerOperations> getPeers() {
    return peers;
  }

  ReplicaLog getLog() {
    return log;
  }

  void flushLog() {
    try {
      log.flushRecords();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code action} on the event loop for each node. Callable from any thread. */
  CompletableFuture<Void> visitNodes(Consumer<SimulatedNode> action) {
    return CompletableFuture.runAsync(() -> nodes.forEach(action), rpcClient.getEventLoop());
  }

  /** Stores a sequence of (node index, replica) on the event loop. Callable from any thread. */
  CompletableFuture<Void> storeReplicas(ProtoReader records) {
    return CompletableFuture.runAsync(
        () -> {
          changedNodes.clear();
          while (records.hasRemaining()) {
            int position = (records.readInt() - nodes.getFirst().getIndex()) / SHARD_COUNT;
            changedNodes.add(nodes.get(position));
            changedNodes.getLast().storeReplica(Replica.readReplica(records));
          }
          flushLog();
          changedNodes.forEach(SimulatedNode::sendDueCalls);
        },
        rpcClient.getEventLoop());
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
