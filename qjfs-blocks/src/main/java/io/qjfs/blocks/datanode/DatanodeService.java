package io.qjfs.blocks.datanode;

import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.repair.ActiveEpoch;
import io.qjfs.blocks.repair.CorruptReplicas;
import io.qjfs.blocks.repair.SuspectedReplicas;
import io.qjfs.blocks.report.ReportScheduler;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.common.StorageIdentity;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ErrorReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReportBadBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.StorageInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionResponseProto;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server side of Hadoop's {@code DatanodeProtocol} and its lifeline protocol. Callable from any
 * event loop.
 */
public final class DatanodeService {
  private static final Logger LOG = LoggerFactory.getLogger(DatanodeService.class);
  private static final String DISALLOWED_NODE_EXCEPTION =
      "org.apache.hadoop.hdfs.server.protocol.DisallowedDatanodeException";
  private static final String HADOOP_VERSION = "3.5.0";
  private static final int LAYOUT_VERSION = -67;
  private static final long REPORT_BUFFERS_CAPABILITY = 1;
  private static final int MAX_NODE_ID_BYTES = 1024;
  private static final int MAX_CONTROL_REQUEST_BYTES = 1 << 20;
  private static final int MAX_LOGGED_MESSAGE_LENGTH = 500;

  private final Predicate<InetAddress> allowedHosts;
  private final BlockPool pool;
  private final NodeRegistry registry;
  private final IndexLifecycle lifecycle;
  private final HeartbeatHandler heartbeats;
  private final ReportScheduler reportScheduler;
  private final CorruptReplicas corruptReplicas;
  private final SuspectedReplicas suspects;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;

  public DatanodeService(
      Predicate<InetAddress> allowedHosts,
      BlockPool pool,
      NodeRegistry registry,
      IndexLifecycle lifecycle,
      HeartbeatHandler heartbeats,
      ReportScheduler reportScheduler,
      CorruptReplicas corruptReplicas,
      SuspectedReplicas suspects,
      Supplier<@Nullable ActiveEpoch> activeEpoch) {
    this.allowedHosts = allowedHosts;
    this.pool = pool;
    this.registry = registry;
    this.lifecycle = lifecycle;
    this.heartbeats = heartbeats;
    this.reportScheduler = reportScheduler;
    this.corruptReplicas = corruptReplicas;
    this.suspects = suspects;
    this.activeEpoch = activeEpoch;
  }

  /** Call it with the committed value. */
  public void setBalancerBandwidth(long bytesPerSecond) {
    pool.getBalancerBandwidth().setBytesPerSecond(bytesPerSecond);
  }

  private void checkHostAllowed(RpcCall call) throws RemoteError {
    InetAddress address = call.getCaller().remoteAddress();
    if (!allowedHosts.test(address)) {
      throw new RemoteError(
          DISALLOWED_NODE_EXCEPTION,
          "Host is not listed as a storage node: address=" + address.getHostAddress());
    }
  }

  public void handleCall(RpcCall call, Executor eventLoop) {
    try {
      checkHostAllowed(call);
      switch (call.getMethod()) {
        case "blockReceivedAndDeleted" -> reportScheduler.submitReport(call, eventLoop, false);
        case "sendHeartbeat" ->
            heartbeats.handleHeartbeat(
                call, parseRequest(HeartbeatRequestProto.parser(), call), eventLoop);
        case "sendLifeline" ->
            heartbeats.handleLifeline(call, parseRequest(HeartbeatRequestProto.parser(), call));
        case "blockReport" -> handleFullReport(call, eventLoop);
        case "versionRequest" -> handleVersionRequest(call);
        case "registerDatanode" -> handleRegistration(call);
        case "commitBlockSynchronization" -> handleRecoveryResult(call);
        case "errorReport" -> handleErrorReport(call);
        case "reportBadBlocks" -> handleBadBlocks(call);
        // No cache command is ever issued, so the report is empty.
        case "cacheReport" -> call.sendEmptyReply();
        default ->
            throw new RemoteError(
                ErrorType.NO_SUCH_METHOD,
                "Unsupported method: protocol=%s, method=%s"
                    .formatted(call.getProtocol(), call.getMethod()));
      }
    } catch (MalformedMessageException e) {
      call.sendError(e.toRemoteError());
    } catch (RemoteError e) {
      call.sendError(e);
    }
  }

  private static <T extends Message> T parseRequest(Parser<T> parser, RpcCall call)
      throws RemoteError {
    if (call.getRequest().length > MAX_CONTROL_REQUEST_BYTES) {
      throw new RemoteError(
          ErrorType.IO,
          "Request is too large: method=%s, sizeBytes=%d, limit=%d"
              .formatted(call.getMethod(), call.getRequest().length, MAX_CONTROL_REQUEST_BYTES));
    }
    return ProtoMessages.parseMessage(parser, call.getRequest());
  }

  /** Serves any host, because the balancer asks the client port for the block pool ID. */
  public void handleVersionRequest(RpcCall call) throws RemoteError {
    StorageIdentity identity = pool.getIdentity();
    StorageInfoProto.Builder storage =
        StorageInfoProto.newBuilder()
            .setLayoutVersion(LAYOUT_VERSION)
            .setNamespceID(identity.namespaceId())
            .setClusterID(identity.clusterId())
            .setCTime(identity.creationTimeMillis());
    // A node accepts ACTIVE in this reply without comparing txids, which would bypass fencing.
    NamespaceInfoProto.Builder info =
        NamespaceInfoProto.newBuilder()
            .setBuildVersion("qjfs")
            .setUnused(0)
            .setBlockPoolID(pool.getId())
            .setStorageInfo(storage)
            .setSoftwareVersion(HADOOP_VERSION)
            .setCapabilities(REPORT_BUFFERS_CAPABILITY)
            .setState(NNHAStatusHeartbeatProto.State.STANDBY);
    call.sendReply(VersionResponseProto.newBuilder().setInfo(info).build());
  }

  private void handleRegistration(RpcCall call) throws RemoteError {
    DatanodeRegistrationProto registration =
        parseRequest(RegisterDatanodeRequestProto.parser(), call).getRegistration();
    String nodeClusterId = registration.getStorageInfo().getClusterID();
    if (!nodeClusterId.equals(pool.getIdentity().clusterId())) {
      throw new RemoteError(
          ErrorType.IO,
          "The storage node belongs to another cluster or format: clusterId=%s, expected %s"
              .formatted(nodeClusterId, pool.getIdentity().clusterId()));
    }
    InetAddress address = call.getCaller().remoteAddress();
    DatanodeIDProto id =
        registration.getDatanodeID().toBuilder().setIpAddr(address.getHostAddress()).build();
    if (id.getDatanodeUuid().isEmpty()
        || id.getSerializedSize() > MAX_NODE_ID_BYTES
        || id.getHostName().chars().anyMatch(Character::isISOControl)) {
      throw new RemoteError(
          ErrorType.IO,
          "datanodeID needs a datanodeUuid, a printable hostName and at most %d bytes"
              .formatted(MAX_NODE_ID_BYTES));
    }
    DatanodeRegistrationProto.Builder accepted = registration.toBuilder().setDatanodeID(id);
    BlockTokens tokens = pool.findTokens();
    if (tokens != null) {
      // Throws before the first keys: a node that registers without keys never checks a token.
      accepted.setKeys(tokens.exportKeys());
    }
    registry
        .registerNode(id, call.getCaller(), NodeRegistry.getClientId(call))
        .getConnection()
        .recordRegistration(call.getConnection());
    corruptReplicas.restoreCorruptStates(NodeKeys.computeKey(id.getDatanodeUuid()));
    call.sendReply(RegisterDatanodeResponseProto.newBuilder().setRegistration(accepted).build());
  }

  private void handleFullReport(RpcCall call, Executor eventLoop) throws RemoteError {
    if (!lifecycle.isLoaded()) {
      throw new RemoteError(ErrorType.RETRIABLE, "The server is loading a checkpoint");
    }
    reportScheduler.submitReport(call, eventLoop, true);
  }

  private void handleRecoveryResult(RpcCall call) throws RemoteError {
    var result = parseRequest(CommitBlockSynchronizationRequestProto.parser(), call);
    ActiveEpoch active = activeEpoch.get();
    if (active == null) {
      throw new RemoteError(ErrorType.STANDBY, "This namespace server is a standby");
    }
    active.recoveries().recordResult(result, call.getCaller());
    call.sendEmptyReply();
  }

  private void handleErrorReport(RpcCall call) throws RemoteError {
    ErrorReportRequestProto request = parseRequest(ErrorReportRequestProto.parser(), call);
    StorageNode node =
        registry.findLiveNode(request.getRegistartion().getDatanodeID().getDatanodeUuid(), call);
    if (node != null) {
      int errorCode = request.getErrorCode();
      String message = request.getMsg();
      LOG.warn(
          "Storage node reports an error: node={}, errorCode={}, message={}",
          node,
          errorCode,
          message
              .substring(0, Math.min(message.length(), MAX_LOGGED_MESSAGE_LENGTH))
              .replaceAll("\\p{Cntrl}", " "));
      if (errorCode == ErrorReportRequestProto.ErrorCode.DISK_ERROR_VALUE
          || errorCode == ErrorReportRequestProto.ErrorCode.FATAL_DISK_ERROR_VALUE) {
        node.getReports().recordStorageLoss();
      }
    }
    call.sendEmptyReply();
  }

  private void handleBadBlocks(RpcCall call) throws RemoteError {
    for (LocatedBlockProto block :
        parseRequest(ReportBadBlocksRequestProto.parser(), call).getBlocksList()) {
      for (ReplicaExclusion replica : ReplicaExclusion.fromBadBlock(block)) {
        StorageNode holder = registry.findNode(replica.nodeKey());
        if (holder != null
            && holder.hasLocation()
            && holder.getLocation().isRegisteredBy(call.getCaller())) {
          corruptReplicas.markCorrupt(replica);
        } else if (activeEpoch.get() != null) {
          suspects.addReplica(call.getCaller().remoteAddress().getHostAddress(), replica);
        }
      }
    }
    call.sendEmptyReply();
  }
}
