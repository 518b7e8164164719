package io.qjfs.journal.storage;

import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the valid prefix of a segment. It never looks for batches beyond damage. */
public final class SegmentScanner {
  private static final int READ_BYTES = 256 << 10;

  private final DiskFile file;
  private final long fileSize;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long offset;
  private long lastTxid = -1;

  /** Starts at {@code offset}: 0, or a value that {@link #getOffset} returned for this file. */
  public SegmentScanner(DiskFile file, long offset) throws IOException {
    this.file = file;
    this.fileSize = file.getSize();
    this.offset = offset;
  }

  /** Returns the next batch, or null if it is absent, damaged or not consecutive. */
  public @Nullable Batch readBatch() throws IOException {
    if (offset == 0) {
      if (!fillBuffer(SegmentFormat.HEADER_BYTES) || buffer.getLong(0) != SegmentFormat.MAGIC) {
        return null;
      }
      buffer.position(SegmentFormat.HEADER_BYTES);
      offset = SegmentFormat.HEADER_BYTES;
    }
    if (!fillBuffer(Batch.HEADER_BYTES) || !fillBuffer(Batch.peekSizeBytes(buffer))) {
      return null;
    }
    int position = buffer.position();
    Batch batch = Batch.tryDecode(buffer);
    if (batch == null || (lastTxid >= 0 && batch.getFirstTxid() != lastTxid + 1)) {
      buffer.position(position);
      return null;
    }
    lastTxid = batch.getLastTxid();
    offset += batch.getSizeBytes();
    return batch;
  }

  /**
   * Advances past the batch that contains {@code txid} and returns it, or null if there is none.
   */
  public @Nullable Batch seekBatch(long txid) throws IOException {
    Batch batch = readBatch();
    while (batch != null && batch.getLastTxid() < txid) {
      batch = readBatch();
    }
    return batch == null || batch.getFirstTxid() > txid ? null : batch;
  }

  /** Returns the file offset after the last batch read. */
  public long getOffset() {
    return offset;
  }

  /** Returns whether the file holds only zeros from {@link #getOffset} on. */
  public boolean isRemainderZero() throws IOException {
    int chunkBytes = Math.clamp(fileSize - offset, 0, READ_BYTES);
    ByteBuffer zeros = ByteBuffer.allocate(chunkBytes);
    ByteBuffer chunk = ByteBuffer.allocate(chunkBytes);
    for (long chunkOffset = offset; chunkOffset < fileSize; chunkOffset += chunkBytes) {
      file.read(chunk, chunkOffset);
      if (!chunk.clear().equals(zeros)) {
        return false;
      }
    }
    return true;
  }

  /** Buffers {@code byteCount} bytes at {@code offset}, or returns false if the file is shorter. */
  private boolean fillBuffer(int byteCount) throws IOException {
    if (buffer.remaining() < byteCount && offset + byteCount <= fileSize) {
      if (buffer.capacity() < byteCount) {
        buffer =
            ByteBuffer.allocate(Math.max(byteCount, Math.clamp(fileSize - offset, 0, READ_BYTES)));
      }
      file.read(buffer.clear(), offset);
      buffer.flip();
    }
    return buffer.remaining() >= byteCount;
  }
}
