package io.qjfs.store.edit;

import io.qjfs.store.encoding.Name;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.FeatureLevelRecord;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.version.LatestVersion;
import java.util.Arrays;

/** Changes the generic records of the latest version. Not thread-safe. */
final class RecordEditor implements RecordWriter {
  private final LatestVersion latest;

  /** Its own, because a record may change during the removal of a directory's entries. */
  private final EntryEditor entries;

  private final Inode entry = new Inode();

  RecordEditor(LatestVersion latest) {
    this.latest = latest;
    entries = new EntryEditor(latest.tables, latest.counters, latest.accounts, latest.allocator);
  }

  @Override
  public void putRecord(RecordType recordType, byte[] key, byte[] value) {
    recordType.encodeName(key, entry.name);
    putRecord(entry.name, value);
  }

  @Override
  public void removeRecord(RecordType recordType, byte[] key) {
    recordType.encodeName(key, entry.name);
    removeRecord(entry.name);
  }

  void putRecord(Name name, byte[] value) {
    boolean exists = findRecord(name);
    if (exists && Arrays.equals(entry.extension, value)) {
      return;
    }
    latest.invalidateAbsentRecord();
    entry.type = EntryType.RECORD;
    entry.extension = value;
    FeatureLevelRecord.checkSupported(entry);
    if (exists) {
      entries.replaceEntry(entry);
    } else {
      entries.insertEntry(entry);
    }
  }

  void removeRecord(Name name) {
    if (findRecord(name)) {
      entries.removeEntry();
    }
  }

  private boolean findRecord(Name name) {
    entry.parent = DirectoryRow.RECORDS_DIRECTORY;
    entry.name.copyFrom(name);
    return entries.findEntry(entry);
  }
}
