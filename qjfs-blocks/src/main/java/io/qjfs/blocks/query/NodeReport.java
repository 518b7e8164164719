package io.qjfs.blocks.query;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ProtoMessages;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DatanodeStorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * One storage node, as administration calls list it.
 *
 * @param encodedStorages the field {@code reports} of a heartbeat
 */
public record NodeReport(DatanodeInfoProto info, ByteString encodedStorages) {
  /** Appends the fields of a {@link DatanodeStorageReportProto}. */
  public void writeWithStorages(ByteBuf output) {
    ProtoMessages.writeMessage(
        output, DatanodeStorageReportProto.newBuilder().setDatanodeInfo(info).build());
    // The field storageReports has the same number and type.
    output.writeBytes(encodedStorages.asReadOnlyByteBuffer());
  }
}
