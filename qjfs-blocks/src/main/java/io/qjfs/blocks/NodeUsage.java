package io.qjfs.blocks;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;

/**
 * Capacity and load from a node's last heartbeat.
 *
 * @param maxBlockBytes free space of the emptiest storage
 */
record NodeUsage(
    List<StorageReportProto> storages,
    long capacityBytes,
    long usedBytes,
    long remainingBytes,
    long maxBlockBytes,
    int streamCount) {
  static final NodeUsage UNKNOWN = new NodeUsage(List.of(), 0, 0, 0, 0, 0);

  static NodeUsage fromHeartbeat(HeartbeatRequestProto heartbeat) {
    long capacityBytes = 0;
    long usedBytes = 0;
    long remainingBytes = 0;
    long maxBlockBytes = 0;
    List<StorageReportProto> storages = new ArrayList<>(heartbeat.getReportsCount());
    for (StorageReportProto storage : heartbeat.getReportsList()) {
      if (!storage.getFailed()) {
        storages.add(storage);
        capacityBytes += storage.getCapacity();
        usedBytes += storage.getDfsUsed();
        remainingBytes += storage.getRemaining();
        maxBlockBytes = Math.max(maxBlockBytes, storage.getRemaining());
      }
    }
    return new NodeUsage(
        storages,
        capacityBytes,
        usedBytes,
        remainingBytes,
        maxBlockBytes,
        heartbeat.getXceiverCount());
  }

  /** Returns whether a storage of {@code previous} has failed or has been removed. */
  boolean hasLostStorage(NodeUsage previous) {
    Set<String> storageIds = new HashSet<>();
    storages.forEach(storage -> storageIds.add(storage.getStorage().getStorageUuid()));
    return previous.storages.stream()
        .anyMatch(storage -> !storageIds.contains(storage.getStorage().getStorageUuid()));
  }
}
