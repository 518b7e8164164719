package io.qjfs.namespace.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportListingEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** Joins the pages of a diff to one report, as Hadoop's client does. Not thread-safe. */
final class DiffReport {

  private final SnapshotDiffReportListingProto.Builder entries =
      SnapshotDiffReportListingProto.newBuilder();
  private ByteString cursor = ByteString.EMPTY;
  private long sizeBytes;

  /** Returns whether it was the last page. */
  boolean addPage(SnapshotDiffReportListingProto page) {
    entries.mergeFrom(page);
    sizeBytes += page.getSerializedSize();
    cursor = page.getCursor().getStartPath();
    return cursor.isEmpty();
  }

  ByteString getCursor() {
    return cursor;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Adds each modified inode, by depth, and after a directory its created and deleted entries. */
  void writeEntries(SnapshotDiffReportProto.Builder report) {
    boolean isForward = entries.getIsFromEarlier();
    Set<Long> renamedIds =
        entries.getDeletedEntriesList().stream()
            .filter(SnapshotDiffReportListingEntryProto::getIsReference)
            .map(SnapshotDiffReportListingEntryProto::getFileId)
            .collect(Collectors.toSet());
    Map<Long, List<SnapshotDiffReportEntryProto>> children = new HashMap<>();
    for (var created : entries.getCreatedEntriesList()) {
      if (!renamedIds.contains(created.getFileId())) {
        children
            .computeIfAbsent(created.getDirId(), _ -> new ArrayList<>())
            .add(createEntry(isForward ? "+" : "-", created.getFullpath()).build());
      }
    }
    for (var deleted : entries.getDeletedEntriesList()) {
      var entry =
          deleted.getIsReference()
              ? createEntry("R", isForward ? deleted.getFullpath() : deleted.getTargetPath())
                  .setTargetPath(isForward ? deleted.getTargetPath() : deleted.getFullpath())
              : createEntry(isForward ? "-" : "+", deleted.getFullpath());
      children.computeIfAbsent(deleted.getDirId(), _ -> new ArrayList<>()).add(entry.build());
    }
    entries.getModifiedEntriesList().stream()
        .map(modified -> Map.entry(toSortKey(modified.getFullpath()), modified))
        .sorted(Map.Entry.comparingByKey(Arrays::compare))
        .map(Map.Entry::getValue)
        .forEach(
            modified ->
                report
                    .addDiffReportEntries(createEntry("M", modified.getFullpath()))
                    .addAllDiffReportEntries(
                        children.getOrDefault(modified.getFileId(), List.of())));
  }

  private static SnapshotDiffReportEntryProto.Builder createEntry(String label, ByteString path) {
    return SnapshotDiffReportEntryProto.newBuilder().setModificationLabel(label).setFullpath(path);
  }

  /** Returns the depth, and then the signed bytes with the lowest value for each separator. */
  private static int[] toSortKey(ByteString path) {
    int[] key = new int[1 + path.size()];
    for (int index = 0; index < path.size(); index++) {
      boolean isSeparator = path.byteAt(index) == '/';
      key[0] += isSeparator ? 1 : 0;
      key[1 + index] = isSeparator ? Integer.MIN_VALUE : path.byteAt(index);
    }
    return key;
  }
}
