package io.qjfs.store.chunk;

import java.nio.ByteBuffer;

/** A generic record for {@link NamespaceChunkWriter}. */
public record StoredRecord(int recordType, byte[] key, byte[] value) {
  /** Returns the name of the record's entry. */
  byte[] toName() {
    return ByteBuffer.allocate(1 + key.length).put((byte) recordType).put(key).array();
  }
}
