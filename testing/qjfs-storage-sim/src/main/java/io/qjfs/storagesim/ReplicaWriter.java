package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.ReplyHandler;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the data pipeline in load tools: tells the simulator that a block was written. Blocks
 * are batched, with one call in flight per simulator process, and resent until acknowledged. Every
 * process receives every block and ignores the nodes that it does not host. Use an instance only on
 * its event loop; it ends with that event loop.
 */
public final class ReplicaWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaWriter.class);
  private static final RpcMethod STORE_REPLICAS =
      ControlProtocol.createMethod(ControlProtocol.STORE_REPLICAS);
  private static final int MAXIMUM_BACKLOG_BYTES = 32 << 20;
  private static final long RETRY_DELAY_MILLIS = 100;

  private final EventLoop eventLoop;
  private final ClientId clientId = ClientId.createRandom();
  private final List<Destination> destinations;

  public ReplicaWriter(EventLoop eventLoop, List<InetSocketAddress> controlAddresses) {
    this.eventLoop = eventLoop;
    var client = new RpcClient(eventLoop, RpcTimeouts.STOCK_DEFAULTS);
    destinations =
        controlAddresses.stream()
            .map(
                address ->
                    client.newConnection(address, ControlProtocol.NAME, ControlProtocol.USER))
            .map(Destination::new)
            .toList();
  }

  /**
   * Stores a replica on each of the first {@code nodeCount} nodes in {@code nodeIndexes}, which
   * then report it. Stopped nodes ignore it. {@link
   * io.qjfs.storagesim.site.NodeTopology#parseNodeIndex} converts an addBlock target to a node
   * index.
   */
  public void storeReplicas(
      long blockId,
      long generationStamp,
      long length,
      ReplicaState state,
      int[] nodeIndexes,
      int nodeCount) {
    for (Destination destination : destinations) {
      encodeReplicas(
          destination.backlog,
          new Replica(blockId, generationStamp, length, state),
          nodeIndexes,
          nodeCount);
      destination.scheduleBatch();
    }
  }

  /**
   * Returns false if the node was stopped or full at the last reply. A writer checks its pipeline
   * with it, because a full node still stores the replicas that it is given.
   */
  public boolean acceptsBlocks(int nodeIndex) {
    for (Destination destination : destinations) {
      if (destination.refusingNodes.get(nodeIndex)) {
        // Without a call, the writer would never learn that the node accepts blocks again.
        destination.scheduleCall();
        return false;
      }
    }
    return true;
  }

  static void encodeReplicas(ByteBuf output, Replica replica, int[] nodeIndexes, int nodeCount) {
    replica.writeReplica(output);
    ProtoWriter.writeVarint(output, nodeCount);
    for (int index = 0; index < nodeCount; index++) {
      ProtoWriter.writeVarint(output, nodeIndexes[index]);
    }
  }

  private final class Destination implements ReplyHandler {
    private final ClientConnection connection;
    private final ByteBuf backlog = Unpooled.buffer();
    private final Runnable sendTask = this::sendBatch;
    private BitSet refusingNodes = new BitSet();
    private boolean sending;
    private int sentLength;

    Destination(ClientConnection connection) {
      this.connection = connection;
    }

    void scheduleBatch() {
      if (backlog.readableBytes() > MAXIMUM_BACKLOG_BYTES) {
        throw new IllegalStateException(
            "Storage simulator does not acknowledge replicas: address=%s, backlogBytes=%d"
                .formatted(connection.getAddress(), backlog.readableBytes()));
      }
      if (backlog.isReadable()) {
        scheduleCall();
      }
    }

    void scheduleCall() {
      if (!sending) {
        sending = true;
        eventLoop.execute(sendTask);
      }
    }

    private void sendBatch() {
      sentLength = backlog.readableBytes();
      connection.beginCall(STORE_REPLICAS, clientId, 0, 0).writeBytes(backlog, 0, sentLength);
      connection.sendCall(this);
    }

    @Override
    public void handleReply(ProtoReader reply) {
      refusingNodes =
          BitSet.valueOf(
              ByteBuffer.wrap(
                  reply.getArray(), reply.getPosition(), reply.getLimit() - reply.getPosition()));
      backlog.skipBytes(sentLength).discardReadBytes();
      sending = false;
      scheduleBatch();
    }

    @Override
    public void handleError(RemoteError error) {
      LOG.warn(
          "storeReplicas failed: address={}, error={}",
          connection.getAddress(),
          error.getMessage());
      eventLoop.schedule(sendTask, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void handleConnectionFailure(IOException failure) {
      eventLoop.schedule(sendTask, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
