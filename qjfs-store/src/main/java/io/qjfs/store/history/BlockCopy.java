package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import org.jspecify.annotations.Nullable;

/** The block of a snapshot from which the storage nodes copy a block under truncation. */
public record BlockCopy(long sourceBlockId, long sourceStamp) {
  public static @Nullable BlockCopy findCopy(NamespaceView view, long newBlockId) {
    byte[] value =
        view.hasUsedSnapshots()
            ? view.getRecord(RecordType.BLOCK_COPY, HistoryKeys.encodeKey(newBlockId))
            : null;
    if (value == null) {
      return null;
    }
    ByteReader input = HistoryKeys.openValue(value);
    return new BlockCopy(input.readVarint(), input.readVarint());
  }

  public byte[] toBytes() {
    return HistoryKeys.encodeValue(sourceBlockId, sourceStamp);
  }
}
