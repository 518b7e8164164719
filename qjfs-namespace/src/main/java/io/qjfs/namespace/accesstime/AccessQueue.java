package io.qjfs.namespace.accesstime;

import static java.nio.ByteOrder.BIG_ENDIAN;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.inode.Inode;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * The read files whose access times await their update, in a ring buffer. Any thread adds without a
 * lock, and one thread removes. The memory is never unmapped, so a process has one instance.
 *
 * <p>An entry is the directory number (4 bytes), {@link #computeFingerprint} (8), the length of the
 * name (1) and the name. Servers exchange concatenated entries, with big-endian integers.
 */
public final class AccessQueue {
  static final int FINGERPRINT_OFFSET = Integer.BYTES;
  static final int NAME_OFFSET = FINGERPRINT_OFFSET + Long.BYTES + 1;
  public static final int MAX_ENTRY_BYTES = NAME_OFFSET + Name.MAX_LENGTH;

  private static final int MESSAGE_TYPE = 1;
  private static final int RECENT_KEY_COUNT = 1 << 14;

  /** A file whose update was lost is queued again by a read in the next period of 8 s. */
  private static final int PERIOD_SHIFT = 13;

  private final ManyToOneRingBuffer ring;
  private final AtomicLongArray recentKeys = new AtomicLongArray(RECENT_KEY_COUNT);
  private final LongAdder droppedCount = new LongAdder();
  private final ExpandableArrayBuffer removedEntries = new ExpandableArrayBuffer();
  private int removedBytes;

  /** {@code capacityBytes} is a power of two. */
  public AccessQueue(int capacityBytes) {
    int sizeBytes = capacityBytes + RingBufferDescriptor.TRAILER_LENGTH;
    ring =
        new ManyToOneRingBuffer(
            new UnsafeBuffer(NativeRegion.reserveSparse(sizeBytes).getAddress(), sizeBytes));
  }

  /** Identifies a file together with its current access time. */
  static long computeFingerprint(Inode file) {
    return Hashing.mixLong(Hashing.mixLong(0, file.getId()), file.getAccessTime());
  }

  static int getNameLength(byte[] entries, int offset) {
    return Byte.toUnsignedInt(entries[offset + NAME_OFFSET - 1]);
  }

  /** Adds a file that was loaded with its name, unless it was added a moment ago. */
  void addFile(Inode file, long clockMillis) {
    long fingerprint = computeFingerprint(file);
    int nameLength = file.getNameLength();
    long seed = Hashing.mixLong(fingerprint + (clockMillis >> PERIOD_SHIFT), file.getParent());
    long key = Hashing.mixBytes(seed, file.getNameBuffer(), 0, nameLength);
    int keyIndex = (int) (key >>> Integer.SIZE) & (RECENT_KEY_COUNT - 1);
    if (recentKeys.getOpaque(keyIndex) == key) {
      return;
    }
    int offset = ring.tryClaim(MESSAGE_TYPE, NAME_OFFSET + nameLength);
    if (offset < 0) {
      droppedCount.increment();
      return;
    }
    AtomicBuffer buffer = ring.buffer();
    buffer.putInt(offset, file.getParent(), BIG_ENDIAN);
    buffer.putLong(offset + FINGERPRINT_OFFSET, fingerprint, BIG_ENDIAN);
    buffer.putByte(offset + NAME_OFFSET - 1, (byte) nameLength);
    buffer.putBytes(offset + NAME_OFFSET, file.getNameBuffer(), 0, nameLength);
    ring.commit(offset);
    recentKeys.setOpaque(keyIndex, key);
  }

  /**
   * Adds a result of {@link #removeEntries}, possibly of another server.
   *
   * @throws IllegalArgumentException at an incomplete entry; the earlier ones have been added
   */
  public void addEntries(byte[] entries) {
    var source = new UnsafeBuffer(entries);
    for (int offset = 0; offset < entries.length; ) {
      int remainingBytes = entries.length - offset;
      if (remainingBytes < NAME_OFFSET
          || remainingBytes < NAME_OFFSET + getNameLength(entries, offset)) {
        throw new IllegalArgumentException(
            "Incomplete entry: offset=%d, remainingBytes=%d".formatted(offset, remainingBytes));
      }
      int entryBytes = NAME_OFFSET + getNameLength(entries, offset);
      if (!ring.write(MESSAGE_TYPE, source, offset, entryBytes)) {
        droppedCount.increment();
      }
      offset += entryBytes;
    }
  }

  /** Removes up to {@code maxCount} of the oldest entries, and returns them concatenated. */
  public byte[] removeEntries(int maxCount) {
    removedBytes = 0;
    ring.read(
        (_, buffer, offset, length) -> {
          removedEntries.putBytes(removedBytes, buffer, offset, length);
          removedBytes += length;
        },
        maxCount);
    return Arrays.copyOf(removedEntries.byteArray(), removedBytes);
  }

  public int getUsedBytes() {
    return ring.size();
  }

  public int getCapacityBytes() {
    return ring.capacity();
  }

  /** Returns the number of entries that found the queue full. */
  public long getDroppedCount() {
    return droppedCount.sum();
  }
}
