package io.qjfs.blocks;

import org.jspecify.annotations.Nullable;

/** Reusable copy of one row of a {@link RowTable}. Not thread-safe. */
final class Row {
  long blockId;
  long address;

  /** See {@link RowFormat}. Zero while a new row is locked and not yet written. */
  long word;

  /** The low bits of the length code. */
  long extension;

  /** The block's stamp, unless its overflow record has one. */
  long generationStamp;

  /** Null unless this object holds the row's lock. */
  @Nullable RowTable lockedTable;

  long lockAddress;

  // A copy of the row's overflow record, or the next version of that record.
  byte[] recordBytes = new byte[0];
  int recordSize;

  byte[] ensureRecordCapacity(int sizeBytes) {
    if (recordBytes.length < sizeBytes) {
      recordBytes = new byte[2 * sizeBytes];
    }
    return recordBytes;
  }

  /**
   * Returns whether the block is complete and codes describe all of its replicas. The following
   * getters require that, or a row without a record.
   */
  boolean isPlain() {
    return !RecordFormat.isDetailed(word);
  }

  long getBlockStamp() {
    return RecordFormat.hasRecord(word) ? RecordFormat.getGenerationStamp(this) : generationStamp;
  }

  long getLength() {
    return RecordFormat.hasRecord(word)
        ? RecordFormat.getLength(this)
        : RowFormat.getLength(word, extension);
  }

  int getReplication() {
    return RecordFormat.hasRecord(word)
        ? RecordFormat.getReplication(word)
        : RowFormat.getReplication(word);
  }

  /** Returns the replica code at a position, or 0 beyond the last replica. */
  int getCode(int position) {
    if (RecordFormat.hasRecord(word)) {
      return RecordFormat.getCode(this, position);
    }
    return position < BlockRecord.INLINE_REPLICA_COUNT ? RowFormat.getCode(word, position) : 0;
  }

  void acquireLock(RowTable table, long wordAddress) {
    SpinLocks.lockWord(wordAddress);
    lockedTable = table;
    lockAddress = wordAddress;
  }

  /** Does nothing unless the lock is held. */
  void releaseLock() {
    if (lockedTable != null) {
      lockedTable = null;
      SpinLocks.unlockWord(lockAddress);
    }
  }
}
