package io.qjfs.hdfsimport;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.agrona.collections.Hashing;
import org.agrona.collections.LongArrayList;

/**
 * An off-heap hash table from inode IDs to directory numbers: each inode's parent, and each
 * directory's own number. Numbers follow the order of the calls, so that every server's import of
 * one image has the same digest. Threads may read concurrently while none writes.
 */
final class InodeLinks implements AutoCloseable {
  private static final int PARENT_OFFSET = Long.BYTES;
  private static final int NUMBER_OFFSET = PARENT_OFFSET + Integer.BYTES;
  private static final int ROW_BYTES = NUMBER_OFFSET + Integer.BYTES;

  private final NativeRegion region;
  private final MemorySegment rows;
  private final long slotCount;
  private final LongArrayList inodeIdsByNumber = new LongArrayList();
  private long remainingCount;

  /** Written so that the compiler keeps the prefetching loads. */
  long prefetchedSum;

  InodeLinks(long inodeCount) {
    remainingCount = inodeCount;
    slotCount = inodeCount + inodeCount / 4 + 1;
    region = NativeRegion.reserve(slotCount * ROW_BYTES);
    rows = region.getSegment();
    inodeIdsByNumber.addLong(0);
  }

  void setParent(long inodeId, int parent) throws IOException {
    long row = findOrAddRow(inodeId);
    if (rows.get(ValueLayout.JAVA_INT, row + PARENT_OFFSET) != NamespaceView.NO_DIRECTORY) {
      throw new IOException("The image lists an inode in two directories: inodeId=" + inodeId);
    }
    rows.set(ValueLayout.JAVA_INT, row + PARENT_OFFSET, parent);
  }

  int getParent(long inodeId) {
    return rows.get(ValueLayout.JAVA_INT, findRow(inodeId) + PARENT_OFFSET);
  }

  int getNumber(long directoryId) {
    return rows.get(ValueLayout.JAVA_INT, findRow(directoryId) + NUMBER_OFFSET);
  }

  int getOrAssignNumber(long directoryId) throws IOException {
    long offset = findOrAddRow(directoryId) + NUMBER_OFFSET;
    if (rows.get(ValueLayout.JAVA_INT, offset) == NamespaceView.NO_DIRECTORY) {
      rows.set(ValueLayout.JAVA_INT, offset, inodeIdsByNumber.size());
      inodeIdsByNumber.addLong(directoryId);
    }
    return rows.get(ValueLayout.JAVA_INT, offset);
  }

  /** Returns 0 for an inode that no directory lists. */
  long getParentId(long inodeId) {
    return inodeIdsByNumber.getLong(getParent(inodeId));
  }

  /** Loads an inode's row into the cache. The misses of consecutive calls overlap. */
  void prefetchRow(long inodeId) {
    prefetchedSum += NativeMemory.getLong(region.getAddress() + getHomeSlot(inodeId) * ROW_BYTES);
  }

  private long getHomeSlot(long inodeId) {
    return Math.unsignedMultiplyHigh((long) Hashing.hash(inodeId) << Integer.SIZE, slotCount);
  }

  /** Returns the offset of the inode's row, or else of the free row that it would get. */
  private long findRow(long inodeId) {
    long slot = getHomeSlot(inodeId);
    for (long storedId;
        (storedId = rows.get(ValueLayout.JAVA_LONG, slot * ROW_BYTES)) != 0;
        slot = slot + 1 == slotCount ? 0 : slot + 1) {
      if (storedId == inodeId) {
        return slot * ROW_BYTES;
      }
    }
    return slot * ROW_BYTES;
  }

  private long findOrAddRow(long inodeId) throws IOException {
    long row = findRow(inodeId);
    if (rows.get(ValueLayout.JAVA_LONG, row) == 0 && remainingCount-- == 0) {
      throw new IOException("The image's directories list an inode that it does not contain");
    }
    rows.set(ValueLayout.JAVA_LONG, row, inodeId);
    return row;
  }

  @Override
  public void close() {
    region.close();
  }
}
