package io.qjfs.storagesim;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.storagesim.FullReportEncoder.EncodedStorage;
import io.qjfs.storagesim.site.NodeTopology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportContextProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;

/** Encodes the DatanodeProtocol requests of one registered node. Immutable. */
final class NodeMessages {
  private static final int DATANODE_LAYOUT_VERSION = -57;
  private static final String SOFTWARE_VERSION = "3.5.0";

  private final byte[] registration;
  private final byte[] blockPoolId;
  private final byte[][] storageIds;
  private final byte[][] storages;

  NodeMessages(
      int nodeIndex,
      StorageLayout layout,
      DatanodeRegistrationProto registration,
      NamespaceInfoProto namespace) {
    this.registration = registration.toByteArray();
    blockPoolId = namespace.getBlockPoolIDBytes().toByteArray();
    storageIds = new byte[layout.getStorageCount()][];
    storages = new byte[layout.getStorageCount()][];
    for (int index = 0; index < storages.length; index++) {
      DatanodeStorageProto storage =
          DatanodeStorageProto.newBuilder()
              .setStorageUuid(NodeTopology.getStorageId(nodeIndex, index))
              .build();
      storageIds[index] = storage.getStorageUuidBytes().toByteArray();
      storages[index] = storage.toByteArray();
    }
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

  void writeHeartbeat(
      ByteBuf request, NodeDisks disks, int streamCount, int copyCount, boolean requestLease) {
    StorageLayout layout = disks.getLayout();
    long capacityBytes = disks.getVolumeCapacityBytes();
    long usedBytes = disks.getVolumeUsedBytes();
    writeBytesField(request, 1, registration);
    for (int index = 0; index < layout.getStorageCount(); index++) {
      int report = beginMessage(request, 2);
      writeBytesField(request, 1, storageIds[index]);
      writeVarintField(request, 3, capacityBytes);
      writeVarintField(request, 4, usedBytes);
      writeVarintField(request, 5, Math.max(0, capacityBytes - usedBytes));
      writeVarintField(request, 6, usedBytes);
      writeBytesField(request, 7, storages[index]);
      endMessage(request, report);
    }
    writeVarintField(request, HeartbeatRequestProto.XMITSINPROGRESS_FIELD_NUMBER, copyCount);
    writeVarintField(request, HeartbeatRequestProto.XCEIVERCOUNT_FIELD_NUMBER, streamCount);
    writeVarintField(
        request, HeartbeatRequestProto.FAILEDVOLUMES_FIELD_NUMBER, layout.failedCount());
    ProtoWriter.writeBooleanField(request, 9, requestLease);
  }

  /** Writes the first {@code count} changes, whose tags are BlockStatus numbers. */
  void writeIncrementalReport(
      ByteBuf request, StorageLayout layout, ReplicaList changes, int count) {
    writeBytesField(request, 1, registration);
    writeBytesField(request, 2, blockPoolId);
    int[] storageIndexes = new int[count];
    Arrays.setAll(storageIndexes, index -> layout.getStorageIndex(changes.getBlockId(index)));
    int storageMask = 0;
    for (int storageIndex : storageIndexes) {
      storageMask |= 1 << storageIndex;
    }
    for (; storageMask != 0; storageMask &= storageMask - 1) {
      int storageIndex = Integer.numberOfTrailingZeros(storageMask);
      int report = beginMessage(request, 3);
      writeBytesField(request, 1, storageIds[storageIndex]);
      for (int index = 0; index < count; index++) {
        if (storageIndexes[index] == storageIndex) {
          writeChange(request, changes, index);
        }
      }
      writeBytesField(request, 3, storages[storageIndex]);
      endMessage(request, report);
    }
  }

  private static void writeChange(ByteBuf request, ReplicaList changes, int index) {
    int change = beginMessage(request, 2);
    int block = beginMessage(request, 1);
    writeVarintField(request, 1, changes.getBlockId(index));
    writeVarintField(request, 2, changes.getStamp(index));
    writeVarintField(request, 3, changes.getLength(index));
    endMessage(request, block);
    writeVarintField(request, 3, changes.getTag(index));
    endMessage(request, change);
  }

  /**
   * Returns the consecutive parts of one call of a full report, which the caller releases. They
   * share the memory of {@code replicas}, the output of {@link FullReportEncoder}.
   */
  List<ByteBuf> createFullReport(
      List<EncodedStorage> reportedStorages, ByteBuf replicas, BlockReportContextProto context) {
    List<ByteBuf> parts = new ArrayList<>();
    ByteBuf fields = Unpooled.buffer();
    writeBytesField(fields, BlockReportRequestProto.REGISTRATION_FIELD_NUMBER, registration);
    writeBytesField(fields, BlockReportRequestProto.BLOCKPOOLID_FIELD_NUMBER, blockPoolId);
    for (EncodedStorage storage : reportedStorages) {
      ByteBuf header = Unpooled.buffer();
      writeBytesField(
          header, StorageBlockReportProto.STORAGE_FIELD_NUMBER, storages[storage.storageIndex()]);
      writeVarintField(
          header, StorageBlockReportProto.NUMBEROFBLOCKS_FIELD_NUMBER, storage.replicaCount());
      ProtoWriter.writeTag(
          fields, BlockReportRequestProto.REPORTS_FIELD_NUMBER, ProtoReader.LENGTH_DELIMITED);
      ProtoWriter.writeVarint(fields, (long) header.readableBytes() + storage.length());
      fields.writeBytes(header);
      if (storage.length() > 0) {
        parts.add(fields);
        parts.add(replicas.retainedSlice(storage.offset(), storage.length()));
        fields = Unpooled.buffer();
      }
    }
    writeBytesField(fields, BlockReportRequestProto.CONTEXT_FIELD_NUMBER, context.toByteArray());
    parts.add(fields);
    return parts;
  }
}
