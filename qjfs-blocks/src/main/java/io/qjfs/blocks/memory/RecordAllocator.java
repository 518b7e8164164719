package io.qjfs.blocks.memory;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Off-heap records without headers. A page holds records of one size class. An empty page serves
 * any class, or returns to the operating system. Thread-safe.
 *
 * <p>A <em>handle</em> is a page number and an index in that page, and is never 0. Reading through
 * a freed handle gives arbitrary bytes and does not fault.
 */
public final class RecordAllocator implements AutoCloseable {
  public static final int HANDLE_BITS = 35;
  public static final int PAGE_BYTES = 1 << 16;

  /** Shards have separate locks and pages. */
  public static final int SHARD_COUNT = 16;

  private static final int MIN_RECORD_BYTES = 8;
  private static final int INDEX_BITS =
      Integer.numberOfTrailingZeros(PAGE_BYTES / MIN_RECORD_BYTES);
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final long PAGE_LIMIT = 1L << (HANDLE_BITS - INDEX_BITS);
  private static final int MAX_CACHED_PAGES = 16;

  /** Even sizes, each at most a sixteenth or two bytes above the previous one. */
  private static final int[] CLASS_SIZES =
      IntStream.iterate(
              MIN_RECORD_BYTES,
              size -> size < PAGE_BYTES,
              size -> size + Math.max(2, size / 32 * 2))
          .toArray();

  // The int fields of a page's descriptor. A page is in one list at most.
  private static final int USED_COUNT = 0;
  private static final int FIRST_FREED_INDEX = 4;
  private static final int PREVIOUS_PAGE = 8;
  private static final int NEXT_PAGE = 12;
  private static final int DESCRIPTOR_BYTES = 16;
  private static final int RESIDENT_PAGE_BYTES = PAGE_BYTES + DESCRIPTOR_BYTES + Character.BYTES;
  private static final int NO_INDEX = -1;

  private final LazyRegion pages;
  private final NativeRegion descriptors =
      NativeRegion.reserveSparse(PAGE_LIMIT * DESCRIPTOR_BYTES);

  /** Apart from the descriptors, because readers need nothing else. */
  private final NativeRegion recordSizes;

  private final long sizesAddress;

  /** Per shard and class, the first page that has room. A shard's array is also its monitor. */
  private final int[][] partialPages = new int[SHARD_COUNT][CLASS_SIZES.length];

  // Guarded by this object's monitor, which is acquired after that of a shard.
  private final int[] cachedPages = new int[MAX_CACHED_PAGES];
  private int cachedPageCount;
  private int firstReleasedPage;
  private int lastPage;
  private volatile long usedBytes;

  /** The pages through this one hold retained records, and have no free list yet. */
  private volatile int lastUnbuiltPage;

  /** A bit for each used handle of those pages. */
  private final LazyRegion usedHandles =
      new LazyRegion(RegionSource.PRIVATE, "used-handles", 1L << (HANDLE_BITS - 3));

  /** The part of {@link #usedBytes} that the rebuild is expected to free. */
  private volatile long reclaimableBytes;

  /** {@code regions} holds what a reader needs: the records and their sizes. */
  public RecordAllocator(RegionSource regions) {
    pages = new LazyRegion(regions, "records", (PAGE_LIMIT + 2) * PAGE_BYTES);
    recordSizes = regions.openRegion("record-sizes", PAGE_LIMIT * Character.BYTES);
    sizesAddress = recordSizes.getAddress();
  }

  /** Returns the size of the record that an allocation of {@code sizeBytes} gives. */
  public static int roundUpSize(int sizeBytes) {
    return CLASS_SIZES[getSizeClass(sizeBytes)];
  }

  /** Returns an upper bound on {@link #roundUpSize} for an even size, without a search. */
  public static int getMaxRoundedSize(int sizeBytes) {
    return Math.max(MIN_RECORD_BYTES, sizeBytes + sizeBytes / 32 * 2);
  }

  private static int getSizeClass(int sizeBytes) {
    int index = Arrays.binarySearch(CLASS_SIZES, sizeBytes);
    return index < 0 ? -index - 1 : index;
  }

  public int getSizeBytes(long handle) {
    return NativeMemory.getUnsignedShort(sizesAddress + (handle >>> INDEX_BITS) * Character.BYTES);
  }

  public long getAddress(long handle) {
    long offset = ((handle & INDEX_MASK) * getSizeBytes(handle)) & (PAGE_BYTES - 1);
    return pages.getAddress() + (handle >>> INDEX_BITS) * PAGE_BYTES + offset;
  }

  /** Returns the size of the resident pages. */
  public long getUsedBytes() {
    return Math.max(0, usedBytes - reclaimableBytes);
  }

  /** Returns the handle of a record with arbitrary content. */
  public long allocateRecord(int shard, int sizeBytes) {
    int sizeClass = getSizeClass(sizeBytes);
    int[] firstPages = partialPages[shard];
    synchronized (firstPages) {
      if (firstPages[sizeClass] == 0) {
        linkPage(firstPages, sizeClass, allocatePage(CLASS_SIZES[sizeClass]));
      }
      int page = firstPages[sizeClass];
      int usedCount = getField(page, USED_COUNT);
      int freedIndex = getField(page, FIRST_FREED_INDEX);
      // Without freed records, the used ones are the first of the page.
      long handle = ((long) page << INDEX_BITS) | (freedIndex == NO_INDEX ? usedCount : freedIndex);
      if (freedIndex != NO_INDEX) {
        setField(page, FIRST_FREED_INDEX, NativeMemory.getInt(getAddress(handle)));
      }
      setField(page, USED_COUNT, usedCount + 1);
      if (usedCount + 1 == PAGE_BYTES / CLASS_SIZES[sizeClass]) {
        unlinkPage(firstPages, sizeClass, page);
      }
      return handle;
    }
  }

  /** Frees a record of {@code shard}. */
  public void freeRecord(int shard, long handle) {
    int page = (int) (handle >>> INDEX_BITS);
    int sizeClass = getSizeClass(getSizeBytes(handle));
    int[] firstPages = partialPages[shard];
    synchronized (firstPages) {
      if (page <= lastUnbuiltPage) {
        NativeMemory.addToLong(getMarkAddress(handle), -(1L << handle));
        return;
      }
      int usedCount = getField(page, USED_COUNT);
      if (usedCount == PAGE_BYTES / CLASS_SIZES[sizeClass]) {
        linkPage(firstPages, sizeClass, page);
      }
      NativeMemory.putInt(getAddress(handle), getField(page, FIRST_FREED_INDEX));
      setField(page, FIRST_FREED_INDEX, (int) handle & INDEX_MASK);
      setField(page, USED_COUNT, usedCount - 1);
      if (usedCount == 1) {
        unlinkPage(firstPages, sizeClass, page);
        freePage(page);
      }
    }
  }

  private void linkPage(int[] firstPages, int sizeClass, int page) {
    setField(page, PREVIOUS_PAGE, 0);
    setField(page, NEXT_PAGE, firstPages[sizeClass]);
    if (firstPages[sizeClass] != 0) {
      setField(firstPages[sizeClass], PREVIOUS_PAGE, page);
    }
    firstPages[sizeClass] = page;
  }

  private void unlinkPage(int[] firstPages, int sizeClass, int page) {
    int previousPage = getField(page, PREVIOUS_PAGE);
    int nextPage = getField(page, NEXT_PAGE);
    if (nextPage != 0) {
      setField(nextPage, PREVIOUS_PAGE, previousPage);
    }
    if (previousPage == 0) {
      firstPages[sizeClass] = nextPage;
    } else {
      setField(previousPage, NEXT_PAGE, nextPage);
    }
  }

  private synchronized int allocatePage(int recordBytes) {
    int page = cachedPageCount > 0 ? cachedPages[--cachedPageCount] : addResidentPage();
    NativeMemory.putShort(sizesAddress + (long) page * Character.BYTES, recordBytes);
    setField(page, FIRST_FREED_INDEX, NO_INDEX);
    return page;
  }

  private synchronized int addResidentPage() {
    int page = firstReleasedPage;
    if (page != 0) {
      firstReleasedPage = getField(page, NEXT_PAGE);
    } else if (lastPage + 1L < PAGE_LIMIT) {
      page = ++lastPage;
      pages.ensureReserved().pretouchAfter((long) page * PAGE_BYTES);
      pages.ensureReserved().preparePages((long) page * PAGE_BYTES, PAGE_BYTES);
    } else {
      throw new IllegalStateException("No page is free for block records: usedBytes=" + usedBytes);
    }
    usedBytes += RESIDENT_PAGE_BYTES;
    return page;
  }

  /**
   * Takes over the pages of the previous process in this unused allocator. Until {@link
   * #finishRebuild}, new records get new pages, and a retained one is marked before it is freed.
   *
   * @param estimatedBytes replaces the size of those pages until then
   */
  public synchronized void beginRebuild(long estimatedBytes) {
    // A page has a size from its first use on.
    while (lastPage + 1L < PAGE_LIMIT && getSizeBytes((lastPage + 1L) << INDEX_BITS) != 0) {
      lastPage++;
    }
    pages.ensureReserved().truncateAt((lastPage + 1L) * PAGE_BYTES);
    usedHandles.ensureReserved().populatePrefix(((long) lastPage << INDEX_BITS) / Byte.SIZE);
    usedBytes = (long) lastPage * RESIDENT_PAGE_BYTES;
    reclaimableBytes = Math.max(0, usedBytes - estimatedBytes);
    lastUnbuiltPage = lastPage;
  }

  /** Keeps a retained record. Until its page is rebuilt, {@code NEXT_PAGE} is the shard plus 1. */
  public void markRecord(int shard, long handle) {
    int page = (int) (handle >>> INDEX_BITS);
    Objects.checkIndex(page - 1, lastUnbuiltPage);
    if (getField(page, NEXT_PAGE) == 0) {
      setField(page, NEXT_PAGE, shard + 1);
    }
    // One row refers to each record, so the bit is clear.
    NativeMemory.addToLong(getMarkAddress(handle), 1L << handle);
  }

  /** Frees the retained records that are not marked. Follows the last {@link #markRecord}. */
  public void finishRebuild() {
    for (int page = lastUnbuiltPage; page > 0; page--) {
      int[] firstPages = partialPages[Math.max(0, getField(page, NEXT_PAGE) - 1)];
      synchronized (firstPages) {
        rebuildPage(page, firstPages);
        lastUnbuiltPage = page - 1;
      }
    }
    reclaimableBytes = 0;
    usedHandles.close();
  }

  private void rebuildPage(int page, int[] firstPages) {
    long firstHandle = (long) page << INDEX_BITS;
    int recordCount = PAGE_BYTES / getSizeBytes(firstHandle);
    int usedCount = 0;
    for (int startIndex = 0; startIndex < recordCount; startIndex += Long.SIZE) {
      usedCount += Long.bitCount(NativeMemory.getLong(getMarkAddress(firstHandle + startIndex)));
    }
    setField(page, USED_COUNT, usedCount);
    if (usedCount == 0) {
      freePage(page);
      return;
    }
    int freedIndex = NO_INDEX;
    for (int startIndex = 0; startIndex < recordCount; startIndex += Long.SIZE) {
      long freeBits = ~NativeMemory.getLong(getMarkAddress(firstHandle + startIndex));
      for (; freeBits != 0; freeBits &= freeBits - 1) {
        int index = startIndex + Long.numberOfTrailingZeros(freeBits);
        if (index < recordCount) {
          NativeMemory.putInt(getAddress(firstHandle + index), freedIndex);
          freedIndex = index;
        }
      }
    }
    setField(page, FIRST_FREED_INDEX, freedIndex);
    if (freedIndex != NO_INDEX) {
      linkPage(firstPages, getSizeClass(getSizeBytes(firstHandle)), page);
    }
  }

  private long getMarkAddress(long handle) {
    return usedHandles.getAddress() + handle / Long.SIZE * Long.BYTES;
  }

  private synchronized void freePage(int page) {
    if (cachedPageCount < MAX_CACHED_PAGES) {
      cachedPages[cachedPageCount++] = page;
      return;
    }
    pages.ensureReserved().releasePages((long) page * PAGE_BYTES, PAGE_BYTES);
    setField(page, NEXT_PAGE, firstReleasedPage);
    firstReleasedPage = page;
    usedBytes -= RESIDENT_PAGE_BYTES;
  }

  private int getField(int page, int fieldOffset) {
    return NativeMemory.getInt(
        descriptors.getAddress() + (long) page * DESCRIPTOR_BYTES + fieldOffset);
  }

  private void setField(int page, int fieldOffset, int value) {
    NativeMemory.putInt(
        descriptors.getAddress() + (long) page * DESCRIPTOR_BYTES + fieldOffset, value);
  }

  @Override
  public void close() {
    pages.close();
    usedHandles.close();
    descriptors.close();
    recordSizes.close();
  }
}
