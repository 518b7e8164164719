package io.qjfs.server.audit;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The records of changes that may commit, but have no entry yet. The memory outlives a killed
 * process, whose successor logs them. Thread-safe and lock-free.
 *
 * <p>It is a ring in which new frames overwrite the oldest, so a record that is never removed
 * blocks nothing. A frame is a tag (8 bytes), a length (4), the record and padding. As in {@link
 * AuditBuffer}, the tag is the frame's position XOR a random nonce, and is stored last.
 */
final class PendingEntries {
  private static final int NONCE_OFFSET = 0;
  private static final int TAIL_OFFSET = 128;
  private static final int HEADER_BYTES = 256;
  private static final int FRAME_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Two threads never write to one cache line. */
  private static final int FRAME_ALIGNMENT = BitUtil.CACHE_LINE_LENGTH;

  private final UnsafeBuffer header;
  private final UnsafeBuffer frames;
  private final long nonce;

  /** Continues with the content of {@code memory}, which is all zeros at first. */
  PendingEntries(ByteBuffer memory) {
    header = new UnsafeBuffer(memory, 0, HEADER_BYTES);
    frames = new UnsafeBuffer(memory, HEADER_BYTES, memory.capacity() - HEADER_BYTES);
    header.compareAndSetLong(NONCE_OFFSET, 0, new SecureRandom().nextLong() | 1);
    nonce = header.getLong(NONCE_OFFSET);
  }

  /** Returns the longest field of which every record fits many times. */
  int getMaxFieldLength() {
    return frames.capacity() / 256;
  }

  /** Returns the position of the record. */
  long addRecord(byte[] record) {
    int frameBytes = BitUtil.align(FRAME_HEADER_BYTES + record.length, FRAME_ALIGNMENT);
    long position;
    do {
      // A frame does not wrap around.
      position = header.getAndAddLong(TAIL_OFFSET, frameBytes);
    } while (getOffset(position) + frameBytes > frames.capacity());
    int offset = getOffset(position);
    frames.putInt(offset + Long.BYTES, record.length);
    frames.putBytes(offset + FRAME_HEADER_BYTES, record);
    frames.putLongRelease(offset, position ^ nonce);
    return position;
  }

  /**
   * Has no effect if {@code position} is negative, or the record has been removed or overwritten.
   */
  void removeRecord(long position) {
    if (position >= 0) {
      frames.compareAndSetLong(getOffset(position), position ^ nonce, 0);
    }
  }

  /** Passes each record to {@code consumer}, oldest first, and then removes it. */
  void drainRecords(Consumer<byte[]> consumer) {
    long tail = header.getLongVolatile(TAIL_OFFSET);
    for (long position = Math.max(0, tail - frames.capacity());
        position < tail;
        position += FRAME_ALIGNMENT) {
      int offset = getOffset(position);
      if (frames.getLongVolatile(offset) == (position ^ nonce)) {
        byte[] record = new byte[frames.getInt(offset + Long.BYTES)];
        frames.getBytes(offset + FRAME_HEADER_BYTES, record);
        consumer.accept(record);
        removeRecord(position);
      }
    }
  }

  private int getOffset(long position) {
    return (int) (position % frames.capacity());
  }
}
