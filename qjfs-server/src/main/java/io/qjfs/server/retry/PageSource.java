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

  private final @Nullable NativeRegion region;
  private final MemorySegment segment;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Like a direct buffer, a retained region is closed once no page is reachable. */
  @SuppressWarnings("restricted")
  PageSource(RegionSource regions) {
    NativeRegion opened =
        regions.getGroupId() == 0 ? null : regions.openRegion("outcomes", REGION_BYTES);
    region = opened;
    segment =
        opened == null
            ? MemorySegment.NULL
            : opened.getSegment().reinterpret(Arena.ofAuto(), _ -> opened.close());
  }

  ByteBuffer allocateSlab(int sizeBytes) {
    if (region == null) {
      return ByteBuffer.allocateDirect(sizeBytes);
    }
    long offset = usedBytes.getAndAdd(sizeBytes);
    region.preparePages(offset, sizeBytes);
    // Takes the page faults here.
    return segment.asSlice(offset, sizeBytes).fill((byte) 0).asByteBuffer();
  }

  /** Returns the argument of {@link #adoptPage} for a retained page. */
  long getOffset(ByteBuffer page) {
    return MemorySegment.ofBuffer(page).address() - segment.address();
  }

  /** Returns a page that the previous process has left. Precedes every allocation. */
  ByteBuffer adoptPage(long offset, int sizeBytes) {
    usedBytes.accumulateAndGet(offset + sizeBytes, Math::max);
    return segment.asSlice(offset, sizeBytes).asByteBuffer();
  }
}
