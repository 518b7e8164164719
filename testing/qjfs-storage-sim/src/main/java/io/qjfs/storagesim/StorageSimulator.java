package io.qjfs.storagesim;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;

/** Hosts simulated storage nodes, their control port and the data port that they share. */
public final class StorageSimulator implements AutoCloseable {
  /** Low, because the rate of incremental reports depends on the load, not on the node count. */
  private static final int NODES_PER_THREAD = 5;

  private static final int MAXIMUM_THREAD_COUNT = 8;

  /** In closing order. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final InetSocketAddress controlAddress;

  /** Loads the replica lists, binds the ports and starts every hosted node. */
  public StorageSimulator(SimulatorOptions options) throws IOException {
    try {
      controlAddress = startComponents(options);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public InetSocketAddress getControlAddress() {
    return controlAddress;
  }

  @Override
  public void close() {
    CloseHelper.closeAll(resources);
    resources.clear();
  }

  private InetSocketAddress startComponents(SimulatorOptions options) throws IOException {
    int processorCount = Runtime.getRuntime().availableProcessors();
    int threadLimit = Math.min(MAXIMUM_THREAD_COUNT, processorCount);
    int threadCount =
        Integer.highestOneBit(
            Math.clamp(options.nodes().hostedCount() / NODES_PER_THREAD, 1, threadLimit));
    resources.push(DataDirectory.open(options.dataDirectory(), "simulated", "storage"));
    var pool = new EventLoopPool("storage-node");
    resources.push(pool);
    EventLoopGroup eventLoops = pool.newGroup(threadCount);

    int dataPort = bindDataPort(options.addresses(), eventLoops);
    var context =
        new SimulatorContext(options, dataPort, Math.max(threadLimit, processorCount / 2));
    resources.addLast(context);
    var peers = new CompletableFuture<PeerOperations>();
    List<NodeShard> shards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < NodeShard.SHARD_COUNT; shardIndex++) {
      shards.add(new NodeShard(context, shardIndex, eventLoops.next(), peers));
      resources.addLast(shards.getLast());
    }

    // Before the control port opens, because a stopped node ignores written replicas.
    shards.forEach(shard -> shard.visitNodes(SimulatedNode::startNode).join());
    RpcServer controlServer =
        RpcServer.start(
            options.addresses().control(),
            eventLoops,
            eventLoop -> new ControlHandler(context, shards, eventLoop),
            Authentication.createSimple(
                new GroupResolver(Map.of()), options.addresses()::isTrustedCaller),
            RpcLimits.DEFAULT);
    resources.push(controlServer);
    List<InetSocketAddress> controlAddresses = new ArrayList<>(options.addresses().peerControls());
    controlAddresses.add(controlServer.getAddress());
    peers.complete(new PeerOperations(eventLoops.next(), controlAddresses, context.storageLayout));
    resources.push(peers.join());

    resources.push(() -> shards.forEach(shard -> shard.visitNodes(SimulatedNode::stopNode).join()));
    return controlServer.getAddress();
  }

  private static int bindDataPort(SimulatorOptions.Addresses addresses, EventLoopGroup eventLoops)
      throws BindException {
    var address = new InetSocketAddress(addresses.control().getAddress(), addresses.dataPort());
    ChannelFuture result =
        Transport.newServerBootstrap(eventLoops, eventLoops)
            .childHandler(new DataStreamRejector())
            .bind(address)
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new BindException(
          "Cannot bind the data port: address=%s, cause=%s".formatted(address, result.cause()));
    }
    return ((InetSocketAddress) result.channel().localAddress()).getPort();
  }
}
