package io.qjfs.server.retry;

import io.qjfs.common.ParallelTask;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the pages of an {@link OutcomeLog}. Once the log is large, another thread allocates them
 * in advance, so that the sequencer takes no page faults. Not thread-safe.
 */
final class PageAllocator {
  private static final int PAGES_PER_SLAB = 16;

  final PageSource source;
  private final int pageBytes;
  private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();
  private @Nullable ParallelTask<ByteBuffer> nextSlab;
  private boolean isPreallocating;
  private int allocationCount;

  PageAllocator(PageSource source, int pageBytes) {
    this.source = source;
    this.pageBytes = pageBytes;
  }

  void enablePreallocation() {
    isPreallocating = true;
  }

  ByteBuffer allocatePage() {
    if (freePages.isEmpty()) {
      ByteBuffer slab = nextSlab == null ? source.allocateSlab(pageBytes) : nextSlab.getResult();
      for (int offset = 0; offset < slab.capacity(); offset += pageBytes) {
        freePages.add(slab.slice(offset, pageBytes));
      }
      if (isPreallocating && ++allocationCount >= PAGES_PER_SLAB) {
        nextSlab = new ParallelTask<>(() -> source.allocateSlab(PAGES_PER_SLAB * pageBytes));
        nextSlab.submitToPool();
      }
    }
    return freePages.pop();
  }

  void freePage(ByteBuffer page) {
    freePages.push(page);
  }
}
