package io.qjfs.server.warmup;

import io.qjfs.protocol.client.DatanodeRegistrations;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageReceivedDeletedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionResponseProto;

/** The least that the scratch namespace needs from storage nodes in order to complete files. */
@SuppressWarnings("deprecation") // storageUuid is deprecated, but still a required field.
final class WarmUpStorageNodes {
  private static final int REGISTRATION_COUNT = 24;
  private static final int RACK_COUNT = 6;
  private static final long CAPACITY_BYTES = 1L << 50;
  private static final DatanodeStorageProto STORAGE =
      DatanodeStorageProto.newBuilder().setStorageUuid("storage").build();

  private final WarmUpConnection connection;
  private final Map<String, DatanodeRegistrationProto> registrationsByUuid = new HashMap<>();

  /** Registers the nodes and sends their empty full reports. */
  WarmUpStorageNodes(WarmUpConnection connection) throws IOException {
    this.connection = connection;
    NamespaceInfoProto namespace =
        VersionResponseProto.parseFrom(
                connection.callMethod("versionRequest", VersionRequestProto.newBuilder()))
            .getInfo();
    for (int index = 0; index < REGISTRATION_COUNT; index++) {
      DatanodeRegistrationProto registration = createRegistration(index, namespace);
      registrationsByUuid.put(registration.getDatanodeID().getDatanodeUuid(), registration);
      connection.callMethod(
          "registerDatanode",
          RegisterDatanodeRequestProto.newBuilder().setRegistration(registration));
      connection.callMethod(
          "blockReport",
          BlockReportRequestProto.newBuilder()
              .setRegistration(registration)
              .setBlockPoolId(namespace.getBlockPoolID())
              .addReports(
                  StorageBlockReportProto.newBuilder().setStorage(STORAGE).setNumberOfBlocks(0)));
    }
    sendHeartbeats();
  }

  void sendHeartbeats() {
    StorageReportProto usage =
        StorageReportProto.newBuilder()
            .setStorageUuid(STORAGE.getStorageUuid())
            .setStorage(STORAGE)
            .setCapacity(CAPACITY_BYTES)
            .setRemaining(CAPACITY_BYTES)
            .build();
    for (DatanodeRegistrationProto registration : registrationsByUuid.values()) {
      connection.callMethod(
          "sendHeartbeat",
          HeartbeatRequestProto.newBuilder().setRegistration(registration).addReports(usage));
    }
  }

  void reportReplica(DatanodeIDProto node, ExtendedBlockProto block) {
    ReceivedDeletedBlockInfoProto.Builder replica =
        ReceivedDeletedBlockInfoProto.newBuilder()
            .setStatus(ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVED)
            .setBlock(
                BlockProto.newBuilder()
                    .setBlockId(block.getBlockId())
                    .setGenStamp(block.getGenerationStamp())
                    .setNumBytes(block.getNumBytes()));
    connection.callMethod(
        "blockReceivedAndDeleted",
        BlockReceivedAndDeletedRequestProto.newBuilder()
            .setRegistration(registrationsByUuid.get(node.getDatanodeUuid()))
            .setBlockPoolId(block.getPoolId())
            .addBlocks(
                StorageReceivedDeletedBlocksProto.newBuilder()
                    .setStorageUuid(STORAGE.getStorageUuid())
                    .setStorage(STORAGE)
                    .addBlocks(replica)));
  }

  private static DatanodeRegistrationProto createRegistration(
      int index, NamespaceInfoProto namespace) {
    return DatanodeRegistrations.createRegistration(
        DatanodeIDProto.newBuilder()
            .setIpAddr("127.0.0.1")
            .setHostName("node-%d.rack-%d".formatted(index, index % RACK_COUNT))
            .setDatanodeUuid("node-" + index)
            .setXferPort(index + 1)
            .setInfoPort(0)
            .setIpcPort(0)
            .build(),
        namespace.getStorageInfo(),
        namespace.getSoftwareVersion());
  }
}
