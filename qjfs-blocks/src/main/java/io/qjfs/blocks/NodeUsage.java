package io.qjfs.blocks;

import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;

/**
 * Capacity and load from a node's last heartbeat.
 *
 * @param maxDiskBytes free space of the emptiest DISK storage, or {@link #NO_STORAGE}
 * @param maxArchiveBytes the same for ARCHIVE
 */
record NodeUsage(
    List<StorageReportProto> storages,
    long capacityBytes,
    long usedBytes,
    long remainingBytes,
    long maxDiskBytes,
    long maxArchiveBytes,
    int streamCount) {
  private static final long NO_STORAGE = -1;
  private static final int MIN_STORAGE_REPORT_BYTES = 128;
  private static final int MAX_STORAGE_REPORTS_BYTES = 32 << 10;

  static final NodeUsage UNKNOWN = new NodeUsage(List.of(), 0, 0, 0, 0, 0, 0);

  static NodeUsage fromHeartbeat(HeartbeatRequestProto heartbeat) throws RemoteError {
    long reportBytes =
        heartbeat.getReportsList().stream()
            .mapToLong(storage -> Math.max(MIN_STORAGE_REPORT_BYTES, storage.getSerializedSize()))
            .sum();
    if (reportBytes > MAX_STORAGE_REPORTS_BYTES) {
      throw new RemoteError(
          ErrorType.IO,
          "Storage reports are too large: sizeBytes=%d, limit=%d"
              .formatted(reportBytes, MAX_STORAGE_REPORTS_BYTES));
    }
    long capacityBytes = 0;
    long usedBytes = 0;
    long remainingBytes = 0;
    List<StorageReportProto> storages = new ArrayList<>(heartbeat.getReportsCount());
    for (StorageReportProto storage : heartbeat.getReportsList()) {
      if (!storage.getFailed()) {
        storages.add(storage);
        capacityBytes += storage.getCapacity();
        usedBytes += storage.getDfsUsed();
        remainingBytes += storage.getRemaining();
      }
    }
    return new NodeUsage(
        storages,
        capacityBytes,
        usedBytes,
        remainingBytes,
        findMaxRemainingBytes(storages, StorageTypeProto.DISK),
        findMaxRemainingBytes(storages, StorageTypeProto.ARCHIVE),
        heartbeat.getXceiverCount());
  }

  private static long findMaxRemainingBytes(
      List<StorageReportProto> storages, StorageTypeProto type) {
    return storages.stream()
        .filter(
            storage ->
                storage.getStorage().getStorageType() == type
                    && storage.getStorage().getState() == DatanodeStorageProto.StorageState.NORMAL)
        .mapToLong(StorageReportProto::getRemaining)
        .max()
        .orElse(NO_STORAGE);
  }

  /** A node writes a replica only to a storage of the requested type: DISK or ARCHIVE. */
  boolean hasSpace(StorageTypeProto type, long blockSize) {
    return (type == StorageTypeProto.DISK ? maxDiskBytes : maxArchiveBytes)
        >= Math.max(blockSize, 1);
  }

  /** Returns whether the node has a storage that the HOT policy uses, full or not. */
  boolean hasUsableStorage() {
    return Math.max(maxDiskBytes, maxArchiveBytes) != NO_STORAGE;
  }

  /** Returns whether a storage of {@code previous} has failed or has been removed. */
  boolean hasLostStorage(NodeUsage previous) {
    Set<String> storageIds = new HashSet<>();
    storages.forEach(storage -> storageIds.add(storage.getStorage().getStorageUuid()));
    return previous.storages.stream()
        .anyMatch(storage -> !storageIds.contains(storage.getStorage().getStorageUuid()));
  }

  StorageTypeProto chooseStorageType(long blockSize) {
    return hasSpace(StorageTypeProto.DISK, blockSize)
        ? StorageTypeProto.DISK
        : StorageTypeProto.ARCHIVE;
  }
}
