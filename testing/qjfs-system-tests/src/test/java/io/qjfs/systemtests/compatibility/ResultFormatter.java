package io.qjfs.systemtests.compatibility;

import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.QuotaUsage;
import org.apache.hadoop.fs.permission.AclStatus;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.ECTopologyVerifierResult;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.SnapshotStatus;
import org.apache.hadoop.hdfs.protocol.SnapshottableDirectoryStatus;
import org.apache.hadoop.ipc.RemoteException;

/** Formats results without what must differ between clusters: IDs, addresses and clock readings. */
final class ResultFormatter {
  /** Times below this value come from {@code setTimes} and are compared exactly. */
  static final int MAX_EXPLICIT_TIME = 1_000_000;

  private ResultFormatter() {}

  static String formatResult(Object result) {
    return switch (result) {
      case null -> "null";
      case RemoteException e -> e.getClassName();
      case Exception e -> e.getClass().getName();
      case ECTopologyVerifierResult topology -> formatValues(topology.isSupported());
      case byte[] bytes -> bytes.length + " bytes with hash " + Arrays.hashCode(bytes);
      case List<?> list -> list.stream().map(ResultFormatter::formatResult).toList().toString();
      case Object[] array -> formatValues(array);
      case HdfsFileStatus status ->
          formatValues(
              status.getLocalName(),
              status.isDirectory(),
              status.getLen(),
              status.getOwner(),
              status.getGroup(),
              status.getPermission(),
              ((org.apache.hadoop.fs.FileStatus) status).hasAcl(),
              status.getReplication(),
              status.getBlockSize(),
              status.getChildrenNum(),
              status.getStoragePolicy(),
              status.isErasureCoded(),
              status.getErasureCodingPolicy(),
              Math.min(status.getModificationTime(), MAX_EXPLICIT_TIME),
              Math.min(status.getAccessTime(), MAX_EXPLICIT_TIME),
              status instanceof HdfsLocatedFileStatus located ? located.getLocatedBlocks() : null);
      case DirectoryListing listing ->
          formatValues(List.of(listing.getPartialListing()), listing.getRemainingEntries());
      case LocatedBlocks blocks ->
          formatValues(
              blocks.getFileLength(),
              blocks.isUnderConstruction(),
              blocks.getLocatedBlocks(),
              blocks.getLastLocatedBlock(),
              blocks.isLastBlockComplete());
      case LocatedBlock block ->
          formatValues(
              block.getStartOffset(),
              block.getBlockSize(),
              block.isStriped(),
              // With several DataNodes, the exact count depends on the timing of their reports.
              block.getLocations().length > 0,
              block.isStriped() ? 0 : countRepeatedLocations(block),
              block.isCorrupt());
      case ContentSummary summary ->
          formatValues(
              summary.toString(true).replaceAll(" +", " "),
              summary.getSnapshotLength(),
              summary.getSnapshotFileCount(),
              summary.getSnapshotDirectoryCount(),
              summary.getSnapshotSpaceConsumed(),
              summary.getSpaceConsumed(),
              summary.getErasureCodingPolicy());
      case QuotaUsage usage ->
          formatValues(
              usage.getFileAndDirectoryCount(),
              usage.getQuota(),
              usage.getSpaceConsumed(),
              usage.getSpaceQuota());
      case SnapshottableDirectoryStatus status ->
          formatValues(
              status.getFullPath(),
              status.getSnapshotNumber(),
              status.getSnapshotQuota(),
              status.getDirStatus());
      case SnapshotStatus status ->
          formatValues(status.getFullPath(), status.isDeleted(), status.getDirStatus());
      case AclStatus acl -> formatValues(acl.toString(), acl.getPermission());
      default -> result.toString();
    };
  }

  private static long countRepeatedLocations(LocatedBlock block) {
    return block.getLocations().length - Arrays.stream(block.getLocations()).distinct().count();
  }

  private static String formatValues(Object... values) {
    return formatResult(Arrays.asList(values));
  }
}
