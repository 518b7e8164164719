package io.qjfs.blocks.table;

import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.memory.RecordAllocator;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.RegionSource;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Stores the records of {@link RecordFormat}. Thread-safe; writers hold the row's lock.
 *
 * <p>Only single replica codes change in place. Any other change writes a new record and frees the
 * old one at once, so a reader without the lock must check that the version has not changed.
 */
public final class OverflowRecords implements AutoCloseable {
  private static final int VERSION_COUNT = 1024;

  /** Consecutive IDs use one shard, so that a small index has few partly used pages. */
  private static final int SHARD_ID_SHIFT = 16;

  private final RecordAllocator allocator;
  private final AtomicLongArray versions = new AtomicLongArray(VERSION_COUNT);
  private final AtomicLong excessBytes = new AtomicLong();

  public OverflowRecords(RegionSource regions) {
    allocator = new RecordAllocator(regions);
  }

  /** See {@link RecordAllocator#beginRebuild}. */
  public void beginRebuild(long estimatedBytes) {
    allocator.beginRebuild(estimatedBytes);
  }

  public void finishRebuild() {
    allocator.finishRebuild();
  }

  /** Keeps the retained record of a row. */
  public void markRecord(long blockId, long word) {
    allocator.markRecord(getShard(blockId), RecordFormat.getHandle(word));
    if ((word & RecordFormat.EXCESS_FLAG) != 0) {
      excessBytes.addAndGet(getSizeBytes(word));
    }
  }

  public long getUsedBytes() {
    return allocator.getUsedBytes();
  }

  /** Returns the size of the records with {@link RecordFormat#EXCESS_FLAG}. */
  public long getExcessBytes() {
    return excessBytes.get();
  }

  /** Returns a value that changes before any record of the block is freed. */
  public long getVersion(long blockId) {
    VarHandle.acquireFence();
    return versions.get((int) blockId & (VERSION_COUNT - 1));
  }

  /** Returns 0 if the row has no record. */
  public int getSizeBytes(long word) {
    return RecordFormat.hasRecord(word) ? allocator.getSizeBytes(RecordFormat.getHandle(word)) : 0;
  }

  public long getAddress(long word) {
    return allocator.getAddress(RecordFormat.getHandle(word));
  }

  /** Copies the row's record, if it has one, into its buffer. */
  public void copyRecord(Row row) {
    if (RecordFormat.hasRecord(row.word)) {
      row.recordSize = getSizeBytes(row.word);
      byte[] bytes = row.ensureRecordCapacity(row.recordSize);
      long address = getAddress(row.word);
      // Each code is read atomically.
      for (int offset = 0; offset < row.recordSize; offset += Character.BYTES) {
        RecordFormat.setChar(bytes, offset, NativeMemory.getUnsignedShort(address + offset));
      }
    }
  }

  public void setCode(long word, int position, int code) {
    int offset = RecordFormat.getCodesOffset(word) + position * Character.BYTES;
    NativeMemory.putShort(getAddress(word) + offset, code);
  }

  /** Stores the record in the row's buffer, and returns {@code word} with its handle. */
  public long addRecord(Row row, long word) {
    long handle = allocator.allocateRecord(getShard(row.blockId), row.recordSize);
    NativeMemory.putBytes(allocator.getAddress(handle), row.recordBytes, 0, row.recordSize);
    if ((word & RecordFormat.EXCESS_FLAG) != 0) {
      excessBytes.addAndGet(row.recordSize);
    }
    return word | handle;
  }

  /** Frees the record of a copied row, if it has one, after the table has ceased to refer to it. */
  public void freeRecord(Row row) {
    if (!RecordFormat.hasRecord(row.word)) {
      return;
    }
    if ((row.word & RecordFormat.EXCESS_FLAG) != 0) {
      excessBytes.addAndGet(-getSizeBytes(row.word));
    }
    versions.incrementAndGet((int) row.blockId & (VERSION_COUNT - 1));
    allocator.freeRecord(getShard(row.blockId), RecordFormat.getHandle(row.word));
  }

  private static int getShard(long blockId) {
    return (int) (blockId >>> SHARD_ID_SHIFT) & (RecordAllocator.SHARD_COUNT - 1);
  }

  @Override
  public void close() {
    allocator.close();
  }
}
