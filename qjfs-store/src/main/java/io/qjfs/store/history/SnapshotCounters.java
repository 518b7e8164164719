package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;

/**
 * The record that exists from the first snapshottable directory on.
 *
 * @param lastLabel the highest {@link Snapshot#label} ever used, or 0
 * @param snapshotCount the number of snapshots ever created
 * @param lastTableId the highest ID of a {@link NameTable} ever used
 */
public record SnapshotCounters(long lastLabel, long snapshotCount, long lastTableId) {
  public static SnapshotCounters readFrom(NamespaceView view) {
    byte[] value = view.getRecord(RecordType.SNAPSHOT_COUNTERS, Bytes.EMPTY);
    if (value == null) {
      return new SnapshotCounters(0, 0, 0);
    }
    ByteReader input = HistoryKeys.openValue(value);
    return new SnapshotCounters(input.readVarint(), input.readVarint(), input.readVarint());
  }

  public void writeTo(RecordWriter records) {
    records.putRecord(
        RecordType.SNAPSHOT_COUNTERS,
        Bytes.EMPTY,
        HistoryKeys.encodeValue(lastLabel, snapshotCount, lastTableId));
  }
}
