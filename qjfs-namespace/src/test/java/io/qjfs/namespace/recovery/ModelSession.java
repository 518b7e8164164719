package io.qjfs.namespace.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.protocol.wire.ProtoWriter;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.StorageInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionResponseProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** The calls of one DataNode process to one server. */
final class ModelSession {
  private final ModelServer server;
  private final DatanodeRegistrationProto registration;
  private final Map<Long, ReceivedDeletedBlockInfoProto> pendingChanges = new TreeMap<>();
  private final long clientId;
  private boolean isRegistered;
  private boolean isReportDue;

  ModelSession(ModelServer server, DatanodeIDProto id, long clientId) {
    this.clientId = clientId;
    this.server = server;
    StorageInfoProto storage =
        server
            .sendStorageCall("versionRequest", VersionRequestProto.newBuilder())
            .parseReply(VersionResponseProto.parser())
            .getInfo()
            .getStorageInfo();
    registration = DatanodeRegistrations.createRegistration(id, storage, "3.5.0");
  }

  void addChange(long blockId, ModelReplica replica, BlockStatus status) {
    var change = ReceivedDeletedBlockInfoProto.newBuilder().setStatus(status);
    change
        .getBlockBuilder()
        .setBlockId(blockId)
        .setGenStamp(replica.generationStamp)
        .setNumBytes(replica.length);
    pendingChanges.put(blockId, change.build());
  }

  void sendChanges() {
    if (isRegistered && !pendingChanges.isEmpty()) {
      var report =
          BlockReceivedAndDeletedRequestProto.newBuilder()
              .setRegistration(registration)
              .setBlockPoolId(server.blocks.getBlockPoolId());
      report.addBlocksBuilder().setStorageUuid("disk").addAllBlocks(pendingChanges.values());
      if (server.sendStorageCall("blockReceivedAndDeleted", report).error == null) {
        pendingChanges.clear();
      }
    }
  }

  /** Registers if necessary, sends a heartbeat, and then a full report if it is due. */
  HeartbeatResponseProto sendHeartbeat(Map<Long, ModelReplica> replicas, boolean delaysFullReport) {
    if (!isRegistered) {
      server
          .sendStorageCall(
              "registerDatanode",
              RegisterDatanodeRequestProto.newBuilder().setRegistration(registration),
              clientId)
          .parseReply(RegisterDatanodeResponseProto.parser());
      isReportDue = true;
    }
    var request =
        HeartbeatRequestProto.newBuilder()
            .setRegistration(registration)
            .setRequestFullBlockReportLease(isReportDue && !delaysFullReport);
    request.addReportsBuilder().setStorageUuid("disk").setRemaining(1L << 40);
    HeartbeatResponseProto reply =
        server
            .sendStorageCall("sendHeartbeat", request)
            .parseReply(HeartbeatResponseProto.parser());
    isRegistered = reply.getCmdsList().stream().noneMatch(DatanodeCommandProto::hasRegisterCmd);
    if (reply.getFullBlockReportLeaseId() != 0) {
      sendChanges();
      sendFullReport(replicas, reply.getFullBlockReportLeaseId());
      isReportDue = false;
    }
    return reply;
  }

  private void sendFullReport(Map<Long, ModelReplica> replicas, long leaseId) {
    ByteBuf bytes = Unpooled.buffer();
    replicas.forEach(
        (blockId, replica) -> {
          ProtoWriter.writeVarint(bytes, ProtoWriter.encodeZigZag(blockId));
          ProtoWriter.writeVarint(bytes, replica.length);
          ProtoWriter.writeVarint(bytes, replica.generationStamp);
          ProtoWriter.writeVarint(bytes, replica.state.ordinal());
        });
    var report =
        BlockReportRequestProto.newBuilder()
            .setRegistration(registration)
            .setBlockPoolId(server.blocks.getBlockPoolId());
    report.getContextBuilder().setTotalRpcs(1).setCurRpc(0).setId(leaseId).setLeaseId(leaseId);
    report
        .addReportsBuilder()
        .setNumberOfBlocks(replicas.size())
        .addBlocksBuffers(ByteString.copyFrom(bytes.nioBuffer()))
        .getStorageBuilder()
        .setStorageUuid("disk");
    server.sendStorageCall("blockReport", report).parseReply(BlockReportResponseProto.parser());
  }
}
