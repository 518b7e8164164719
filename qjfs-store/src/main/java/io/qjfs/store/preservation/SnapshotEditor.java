package io.qjfs.store.preservation;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.NameTable;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.history.Snapshot;
import io.qjfs.store.history.SnapshotCounters;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.LatestVersion;

/** Applies the primitives that allow, create, rename and delete snapshots. Sequencer only. */
public final class SnapshotEditor {
  private final LatestVersion latest;
  private final RecordWriter records;
  private final UsageEditor usage;

  SnapshotEditor(LatestVersion latest, RecordWriter records, UsageEditor usage) {
    this.latest = latest;
    this.records = records;
    this.usage = usage;
  }

  public void setSnapshottable(int directory, boolean isSnapshottable) {
    NameTable snapshots = HistoryReader.findSnapshots(latest, directory);
    if (isSnapshottable == (snapshots != null)) {
      return;
    }
    byte[] key = HistoryKeys.encodeKey(directory);
    if (snapshots == null) {
      records.putRecord(
          RecordType.SNAPSHOTTABLE_DIRECTORY,
          key,
          NameTable.allocateTable(latest, records).toBytes());
      latest.counters.hasUsedSnapshots = true;
    } else if (snapshots.scanAfter(latest, Bytes.EMPTY, (_, _) -> false)) {
      records.removeRecord(RecordType.SNAPSHOTTABLE_DIRECTORY, key);
    } else {
      throw new StoreFormatException("Directory has snapshots: directory=" + directory);
    }
    addCounts(directory, isSnapshottable ? 1 : -1, 0);
  }

  public void createSnapshot(int directory, byte[] name, long time, boolean keepsAccessTimes) {
    SnapshotCounters counters = SnapshotCounters.readFrom(latest);
    long label = ++latest.counters.lastInodeId;
    new SnapshotCounters(label, counters.snapshotCount() + 1, counters.lastTableId())
        .writeTo(records);
    addName(directory, name, new Snapshot(label, counters.snapshotCount(), time, keepsAccessTimes));
    records.putRecord(
        RecordType.SNAPSHOT_LABEL,
        HistoryKeys.encodeKey(label),
        HistoryKeys.encodeKey(directory, keepsAccessTimes ? 1 : 0));
    latest.snapshots.addSnapshot(directory, label, keepsAccessTimes);
    latest.counters.hasSnapshotHistory = true;
    addCounts(directory, 0, 1);
  }

  public void renameSnapshot(int directory, byte[] oldName, byte[] newName, long time) {
    Snapshot snapshot = removeName(directory, oldName);
    addName(
        directory,
        newName,
        new Snapshot(snapshot.label(), snapshot.number(), time, snapshot.keepsAccessTimes()));
  }

  /** Makes a snapshot invisible. {@link SnapshotCleaner} frees it later. */
  public void deleteSnapshot(int directory, byte[] name) {
    long label = removeName(directory, name).label();
    records.removeRecord(RecordType.SNAPSHOT_LABEL, HistoryKeys.encodeKey(label));
    records.putRecord(RecordType.DELETED_SNAPSHOT, HistoryKeys.encodeKey(label), Bytes.EMPTY);
    latest.snapshots.removeSnapshot(directory, label);
    addCounts(directory, 0, -1);
  }

  private void addName(int directory, byte[] name, Snapshot snapshot) {
    NameTable snapshots = requireSnapshots(directory);
    if (name.length == 0 || snapshots.findValue(latest, name) != null) {
      throw new StoreFormatException("Snapshot name is empty or in use: directory=" + directory);
    }
    snapshots.putValue(latest, records, name, snapshot.toBytes());
  }

  private Snapshot removeName(int directory, byte[] name) {
    NameTable snapshots = requireSnapshots(directory);
    byte[] value = snapshots.findValue(latest, name);
    if (value == null) {
      throw new StoreFormatException("Snapshot does not exist: directory=" + directory);
    }
    snapshots.removeValue(latest, records, name);
    return Snapshot.fromBytes(value);
  }

  private NameTable requireSnapshots(int directory) {
    NameTable snapshots = HistoryReader.findSnapshots(latest, directory);
    if (snapshots == null) {
      throw new StoreFormatException("Directory is not snapshottable: directory=" + directory);
    }
    return snapshots;
  }

  private void addCounts(int directory, int snapshottableCount, int snapshotCount) {
    usage.addDelta(
        usage.getDirectoryId(directory),
        new SnapshotUsage(Summary.ZERO, 0, snapshottableCount, snapshotCount));
  }
}
