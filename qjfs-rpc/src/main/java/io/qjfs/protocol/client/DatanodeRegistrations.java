package io.qjfs.protocol.client;

import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlockKeyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.ExportedBlockKeysProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.StorageInfoProto;

/** Builds the message that identifies a storage node in every DatanodeProtocol call. */
public final class DatanodeRegistrations {
  private DatanodeRegistrations() {}

  /** Returns the registration of a node without block access tokens. */
  public static DatanodeRegistrationProto createRegistration(
      DatanodeIDProto nodeId, StorageInfoProto storageInfo, String softwareVersion) {
    return DatanodeRegistrationProto.newBuilder()
        .setDatanodeID(nodeId)
        .setStorageInfo(storageInfo)
        .setKeys(
            ExportedBlockKeysProto.newBuilder()
                .setIsBlockTokenEnabled(false)
                .setKeyUpdateInterval(0)
                .setTokenLifeTime(0)
                .setCurrentKey(BlockKeyProto.newBuilder().setKeyId(0).setExpiryDate(0)))
        .setSoftwareVersion(softwareVersion)
        .build();
  }
}
