package io.qjfs.common.memory;

import io.qjfs.common.ChunkSink;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * An append-only sequence of typed records in a region. If the process is killed at any
 * instruction, the next one reads exactly the records whose append had returned, and possibly one
 * more. Thread-safe.
 *
 * <pre>
 * | size of the records (8) | for each record: length (4), CRC32C (4), type (1), bytes |
 * </pre>
 */
public final class RecordLog implements ChunkSink, AutoCloseable {
  private static final long INVALID_SIZE = -1;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int TYPE_OFFSET = 8;
  private static final int HEADER_BYTES = 9;

  private final NativeRegion region;
  private final CRC32C checksum = new CRC32C();
  private volatile long sizeBytes;
  private boolean isClosed;

  /** Continues the log that an earlier process left under {@code name}, if there is one. */
  public RecordLog(RegionSource regions, String name, long maxSizeBytes) {
    region = regions.openRegion(name, Long.BYTES + maxSizeBytes);
    sizeBytes = NativeMemory.getLong(region.getAddress());
  }

  public long getSizeBytes() {
    return Math.max(sizeBytes, 0);
  }

  /** Returns false after an overflow or {@link #invalidateLog}. */
  public boolean isValid() {
    return sizeBytes != INVALID_SIZE;
  }

  /**
   * Appends the remaining bytes of a heap buffer, before any later store of the calling thread. An
   * overflow invalidates the log. A closed log ignores the record.
   *
   * @param recordType 0 to 255
   */
  @Override
  public synchronized void acceptChunk(int recordType, ByteBuffer record) {
    long offset = Long.BYTES + sizeBytes;
    int length = record.remaining();
    if (isClosed || !isValid() || offset + HEADER_BYTES + length > region.getSizeBytes()) {
      invalidateLog();
      return;
    }
    long address = region.getAddress() + offset;
    NativeMemory.putInt(address, length);
    NativeMemory.putInt(address + CHECKSUM_OFFSET, computeChecksum(checksum, recordType, record));
    NativeMemory.putByte(address + TYPE_OFFSET, recordType);
    NativeMemory.putBytes(
        address + HEADER_BYTES, record.array(), record.arrayOffset() + record.position(), length);
    publishSize(sizeBytes + HEADER_BYTES + length);
    region.pretouchAfter(sizeBytes);
  }

  /** Makes every later read fail, also in the next process. */
  public synchronized void invalidateLog() {
    if (!isClosed) {
      publishSize(INVALID_SIZE);
    }
  }

  private void publishSize(long newSizeBytes) {
    VarHandle.releaseFence();
    NativeMemory.putLong(region.getAddress(), newSizeBytes);
    VarHandle.releaseFence();
    sizeBytes = newSizeBytes;
  }

  /** Passes each record in order, in a reused little-endian heap buffer. */
  public void readRecords(ChunkSink sink) throws IOException {
    long endOffset = Long.BYTES + sizeBytes;
    if (endOffset < Long.BYTES || endOffset > region.getSizeBytes()) {
      throw new IOException("The log is incomplete: sizeBytes=" + sizeBytes);
    }
    var recordChecksum = new CRC32C();
    ByteBuffer record = ByteBuffer.allocate(0);
    for (long offset = Long.BYTES; offset < endOffset; ) {
      long address = region.getAddress() + offset;
      int length = offset + HEADER_BYTES > endOffset ? -1 : NativeMemory.getInt(address);
      if (length < 0 || offset + HEADER_BYTES + length > endOffset) {
        throw new IOException("Damaged log record: offset=%d, length=%d".formatted(offset, length));
      }
      if (record.capacity() < length) {
        record = ByteBuffer.allocate(length);
      }
      NativeMemory.getBytes(address + HEADER_BYTES, record.array(), 0, length);
      record.clear().limit(length).order(ByteOrder.LITTLE_ENDIAN);
      int recordType = NativeMemory.getUnsignedByte(address + TYPE_OFFSET);
      if (computeChecksum(recordChecksum, recordType, record)
          != NativeMemory.getInt(address + CHECKSUM_OFFSET)) {
        throw new IOException("Wrong checksum of a log record: offset=" + offset);
      }
      sink.acceptChunk(recordType, record);
      offset += HEADER_BYTES + length;
    }
  }

  private static int computeChecksum(CRC32C checksum, int recordType, ByteBuffer record) {
    checksum.reset();
    checksum.update(record.array(), record.arrayOffset() + record.position(), record.remaining());
    return (int) checksum.getValue() + recordType;
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    // Outside the monitor, because freeing the pages takes milliseconds.
    region.close();
  }
}
