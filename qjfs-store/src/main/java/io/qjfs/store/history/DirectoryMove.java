package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last move or removal of a directory that is in other snapshots than its new parent.
 *
 * @param lastInodeId the counter at that time, so later snapshots have a higher label
 * @param name the new name
 * @param snapshots those that contained the directory at that time
 */
public record DirectoryMove(long lastInodeId, byte[] name, List<SnapshotRange> snapshots) {
  public static @Nullable DirectoryMove findMove(NamespaceView view, int directory) {
    byte[] value = view.getRecord(RecordType.DIRECTORY_MOVE, HistoryKeys.encodeKey(directory));
    if (value == null) {
      return null;
    }
    ByteReader input = HistoryKeys.openValue(value);
    return new DirectoryMove(
        input.readVarint(), input.readByteString(), SnapshotRange.readList(input));
  }

  public byte[] toBytes() {
    var output = new ByteWriter();
    output.writeVarint(lastInodeId);
    output.writeByteString(name);
    SnapshotRange.writeList(snapshots, output);
    return output.toArray();
  }
}
