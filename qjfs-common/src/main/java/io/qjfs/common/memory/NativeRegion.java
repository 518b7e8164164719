package io.qjfs.common.memory;

import io.qjfs.common.ThreadScheduling;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A range of address space that never moves and uses memory only where it is touched. It is
 * zero-filled, unless a {@link RetainedMemory} has kept it from an earlier process.
 *
 * <p>The first 2 MiB use small pages, so a nearly empty region costs a few KiB. The rest uses
 * transparent huge pages, which shorten both TLB misses and the exit of a killed process.
 *
 * <p>Thread-safe. Access after {@link #close} crashes the process, so the owner must stop every
 * thread that uses the region first.
 */
public final class NativeRegion implements AutoCloseable {
  static final long HUGE_PAGE_BYTES = 2L << 20;
  private static final long ALIGNMENT_BYTES =
      RegionBounds.IS_ENABLED ? RegionBounds.GRANULE_BYTES : HUGE_PAGE_BYTES;
  private static final long MAX_PRETOUCH_BYTES = 16L << 20;
  private static final Executor BACKGROUND_THREAD =
      Executors.newSingleThreadExecutor(ThreadScheduling.newAuxiliaryFactory("native-memory"));

  static {
    // Started by a low-priority loading thread, it would inherit that priority.
    BACKGROUND_THREAD.execute(() -> {});
  }

  private final long mappingAddress;
  private final long mappingBytes;
  private final long address;
  private final long sizeBytes;
  private final MemorySegment segment;
  private final AtomicLong pretouchLimit = new AtomicLong(HUGE_PAGE_BYTES);
  private final @Nullable FileExtent extent;
  private final @Nullable PageCollapser collapser;
  private boolean isClosed;

  private NativeRegion(long sizeBytes, int pageSizeAdvice, @Nullable FileExtent extent) {
    if (sizeBytes <= 0) {
      throw new IllegalArgumentException("sizeBytes must be positive: sizeBytes=" + sizeBytes);
    }
    this.sizeBytes = sizeBytes;
    mappingBytes = BitUtil.align(sizeBytes, ALIGNMENT_BYTES) + ALIGNMENT_BYTES;
    mappingAddress = MemorySyscalls.mapMemory(mappingBytes);
    address = BitUtil.align(mappingAddress, ALIGNMENT_BYTES);
    this.extent = extent;
    collapser = extent == null ? null : new PageCollapser(address, alignToHugePage(sizeBytes));
    if (extent != null) {
      extent.mapAt(address, alignToHugePage(sizeBytes));
    }
    RegionBounds.addRegion(address, sizeBytes);
    segment = NativeMemory.getSegment(address, sizeBytes);
    if (sizeBytes > HUGE_PAGE_BYTES) {
      MemorySyscalls.adviseMemory(
          address + HUGE_PAGE_BYTES, alignToHugePage(sizeBytes) - HUGE_PAGE_BYTES, pageSizeAdvice);
    }
  }

  /** Reserves {@code sizeBytes} of address space, which may exceed physical memory. */
  public static NativeRegion reserve(long sizeBytes) {
    return new NativeRegion(sizeBytes, MemorySyscalls.MADV_HUGEPAGE, null);
  }

  /** Maps {@code extent}, which the region then owns. */
  static NativeRegion mapExtent(FileExtent extent, long sizeBytes) {
    return new NativeRegion(sizeBytes, MemorySyscalls.MADV_HUGEPAGE, extent);
  }

  /**
   * Like {@link #reserve}, with small pages only, for first accesses that {@link #pretouchAfter}
   * cannot anticipate. Such a page fault takes microseconds instead of up to milliseconds.
   */
  public static NativeRegion reserveSparse(long sizeBytes) {
    return new NativeRegion(sizeBytes, MemorySyscalls.MADV_NOHUGEPAGE, null);
  }

  /** Returns the start address, aligned to 2 MiB, for use with {@link NativeMemory}. */
  public long getAddress() {
    return address;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns a bounds-checked segment over the whole region. */
  public MemorySegment getSegment() {
    return segment;
  }

  /**
   * Faults in the pages that follow offset {@code usedBytes} on a background thread, without
   * changing their contents. Cheap enough to call on every growth of a table.
   */
  public void pretouchAfter(long usedBytes) {
    long end =
        alignToHugePage(Math.min(sizeBytes, usedBytes + Math.min(usedBytes, MAX_PRETOUCH_BYTES)));
    long previousEnd = pretouchLimit.get();
    if (end > previousEnd && pretouchLimit.compareAndSet(previousEnd, end)) {
      long start = Math.max(previousEnd, usedBytes & -HUGE_PAGE_BYTES);
      BACKGROUND_THREAD.execute(() -> populatePages(start, end));
    }
  }

  /**
   * Precedes the first write to a range during a load. In retained memory, where a page fault gives
   * only a small page, it allocates huge ones. Cheap enough to call for every row.
   */
  public void preparePages(long offset, long lengthBytes) {
    if (collapser != null) {
      collapser.collapseRange(offset, lengthBytes);
    }
  }

  /**
   * Faults in the first {@code sizeBytes} now. A page that is read before it is written takes a
   * second fault, which interrupts every CPU that runs the process.
   */
  public void populatePrefix(long sizeBytes) {
    populatePages(0, Math.min(sizeBytes, this.sizeBytes) & -HUGE_PAGE_BYTES);
  }

  private synchronized void populatePages(long start, long end) {
    if (!isClosed) {
      preparePages(start, end - start);
    }
    // One call per page: the kernel holds the process's mmap lock for the duration of each call.
    for (long offset = start; offset < end && !isClosed; offset += HUGE_PAGE_BYTES) {
      MemorySyscalls.adviseMemory(
          address + offset, HUGE_PAGE_BYTES, MemorySyscalls.MADV_POPULATE_WRITE);
    }
  }

  /** Returns a page-aligned range to the operating system. It reads as zeros afterwards. */
  public void releasePages(long offset, long lengthBytes) {
    Objects.checkFromIndexSize(offset, lengthBytes, sizeBytes);
    if (extent == null) {
      MemorySyscalls.adviseMemory(address + offset, lengthBytes, MemorySyscalls.MADV_DONTNEED);
    } else {
      extent.clearRange(offset, lengthBytes);
    }
  }

  /** Zeroes a retained region from any offset to its end, and frees those pages. */
  public void truncateAt(long offset) {
    Objects.requireNonNull(extent, "The region is not retained")
        .clearRange(offset, FileExtent.SIZE_BYTES - offset);
  }

  /** Like {@link #close}, but returns at once. */
  public void closeInBackground() {
    BACKGROUND_THREAD.execute(this::releasePagesAndClose);
  }

  private synchronized void releasePagesAndClose() {
    // In steps, because munmap would hold the mmap lock until it has freed every page.
    for (long offset = 0; offset < sizeBytes && !isClosed; offset += HUGE_PAGE_BYTES) {
      MemorySyscalls.adviseMemory(address + offset, HUGE_PAGE_BYTES, MemorySyscalls.MADV_DONTNEED);
    }
    close();
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      RegionBounds.removeRegion(address, sizeBytes);
      MemorySyscalls.unmapMemory(mappingAddress, mappingBytes);
      if (extent != null) {
        extent.releaseAction().run();
      }
    }
  }

  private static long alignToHugePage(long value) {
    return BitUtil.align(value, HUGE_PAGE_BYTES);
  }
}
