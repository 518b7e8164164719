package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.memory.RecordAllocator;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The blocks that edits have changed or removed since a version was pinned, as they were before
 * each edit. Off the heap: {@link CopyFormat} entries, each followed by its size. Thread-safe.
 */
public final class BlockUndoLog implements IndexPin.UndoSink, AutoCloseable {
  /** About 30 million blocks. */
  public static final long MAX_SIZE_BYTES = 1L << 30;

  private final NativeRegion region;
  private ByteBuffer entry = CopyFormat.allocateBuffer(0);
  private volatile long sizeBytes;
  private boolean isSealed;
  private boolean hasOverflowed;

  BlockUndoLog(long maxSizeBytes) {
    region = NativeRegion.reserveSparse(maxSizeBytes);
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public synchronized void addBlock(BlockRecord block) {
    if (isSealed || hasOverflowed) {
      return;
    }
    entry = CopyFormat.writeEntry(block, entry.clear());
    appendEntry();
  }

  /** Appends the remaining bytes of a heap buffer, which are one entry. */
  synchronized void addEntry(ByteBuffer bytes) {
    entry = CopyFormat.ensureRemaining(entry.clear(), bytes.remaining()).put(bytes);
    appendEntry();
  }

  private void appendEntry() {
    entry = CopyFormat.ensureRemaining(entry, Integer.BYTES);
    entry.putInt(entry.position()).flip();
    hasOverflowed = sizeBytes + entry.remaining() > region.getSizeBytes();
    if (!hasOverflowed) {
      putBytes(sizeBytes, entry);
    }
  }

  /** Stores the remaining bytes of a heap buffer. */
  synchronized void putBytes(long offset, ByteBuffer bytes) {
    Objects.checkFromIndexSize(offset, bytes.remaining(), region.getSizeBytes());
    NativeMemory.putBytes(
        region.getAddress() + offset,
        bytes.array(),
        bytes.arrayOffset() + bytes.position(),
        bytes.remaining());
    sizeBytes = Math.max(sizeBytes, offset + bytes.remaining());
  }

  /** Ignores further blocks. Returns false if some have been dropped already. */
  synchronized boolean sealLog() {
    isSealed = true;
    return !hasOverflowed;
  }

  /** Requires a sealed log. */
  void writeChunks(ChunkSink sink) throws IOException {
    ByteBuffer chunk =
        CopyFormat.allocateBuffer(Long.BYTES + (int) Math.min(sizeBytes, CopyFormat.CHUNK_BYTES));
    for (long offset = 0; offset < sizeBytes; offset += CopyFormat.CHUNK_BYTES) {
      int length = (int) Math.min(sizeBytes - offset, CopyFormat.CHUNK_BYTES);
      NativeMemory.getBytes(
          region.getAddress() + offset, chunk.array(), chunk.arrayOffset() + Long.BYTES, length);
      sink.acceptChunk(
          CopyFormat.UNDO_CHUNK, chunk.clear().putLong(0, offset).limit(Long.BYTES + length));
    }
  }

  /** Passes each block of a sealed log, the last one first. */
  void forEachBlock(BlockIndex index, Consumer<BlockRecord> action) {
    var block = new BlockRecord();
    ByteBuffer bytes =
        CopyFormat.allocateBuffer(CopyFormat.ENTRY_HEADER_BYTES + RecordAllocator.PAGE_BYTES);
    for (long offset = sizeBytes; offset > 0; ) {
      offset = Objects.checkIndex(offset - Integer.BYTES, sizeBytes);
      int length = NativeMemory.getInt(region.getAddress() + offset);
      offset = Objects.checkIndex(offset - length, offset);
      NativeMemory.getBytes(
          region.getAddress() + offset, bytes.array(), bytes.arrayOffset(), length);
      CopyFormat.readEntry(bytes.clear().limit(length), block.row);
      index.decodeBlock(block.row, block);
      action.accept(block);
    }
  }

  @Override
  public void close() {
    sealLog();
    region.closeInBackground();
  }
}
