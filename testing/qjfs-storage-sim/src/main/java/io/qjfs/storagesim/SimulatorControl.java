package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.json.JsonMapper;

/**
 * Blocking, thread-safe client of one or more simulator processes. Each method returns once every
 * process has changed its own state; the resulting reports follow asynchronously.
 */
public final class SimulatorControl implements AutoCloseable {
  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("simulator-control", 1);
  private final ClientId clientId = ClientId.createRandom();
  private final AtomicInteger nextCallId = new AtomicInteger();
  private final List<ClientConnection> connections;

  public SimulatorControl(List<InetSocketAddress> controlAddresses) {
    var client = new RpcClient(eventLoops.next(), RpcTimeouts.STOCK_DEFAULTS);
    connections =
        controlAddresses.stream()
            .map(
                address ->
                    client.newConnection(address, ControlProtocol.NAME, ControlProtocol.USER))
            .toList();
  }

  /** Stores one block's replicas. Use {@link ReplicaWriter} for high rates. */
  public void storeReplicas(
      long blockId, long generationStamp, long length, ReplicaState state, int... nodeIndexes)
      throws IOException {
    ByteBuf request = Unpooled.buffer();
    ReplicaWriter.encodeReplicas(
        request,
        new Replica(blockId, generationStamp, length, state),
        nodeIndexes,
        nodeIndexes.length);
    sendRequest(ControlProtocol.STORE_REPLICAS, request);
  }

  /**
   * Makes every running node register again and request a full report lease at once. The reports
   * are complete when {@link SimulatorStatistics#unreportedSessionCount} returns to 0.
   */
  public void reregisterAllNodes() throws IOException {
    callMethod(ControlProtocol.REREGISTER_NODES, 0, Integer.MAX_VALUE);
  }

  /** Closes the nodes' connections and stops their heartbeats. They keep their replicas. */
  public void stopNodes(int firstNodeIndex, int nodeCount) throws IOException {
    callMethod(ControlProtocol.STOP_NODES, firstNodeIndex, nodeCount);
  }

  public void startNodes(int firstNodeIndex, int nodeCount) throws IOException {
    callMethod(ControlProtocol.START_NODES, firstNodeIndex, nodeCount);
  }

  public void setConditions(int firstNodeIndex, int nodeCount, NodeConditions conditions)
      throws IOException {
    callMethod(
        ControlProtocol.SET_CONDITIONS,
        firstNodeIndex,
        nodeCount,
        conditions.freeBytes(),
        conditions.streamCount(),
        conditions.commandTime().toNanos(),
        conditions.copyBytesPerSecond());
  }

  /** Each node loses one more volume with its replicas. Only the aged site has several. */
  public void failVolume(int firstNodeIndex, int nodeCount) throws IOException {
    callMethod(ControlProtocol.FAIL_VOLUME, firstNodeIndex, nodeCount);
  }

  public void stopRack(NodeTopology topology, int rackIndex) throws IOException {
    stopNodes(rackIndex * topology.getNodesPerRack(), topology.getNodesPerRack());
  }

  public void startRack(NodeTopology topology, int rackIndex) throws IOException {
    startNodes(rackIndex * topology.getNodesPerRack(), topology.getNodesPerRack());
  }

  /** Sets the equivalent of {@code dfs.blockreport.incremental.intervalMsec}; the default is 0. */
  public void setIncrementalReportInterval(int intervalMillis) throws IOException {
    callMethod(ControlProtocol.SET_INCREMENTAL_REPORT_INTERVAL, intervalMillis);
  }

  /** Returns a block's replicas on all nodes, running or not. */
  public List<StoredReplica> findReplicas(long blockId) throws IOException {
    return callMethod(ControlProtocol.FIND_REPLICAS, blockId).stream()
        .flatMap(
            reply -> Arrays.stream(JsonMapper.shared().readValue(reply, StoredReplica[].class)))
        .toList();
  }

  public SimulatorStatistics getStatistics() throws IOException {
    return callMethod(ControlProtocol.GET_STATISTICS).stream()
        .map(reply -> JsonMapper.shared().readValue(reply, SimulatorStatistics.class))
        .reduce(SimulatorStatistics::addStatistics)
        .orElseThrow();
  }

  @Override
  public void close() {
    Transport.shutdownGroup(eventLoops);
  }

  private List<byte[]> callMethod(String methodName, long... arguments) throws IOException {
    ByteBuf request = Unpooled.buffer();
    for (long argument : arguments) {
      ProtoWriter.writeVarint(request, argument);
    }
    return sendRequest(methodName, request);
  }

  private List<byte[]> sendRequest(String methodName, ByteBuf request) throws IOException {
    RpcMethod method = ControlProtocol.createMethod(methodName);
    byte[] requestBytes = ByteBufUtil.getBytes(request);
    List<byte[]> replies = new ArrayList<>();
    for (ClientConnection connection : connections) {
      int callId = nextCallId.getAndIncrement();
      try {
        replies.add(connection.submitCall(method, clientId, callId, 0, requestBytes).join());
      } catch (CompletionException e) {
        throw new IOException(
            "Storage simulator call failed: method=%s, address=%s, cause=%s"
                .formatted(methodName, connection.getAddress(), e.getCause()),
            e);
      }
    }
    return replies;
  }
}
