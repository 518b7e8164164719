package io.qjfs.storagesim;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportContextProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageReceivedDeletedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto.State;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.StorageInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionResponseProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;

/** A scriptable DatanodeProtocol server that decodes requests with Hadoop's generated classes. */
final class FakeNamespaceServer implements AutoCloseable {
  final AtomicInteger heartbeatCount = new AtomicInteger();
  final AtomicInteger remainingLeaseRejections = new AtomicInteger();
  final AtomicInteger remainingDroppedReports = new AtomicInteger();
  final List<CommitBlockSynchronizationRequestProto> recoveries = new CopyOnWriteArrayList<>();
  final List<FullReport> fullReports = new CopyOnWriteArrayList<>();
  final Map<Integer, HeartbeatRequestProto> heartbeatsByNode = new ConcurrentHashMap<>();
  volatile boolean grantLeases = true;
  volatile long heartbeatDelayNanos;
  volatile String clusterId = "test";

  /** One blockReport call. */
  record FullReport(
      int nodeIndex, BlockReportContextProto context, int storageCount, boolean sorted) {}

  private final Map<Long, String> storageIdsOfNodeZero = new HashMap<>();

  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("fake-server", 1);
  private final Map<Integer, Map<Long, Replica>> replicasByNode = new HashMap<>();
  private final Map<Integer, List<DatanodeCommandProto>> commandsByNode = new HashMap<>();
  private final RpcServer server;
  private volatile NNHAStatusHeartbeatProto haStatus;

  FakeNamespaceServer(State state) throws IOException {
    setHaStatus(state, 10);
    server =
        RpcServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            eventLoops,
            _ -> this::handleCall,
            Authentication.createSimple(new GroupResolver(Map.of())),
            RpcLimits.DEFAULT);
  }

  InetSocketAddress getAddress() {
    return server.getAddress();
  }

  void setHaStatus(State state, long txid) {
    haStatus = NNHAStatusHeartbeatProto.newBuilder().setState(state).setTxid(txid).build();
  }

  synchronized void addCommand(int nodeIndex, DatanodeCommandProto command) {
    commandsByNode.computeIfAbsent(nodeIndex, _ -> new ArrayList<>()).add(command);
  }

  synchronized Map<Long, Replica> getReplicas(int nodeIndex) {
    return new TreeMap<>(replicasByNode.getOrDefault(nodeIndex, Map.of()));
  }

  /** Has the effect of a restart. */
  synchronized void clearRegistrations() {
    replicasByNode.clear();
  }

  private synchronized void handleCall(RpcCall call) {
    try {
      byte[] request = call.getRequest();
      switch (call.getMethod()) {
        case "versionRequest" -> call.sendReply(createVersionResponse());
        case "registerDatanode" -> {
          var response = RegisterDatanodeResponseProto.parseFrom(request);
          replicasByNode.putIfAbsent(getNodeIndex(response.getRegistration()), new TreeMap<>());
          call.sendReply(response);
        }
        case "sendHeartbeat" ->
            call.sendReply(handleHeartbeat(HeartbeatRequestProto.parseFrom(request)));
        case "blockReport" -> handleFullReport(call, BlockReportRequestProto.parseFrom(request));
        case "blockReceivedAndDeleted" ->
            handleIncrementalReport(call, BlockReceivedAndDeletedRequestProto.parseFrom(request));
        default -> {
          recoveries.add(CommitBlockSynchronizationRequestProto.parseFrom(request));
          call.sendEmptyReply();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private VersionResponseProto createVersionResponse() {
    return VersionResponseProto.newBuilder()
        .setInfo(
            NamespaceInfoProto.newBuilder()
                .setBuildVersion("test")
                .setUnused(0)
                .setBlockPoolID("pool")
                .setSoftwareVersion("3.5.0")
                .setCapabilities(1)
                .setState(haStatus.getState())
                .setStorageInfo(
                    StorageInfoProto.newBuilder()
                        .setLayoutVersion(-67)
                        .setNamespceID(1)
                        .setClusterID(clusterId)
                        .setCTime(0)))
        .build();
  }

  private HeartbeatResponseProto handleHeartbeat(HeartbeatRequestProto request) {
    heartbeatCount.incrementAndGet();
    LockSupport.parkNanos(heartbeatDelayNanos);
    int nodeIndex = getNodeIndex(request.getRegistration());
    heartbeatsByNode.put(nodeIndex, request);
    var response = HeartbeatResponseProto.newBuilder().setHaStatus(haStatus);
    if (!replicasByNode.containsKey(nodeIndex)) {
      response.addCmdsBuilder().setCmdType(DatanodeCommandProto.Type.RegisterCommand);
    } else if (request.getRequestFullBlockReportLease() && grantLeases) {
      response.setFullBlockReportLeaseId(1);
    }
    response.addAllCmds(commandsByNode.getOrDefault(nodeIndex, List.of()));
    commandsByNode.remove(nodeIndex);
    return response.build();
  }

  private void handleFullReport(RpcCall call, BlockReportRequestProto request) throws IOException {
    if (request.getContext().getLeaseId() != 1 || decrementIfPositive(remainingLeaseRejections)) {
      call.sendError(
          new RemoteError(
              "org.apache.hadoop.hdfs.server.protocol.InvalidBlockReportLeaseException",
              "expired"));
      return;
    }
    int nodeIndex = getNodeIndex(request.getRegistration());
    if (request.getContext().getCurRpc() == 0) {
      replicasByNode.put(nodeIndex, new HashMap<>());
    }
    boolean sorted = true;
    for (StorageBlockReportProto report : request.getReportsList()) {
      long previousId = 0;
      for (Replica replica : decodeReplicas(report)) {
        sorted &= replica.blockId() > previousId;
        previousId = replica.blockId();
        checkStorage(nodeIndex, replica.blockId(), report.getStorage().getStorageUuid());
        if (replicasByNode.get(nodeIndex).put(replica.blockId(), replica) != null) {
          throw new IOException("Duplicate replica: blockId=" + replica.blockId());
        }
      }
    }
    fullReports.add(
        new FullReport(nodeIndex, request.getContext(), request.getReportsCount(), sorted));
    call.sendEmptyReply();
  }

  private static List<Replica> decodeReplicas(StorageBlockReportProto report) throws IOException {
    CodedInputStream input = ByteString.copyFrom(report.getBlocksBuffersList()).newCodedInput();
    List<Replica> replicas = new ArrayList<>();
    while (!input.isAtEnd()) {
      long blockId = input.readSInt64();
      long length = input.readUInt64();
      replicas.add(
          new Replica(
              blockId, input.readUInt64(), length, ReplicaState.fromOrdinal(input.readEnum())));
    }
    if (replicas.size() != report.getNumberOfBlocks()) {
      throw new IOException("numberOfBlocks differs from replicaCount=" + replicas.size());
    }
    return replicas;
  }

  /** Fails the call if node 0 has reported the block in another storage before. */
  private void checkStorage(int nodeIndex, long blockId, String storageId) {
    if (nodeIndex == 0
        && !storageIdsOfNodeZero.computeIfAbsent(blockId, _ -> storageId).equals(storageId)) {
      throw new IllegalStateException("Replica has changed its storage: blockId=" + blockId);
    }
  }

  private void handleIncrementalReport(RpcCall call, BlockReceivedAndDeletedRequestProto request) {
    if (decrementIfPositive(remainingDroppedReports)) {
      call.closeConnection();
      return;
    }
    request
        .getBlocksList()
        .forEach(report -> applyChanges(getNodeIndex(request.getRegistration()), report));
    call.sendEmptyReply();
  }

  private void applyChanges(int nodeIndex, StorageReceivedDeletedBlocksProto report) {
    Map<Long, Replica> replicas = replicasByNode.get(nodeIndex);
    for (var change : report.getBlocksList()) {
      BlockProto block = change.getBlock();
      checkStorage(nodeIndex, block.getBlockId(), report.getStorageUuid());
      ReplicaState state =
          change.getStatus() == BlockStatus.RECEIVED
              ? ReplicaState.FINALIZED
              : ReplicaState.BEING_WRITTEN;
      var replica =
          new Replica(block.getBlockId(), block.getGenStamp(), block.getNumBytes(), state);
      replicas.compute(
          block.getBlockId(), (_, _) -> change.getStatus() == BlockStatus.DELETED ? null : replica);
    }
  }

  private static boolean decrementIfPositive(AtomicInteger counter) {
    return counter.getAndUpdate(value -> Math.max(0, value - 1)) > 0;
  }

  private static int getNodeIndex(DatanodeRegistrationProto registration) {
    return NodeTopology.parseNodeIndex(registration.getDatanodeID().getDatanodeUuid());
  }

  @Override
  public void close() {
    server.close();
    Transport.shutdownGroup(eventLoops);
  }
}
