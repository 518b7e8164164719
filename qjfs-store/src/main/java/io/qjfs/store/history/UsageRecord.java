package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SnapshotUsage} of one directory. It outlives the directory until that usage is zero.
 *
 * @param parent the directory whose usage includes this one, if any
 * @param includesUnfreed whether the directory is detached, and the inodes that are not yet freed
 *     count as removed
 */
public record UsageRecord(DirectoryId parent, SnapshotUsage usage, boolean includesUnfreed) {
  public static @Nullable UsageRecord findRecord(NamespaceView view, long directoryInodeId) {
    byte[] value =
        view.getRecord(RecordType.SNAPSHOT_USAGE, HistoryKeys.encodeKey(directoryInodeId));
    if (value == null) {
      return null;
    }
    ByteReader input = HistoryKeys.openValue(value);
    return new UsageRecord(
        DirectoryId.readFrom(input),
        new SnapshotUsage(
            Summary.readFrom(input), input.readVarint(), input.readVarint(), input.readVarint()),
        input.readByte() != 0);
  }

  /** Stores this record, or removes it if it says nothing. */
  public void writeTo(RecordWriter records, long directoryInodeId) {
    byte[] key = HistoryKeys.encodeKey(directoryInodeId);
    if (!includesUnfreed && usage.equals(SnapshotUsage.ZERO)) {
      records.removeRecord(RecordType.SNAPSHOT_USAGE, key);
      return;
    }
    var output = new ByteWriter();
    parent.writeTo(output);
    usage.removed().writeTo(output);
    output.writeVarint(usage.truncatedSpace());
    output.writeVarint(usage.snapshottableCount());
    output.writeVarint(usage.snapshotCount());
    output.writeByte(includesUnfreed ? 1 : 0);
    records.putRecord(RecordType.SNAPSHOT_USAGE, key, output.toArray());
  }
}
