package io.qjfs.blocks.node;

import io.qjfs.common.memory.HeapShare;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;

/**
 * Capacity and load from a node's last heartbeat.
 *
 * @param encodedStorages a heartbeat with only the storages that have not failed
 * @param storageIdHash a hash of the IDs and the number of those storages
 * @param maxDiskBytes free space of the emptiest DISK storage, or {@link #NO_STORAGE}
 * @param maxArchiveBytes the same for ARCHIVE
 * @param diskBytes free space of each DISK storage
 */
public record NodeUsage(
    ByteString encodedStorages,
    long storageIdHash,
    long capacityBytes,
    long usedBytes,
    long remainingBytes,
    long blockPoolUsedBytes,
    long nonDfsUsedBytes,
    long maxDiskBytes,
    long maxArchiveBytes,
    long[] diskBytes,
    int streamCount,
    int failedVolumeCount) {
  /** By default, a DataNode uses a volume only if more than this stays free. */
  public static final long RESERVE_BYTES = 1L << 30;

  private static final long NO_STORAGE = -1;
  private static final int MIN_STORAGE_REPORT_BYTES = 128;
  private static final int MAX_STORAGE_REPORTS_BYTES = 32 << 10;

  /** Whatever the heap, a node may have 48 storages. */
  private static final int GUARANTEED_REPORTS_BYTES = 48 * MIN_STORAGE_REPORT_BYTES;

  static final NodeUsage UNKNOWN =
      new NodeUsage(ByteString.EMPTY, 0, 0, 0, 0, 0, 0, 0, 0, new long[0], 0, 0);

  public static NodeUsage fromHeartbeat(HeartbeatRequestProto heartbeat, int nodeCount)
      throws RemoteError {
    int limitBytes =
        Math.clamp(
            HeapShare.STORAGE_REPORTS.getLimitBytes() / nodeCount,
            GUARANTEED_REPORTS_BYTES,
            MAX_STORAGE_REPORTS_BYTES);
    long reportBytes =
        heartbeat.getReportsList().stream()
            .mapToLong(storage -> Math.max(MIN_STORAGE_REPORT_BYTES, storage.getSerializedSize()))
            .sum();
    if (reportBytes > limitBytes) {
      throw new RemoteError(
          ErrorType.IO,
          "Storage reports are too large: sizeBytes=%d, limit=%d"
              .formatted(reportBytes, limitBytes));
    }
    long storageIdHash = 0;
    long capacityBytes = 0;
    long usedBytes = 0;
    long remainingBytes = 0;
    long blockPoolUsedBytes = 0;
    long nonDfsUsedBytes = 0;
    List<StorageReportProto> storages = new ArrayList<>(heartbeat.getReportsCount());
    for (StorageReportProto storage : heartbeat.getReportsList()) {
      if (!storage.getFailed()) {
        storages.add(storage);
        storageIdHash += (1L << Integer.SIZE) + storage.getStorage().getStorageUuid().hashCode();
        capacityBytes += storage.getCapacity();
        usedBytes += storage.getDfsUsed();
        remainingBytes += storage.getRemaining();
        blockPoolUsedBytes += storage.getBlockPoolUsed();
        nonDfsUsedBytes += storage.getNonDfsUsed();
      }
    }
    return new NodeUsage(
        HeartbeatRequestProto.newBuilder().addAllReports(storages).buildPartial().toByteString(),
        storageIdHash,
        capacityBytes,
        usedBytes,
        remainingBytes,
        blockPoolUsedBytes,
        nonDfsUsedBytes,
        listRemainingBytes(storages, StorageTypeProto.DISK).max().orElse(NO_STORAGE),
        listRemainingBytes(storages, StorageTypeProto.ARCHIVE).max().orElse(NO_STORAGE),
        listRemainingBytes(storages, StorageTypeProto.DISK).toArray(),
        heartbeat.getXceiverCount(),
        Math.max(0, heartbeat.getFailedVolumes()));
  }

  private List<StorageReportProto> decodeStorages() {
    try {
      return HeartbeatRequestProto.parser().parsePartialFrom(encodedStorages).getReportsList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Invalid encodedStorages", e);
    }
  }

  private static LongStream listRemainingBytes(
      List<StorageReportProto> storages, StorageTypeProto type) {
    return storages.stream()
        .filter(
            storage ->
                storage.getStorage().getStorageType() == type
                    && storage.getStorage().getState() == DatanodeStorageProto.StorageState.NORMAL)
        .mapToLong(StorageReportProto::getRemaining);
  }

  /** A node writes a replica only to a storage of the requested type: DISK or ARCHIVE. */
  public boolean hasSpace(StorageTypeProto type, long blockSize) {
    return getMaxBytes(type) >= Math.max(blockSize, 1);
  }

  public boolean hasSpaceAboveReserve(StorageTypeProto type, long blockSize) {
    return hasSpace(type, blockSize) && getMaxBytes(type) - blockSize > RESERVE_BYTES;
  }

  private long getMaxBytes(StorageTypeProto type) {
    return type == StorageTypeProto.DISK ? maxDiskBytes : maxArchiveBytes;
  }

  /** Returns whether a block fits after {@code scheduledBytes} of such blocks have been stored. */
  public boolean hasSpaceAfter(
      StorageTypeProto type, long blockSize, long scheduledBytes, long reserveBytes) {
    long sizeBytes = Math.max(blockSize, 1);
    if (getMaxBytes(type) - reserveBytes - sizeBytes >= scheduledBytes) {
      return true;
    }
    long blockCount = 0;
    if (type == StorageTypeProto.DISK) {
      for (long freeBytes : diskBytes) {
        blockCount += Math.max(0, freeBytes - reserveBytes) / sizeBytes;
      }
    }
    return blockCount > Math.ceilDiv(scheduledBytes, sizeBytes);
  }

  /** Returns whether the node has a storage that the HOT policy uses, full or not. */
  public boolean hasUsableStorage() {
    return Math.max(maxDiskBytes, maxArchiveBytes) != NO_STORAGE;
  }

  /** Returns the type that is assumed for the node's replicas. */
  public StorageTypeProto getMainStorageType() {
    return maxDiskBytes == NO_STORAGE ? StorageTypeProto.ARCHIVE : StorageTypeProto.DISK;
  }

  /** Returns whether a storage of {@code previous} has failed or has been removed. */
  public boolean hasLostStorage(NodeUsage previous) {
    if (storageIdHash == previous.storageIdHash) {
      return false;
    }
    Set<String> storageIds = new HashSet<>();
    decodeStorages().forEach(storage -> storageIds.add(storage.getStorage().getStorageUuid()));
    return previous.decodeStorages().stream()
        .anyMatch(storage -> !storageIds.contains(storage.getStorage().getStorageUuid()));
  }

  public StorageTypeProto chooseStorageType(long blockSize) {
    boolean usesDisk =
        hasSpaceAboveReserve(StorageTypeProto.ARCHIVE, blockSize)
            ? hasSpaceAboveReserve(StorageTypeProto.DISK, blockSize)
            : hasSpace(StorageTypeProto.DISK, blockSize);
    return usesDisk ? StorageTypeProto.DISK : StorageTypeProto.ARCHIVE;
  }
}
