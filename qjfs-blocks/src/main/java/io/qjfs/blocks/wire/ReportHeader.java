package io.qjfs.blocks.wire;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;

import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportContextProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;

/**
 * The fields of a full or incremental report other than its replicas. A report without a context
 * consists of one RPC and has no lease.
 */
public record ReportHeader(
    String nodeUuid, String blockPoolId, int rpcCount, int rpcIndex, long reportId, long leaseId) {
  /** A node sends at most one RPC per storage. */
  static final int MAX_STORAGE_COUNT = 1024;

  public static ReportHeader parseHeader(ByteBuffer request) throws RemoteError {
    String nodeUuid = "";
    String blockPoolId = "";
    BlockReportContextProto context = null;
    ProtoReader reader = new ProtoReader(request);
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      // An incremental report has the same first two fields.
      switch (tag) {
        case (BlockReportRequestProto.REGISTRATION_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            nodeUuid = readNodeUuid(reader);
        case (BlockReportRequestProto.BLOCKPOOLID_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            blockPoolId = reader.readString();
        case (BlockReportRequestProto.CONTEXT_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            context =
                ProtoMessages.parseMessage(BlockReportContextProto.parser(), reader.readBytes());
        default -> reader.skipField(tag);
      }
    }
    if (context == null) {
      return new ReportHeader(nodeUuid, blockPoolId, 1, 0, 0, 0);
    }
    int rpcCount = context.getTotalRpcs();
    int rpcIndex = context.getCurRpc();
    if (rpcIndex < 0 || rpcIndex >= rpcCount || rpcCount > MAX_STORAGE_COUNT) {
      throw new MalformedMessageException(
          "invalid report context: curRpc=" + rpcIndex + ", totalRpcs=" + rpcCount);
    }
    return new ReportHeader(
        nodeUuid, blockPoolId, rpcCount, rpcIndex, context.getId(), context.getLeaseId());
  }

  /** Reads {@code datanodeID.datanodeUuid} of a registration and skips the rest. */
  private static String readNodeUuid(ProtoReader reader) {
    String uuid = "";
    int requestLimit = reader.beginMessage();
    if (ReportDecoder.seekField(reader, DatanodeRegistrationProto.DATANODEID_FIELD_NUMBER)) {
      int registrationLimit = reader.beginMessage();
      if (ReportDecoder.seekField(reader, DatanodeIDProto.DATANODEUUID_FIELD_NUMBER)) {
        uuid = reader.readString();
      }
      reader.endMessage(registrationLimit);
    }
    reader.endMessage(requestLimit);
    return uuid;
  }
}
