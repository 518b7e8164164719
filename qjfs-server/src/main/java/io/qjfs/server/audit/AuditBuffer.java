package io.qjfs.server.audit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A lock-free ring of records for many producers and one consumer. Its memory is consistent after a
 * kill at any instruction, so a later process can continue with it. Unlike in Agrona's ring
 * buffers, reading does not release a record.
 *
 * <p>A position counts bytes since the creation. A frame is a tag (8 bytes), a length (4), the
 * record, and padding to 8 bytes. The tag is stored last. It is the position XOR a random nonce, so
 * neither an earlier pass over the ring nor a client's text can resemble it.
 */
final class AuditBuffer {
  /** The records before {@code position} are synced, and end at {@code fileOffset} of a file. */
  record Progress(long position, long directoryHash, long fileNumber, long fileOffset) {}

  static final int TAIL_OFFSET = 256;
  private static final long VERSION = 1;
  private static final int VERSION_OFFSET = 0;
  private static final int NONCE_OFFSET = 8;
  private static final int SELECTOR_OFFSET = 16;
  private static final int FIRST_SLOT = 32;
  private static final int SECOND_SLOT = 64;
  private static final int MISSING_COUNT_OFFSET = 128;
  private static final int HEADER_BYTES = 384;
  private static final int FRAME_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final UnsafeBuffer header;
  private final UnsafeBuffer frames;
  private final long nonce;
  private final boolean isInherited;

  /** Before this position, a frame without a tag belongs to a killed producer. */
  private final long inheritedTail;

  private volatile long releasedPosition;
  private long readPosition;
  private byte[] record = new byte[4096];

  /** Continues with the content of {@code memory}, which is all zeros for a new buffer. */
  AuditBuffer(ByteBuffer memory, String name) throws IOException {
    header = new UnsafeBuffer(memory, 0, HEADER_BYTES);
    frames = new UnsafeBuffer(memory, HEADER_BYTES, memory.capacity() - HEADER_BYTES);
    long version = header.getLong(VERSION_OFFSET);
    isInherited = version != 0;
    if (!isInherited) {
      header.putLong(NONCE_OFFSET, new SecureRandom().nextLong() | 1);
      header.putInt(SELECTOR_OFFSET, FIRST_SLOT);
      header.putLongRelease(VERSION_OFFSET, VERSION);
    } else if (version != VERSION) {
      throw new IOException(
          ("The audit buffer %s has version=%d, expected %d. Start and stop the release that"
                  + " wrote it, or delete it to discard its entries.")
              .formatted(name, version, VERSION));
    }
    nonce = header.getLong(NONCE_OFFSET);
    inheritedTail = header.getLong(TAIL_OFFSET);
    releasedPosition = header.getLong(header.getInt(SELECTOR_OFFSET));
    readPosition = releasedPosition;
  }

  /** Returns whether an earlier process has created this buffer. */
  boolean isInherited() {
    return isInherited;
  }

  int getCapacityBytes() {
    return frames.capacity();
  }

  /** Returns the bytes of the records that are not released. Any thread may call it. */
  long getUsedBytes() {
    return header.getLongVolatile(TAIL_OFFSET) - releasedPosition;
  }

  /** Returns false if the buffer is full. Any thread may call it. */
  boolean offerRecord(byte[] bytes) {
    int frameBytes = getFrameBytes(bytes.length);
    long position;
    do {
      position = header.getLongVolatile(TAIL_OFFSET);
      if (position + frameBytes - releasedPosition > frames.capacity()) {
        return false;
      }
    } while (!header.compareAndSetLong(TAIL_OFFSET, position, position + frameBytes));
    int offset = getOffset(position + FRAME_HEADER_BYTES);
    int contiguousBytes = Math.min(bytes.length, frames.capacity() - offset);
    frames.putBytes(offset, bytes, 0, contiguousBytes);
    frames.putBytes(0, bytes, contiguousBytes, bytes.length - contiguousBytes);
    frames.putInt(getOffset(position + Long.BYTES), bytes.length);
    frames.putLongRelease(getOffset(position), position ^ nonce);
    return true;
  }

  /** Adds to the number of entries that no record contains or reports. Any thread may call it. */
  void addMissingCount(long count) {
    header.getAndAddLong(MISSING_COUNT_OFFSET, count);
  }

  long getMissingCount() {
    return header.getLongVolatile(MISSING_COUNT_OFFSET);
  }

  boolean hasUnreadRecord() {
    while (frames.getLongVolatile(getOffset(readPosition)) != (readPosition ^ nonce)) {
      if (readPosition >= inheritedTail) {
        return false;
      }
      readPosition += Long.BYTES;
    }
    return true;
  }

  /** Returns an array that starts with the next record, if any. The next call overwrites it. */
  byte @Nullable [] readRecord() {
    if (!hasUnreadRecord()) {
      return null;
    }
    int length = frames.getInt(getOffset(readPosition + Long.BYTES));
    if (length > record.length) {
      record = new byte[length];
    }
    int offset = getOffset(readPosition + FRAME_HEADER_BYTES);
    int contiguousBytes = Math.min(length, frames.capacity() - offset);
    frames.getBytes(offset, record, 0, contiguousBytes);
    frames.getBytes(0, record, contiguousBytes, length - contiguousBytes);
    readPosition += getFrameBytes(length);
    return record;
  }

  /** Makes the records that are not released unread. */
  void rewindReader() {
    readPosition = releasedPosition;
  }

  Progress getProgress() {
    int slot = header.getInt(SELECTOR_OFFSET);
    return new Progress(
        header.getLong(slot),
        header.getLong(slot + Long.BYTES),
        header.getLong(slot + 2 * Long.BYTES),
        header.getLong(slot + 3 * Long.BYTES));
  }

  /** Atomically releases the records that were read, and stores where their lines end. */
  void releaseRecords(long directoryHash, long fileNumber, long fileOffset) {
    int slot = header.getInt(SELECTOR_OFFSET) == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
    header.putLong(slot, readPosition);
    header.putLong(slot + Long.BYTES, directoryHash);
    header.putLong(slot + 2 * Long.BYTES, fileNumber);
    header.putLong(slot + 3 * Long.BYTES, fileOffset);
    header.putIntVolatile(SELECTOR_OFFSET, slot);
    releasedPosition = readPosition;
  }

  private int getOffset(long position) {
    return (int) (position % frames.capacity());
  }

  private static int getFrameBytes(int recordBytes) {
    return BitUtil.align(FRAME_HEADER_BYTES + recordBytes, Long.BYTES);
  }
}
