package io.qjfs.blocks.format;

import io.qjfs.blocks.memory.SpinLocks;
import io.qjfs.common.StripeLayout;

/** Reusable copy of one row of the index. Not thread-safe. */
public final class Row {
  public long blockId;
  public long address;

  /** See {@link RowFormat}. Zero while a new row is locked and not yet written. */
  public long word;

  /** The low bits of the length code. */
  public long extension;

  /** The block's stamp, unless its overflow record has one. */
  public long generationStamp;

  /** Whether this object holds the row's lock. */
  public boolean isLocked;

  /** Whether the locked row is in a sparse table. */
  public boolean isSparse;

  private long lockAddress;

  // A copy of the row's overflow record, or the next version of that record.
  public byte[] recordBytes = new byte[0];
  public int recordSize;

  public byte[] ensureRecordCapacity(int sizeBytes) {
    if (recordBytes.length < sizeBytes) {
      recordBytes = new byte[2 * sizeBytes];
    }
    return recordBytes;
  }

  /**
   * Returns whether the block is complete and codes describe all of its replicas. The following
   * getters require that, a compact group, or a row without a record.
   */
  public boolean isPlain() {
    return !RecordFormat.isDetailed(word);
  }

  /** Like {@link #isPlain} for a group, which has one position for each needed index. */
  public boolean isCompactGroup() {
    return RecordFormat.isCompactGroup(word);
  }

  /** Requires a compact group. */
  public StripeLayout getLayout() {
    return RecordFormat.getLayout(this);
  }

  /** Requires a compact group. Returns one bit for the index of each position. */
  public int getIndexMask() {
    return GroupIndexes.getMask(getLayout(), getLength());
  }

  /** Returns the number of positions. Only a group has unused ones among them. */
  public int countPositions() {
    if (isCompactGroup()) {
      return getReplication();
    }
    int count = 0;
    while (getCode(count) != 0) {
      count++;
    }
    return count;
  }

  /** Like {@link BlockRecord#getMinUnitCount}. */
  public int getMinUnitCount() {
    return isCompactGroup() ? getLayout().countDataBlocks(getLength()) : 1;
  }

  public long getBlockStamp() {
    return RecordFormat.hasRecord(word) ? RecordFormat.getGenerationStamp(this) : generationStamp;
  }

  public long getLength() {
    return RecordFormat.hasRecord(word)
        ? RecordFormat.getLength(this)
        : RowFormat.getLength(word, extension);
  }

  public int getReplication() {
    if (isCompactGroup()) {
      return Integer.bitCount(getIndexMask());
    }
    return RecordFormat.hasRecord(word)
        ? RecordFormat.getReplication(word)
        : RowFormat.getReplication(word);
  }

  /** Returns the replica code at a position, or 0 beyond the last replica. */
  public int getCode(int position) {
    if (RecordFormat.hasRecord(word)) {
      return RecordFormat.getCode(this, position);
    }
    return position < BlockRecord.INLINE_REPLICA_COUNT ? RowFormat.getCode(word, position) : 0;
  }

  public void acquireLock(long wordAddress, boolean isSparse) {
    SpinLocks.lockWord(wordAddress);
    isLocked = true;
    this.isSparse = isSparse;
    lockAddress = wordAddress;
  }

  /** Does nothing unless the lock is held. */
  public void releaseLock() {
    if (isLocked) {
      isLocked = false;
      SpinLocks.unlockWord(lockAddress);
    }
  }
}
