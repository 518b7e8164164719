package io.qjfs.server.retry;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The memory of an {@link OutcomeLog}'s pages. Thread-safe. */
final class PageSource {
  /** Direct buffers. */
  static final PageSource PRIVATE = new PageSource(RegionSource.PRIVATE);

  /** The log has at most 4 GiB, but a snapshot keeps evicted pages. */
  private static final long REGION_BYTES = 1L << 38;

  private record Mapping(NativeRegion region, MemorySegment segment) {}

  private final RegionSource regions;
  private final AtomicLong usedBytes = new AtomicLong();
  private @Nullable Mapping mapping;

  PageSource(RegionSource regions) {
    this.regions = regions;
  }

  /**
   * Like a direct buffer, the region is closed once no page is reachable. So it is opened only for
   * the first page: a load that waits for its checkpoint is repeated without a garbage collection.
   */
  @SuppressWarnings("restricted")
  private synchronized Mapping getMapping() {
    if (mapping == null) {
      NativeRegion region = regions.openRegion("outcomes", REGION_BYTES);
      mapping =
          new Mapping(region, region.getSegment().reinterpret(Arena.ofAuto(), _ -> region.close()));
    }
    return mapping;
  }

  ByteBuffer allocateSlab(int sizeBytes) {
    if (regions.getGroupId() == 0) {
      return ByteBuffer.allocateDirect(sizeBytes);
    }
    long offset = usedBytes.getAndAdd(sizeBytes);
    getMapping().region().preparePages(offset, sizeBytes);
    // Takes the page faults here.
    return getMapping().segment().asSlice(offset, sizeBytes).fill((byte) 0).asByteBuffer();
  }

  /** Returns the argument of {@link #adoptPage} for a retained page. */
  long getOffset(ByteBuffer page) {
    return MemorySegment.ofBuffer(page).address() - getMapping().segment().address();
  }

  /** Returns a page that the previous process has left. Precedes every allocation. */
  ByteBuffer adoptPage(long offset, int sizeBytes) {
    usedBytes.accumulateAndGet(offset + sizeBytes, Math::max);
    return getMapping().segment().asSlice(offset, sizeBytes).asByteBuffer();
  }
}
