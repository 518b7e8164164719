package io.qjfs.store.chunk;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.inode.FeatureLevelRecord;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;

/** A generic record for {@link NamespaceChunkWriter}. */
public record StoredRecord(RecordType recordType, byte[] key, byte[] value) {
  public static StoredRecord forFeatureLevel(FeatureLevel level) {
    return new StoredRecord(
        RecordType.SETTING, FeatureLevelRecord.getKey(), FeatureLevelRecord.encodeValue(level));
  }

  /** Returns the name of the record's entry. */
  byte[] toName() {
    return ByteBuffer.allocate(1 + key.length).put(recordType.getCode()).put(key).array();
  }
}
