package io.qjfs.storagesim;

import static io.qjfs.protocol.ProtoWriter.beginMessage;
import static io.qjfs.protocol.ProtoWriter.endMessage;
import static io.qjfs.protocol.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.storagesim.site.NodeTopology;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;

/** Encodes the DatanodeProtocol requests of one registered node. Immutable. */
final class NodeMessages {
  private static final int DATANODE_LAYOUT_VERSION = -57;
  private static final String SOFTWARE_VERSION = "3.5.0";
  private static final long MINIMUM_CAPACITY_BYTES = 256L << 40;

  private final byte[] registration;
  private final byte[] blockPoolId;
  private final byte[] storageId;
  private final byte[] storage;

  NodeMessages(
      int nodeIndex, DatanodeRegistrationProto registration, NamespaceInfoProto namespace) {
    this.registration = registration.toByteArray();
    blockPoolId = namespace.getBlockPoolIDBytes().toByteArray();
    DatanodeStorageProto storageMessage =
        DatanodeStorageProto.newBuilder()
            .setStorageUuid(NodeTopology.getStorageId(nodeIndex))
            .build();
    storageId = storageMessage.getStorageUuidBytes().toByteArray();
    storage = storageMessage.toByteArray();
  }

  static RegisterDatanodeRequestProto createRegistration(
      DatanodeIDProto nodeId, NamespaceInfoProto namespace) {
    return RegisterDatanodeRequestProto.newBuilder()
        .setRegistration(
            DatanodeRegistrations.createRegistration(
                nodeId,
                namespace.getStorageInfo().toBuilder()
                    .setLayoutVersion(DATANODE_LAYOUT_VERSION)
                    .build(),
                SOFTWARE_VERSION))
        .build();
  }

  void writeHeartbeat(ByteBuf request, long usedBytes, boolean requestLease) {
    long capacityBytes = Math.max(MINIMUM_CAPACITY_BYTES, 2 * usedBytes);
    writeBytesField(request, 1, registration);
    int report = beginMessage(request, 2);
    writeBytesField(request, 1, storageId);
    writeVarintField(request, 3, capacityBytes);
    writeVarintField(request, 4, usedBytes);
    writeVarintField(request, 5, capacityBytes - usedBytes);
    writeVarintField(request, 6, usedBytes);
    writeBytesField(request, 7, storage);
    endMessage(request, report);
    ProtoWriter.writeBooleanField(request, 9, requestLease);
  }

  /** Writes the first {@code count} changes, whose tags are BlockStatus numbers. */
  void writeIncrementalReport(ByteBuf request, ReplicaList changes, int count) {
    writeBytesField(request, 1, registration);
    writeBytesField(request, 2, blockPoolId);
    int report = beginMessage(request, 3);
    writeBytesField(request, 1, storageId);
    for (int index = 0; index < count; index++) {
      int change = beginMessage(request, 2);
      int block = beginMessage(request, 1);
      writeVarintField(request, 1, changes.getBlockId(index));
      writeVarintField(request, 2, changes.getStamp(index));
      writeVarintField(request, 3, changes.getLength(index));
      endMessage(request, block);
      writeVarintField(request, 3, changes.getTag(index));
      endMessage(request, change);
    }
    writeBytesField(request, 3, storage);
    endMessage(request, report);
  }

  /**
   * Completes a full report whose {@link FullReportEncoder} output is {@code replicas}: writes the
   * preceding fields to {@code request} and appends the following ones to {@code replicas}.
   */
  void writeFullReport(ByteBuf request, ByteBuf replicas, long reportId, long leaseId) {
    writeBytesField(request, 1, registration);
    writeBytesField(request, 2, blockPoolId);
    ProtoWriter.writeTag(request, 3, ProtoReader.LENGTH_DELIMITED);
    long storageFieldBytes = 1L + ProtoWriter.getVarintSize(storage.length) + storage.length;
    ProtoWriter.writeVarint(request, storageFieldBytes + replicas.readableBytes());
    writeBytesField(request, 1, storage);

    int context = beginMessage(replicas, 4);
    writeVarintField(replicas, 1, 1); // totalRpcs
    writeVarintField(replicas, 2, 0); // curRpc
    writeVarintField(replicas, 3, reportId);
    writeVarintField(replicas, 4, leaseId);
    endMessage(replicas, context);
  }
}
