package io.qjfs.store.chunk;

import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;

/** A generic record for {@link NamespaceChunkWriter}. */
public record StoredRecord(RecordType recordType, byte[] key, byte[] value) {
  /** Returns the name of the record's entry. */
  byte[] toName() {
    return ByteBuffer.allocate(1 + key.length).put(recordType.getCode()).put(key).array();
  }
}
