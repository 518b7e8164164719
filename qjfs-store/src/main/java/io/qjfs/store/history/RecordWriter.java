package io.qjfs.store.history;

import io.qjfs.store.inode.RecordType;

/** Changes the generic records of the latest version. */
public interface RecordWriter {
  void putRecord(RecordType recordType, byte[] key, byte[] value);

  /** Removes a record if it exists. */
  void removeRecord(RecordType recordType, byte[] key);
}
