package io.qjfs.store.heap;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.encoding.StoreFormatException;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.collections.LongLongConsumer;

/**
 * The parts of a {@link NodeHeap} that copied or retained nodes occupy. Many threads mark them, and
 * afterwards one thread visits the gaps. A bit marks each granule at which used and free space
 * alternate.
 */
public final class UsedGranules implements AutoCloseable {
  private final NativeRegion bitmap;
  private final long granuleLimit;
  private final LongAdder usedCount = new LongAdder();

  // The position of the visit.
  private long nextWordIndex;
  private long gapStart = 1;
  private boolean isInGap = true;

  /** Every node ends at or below {@code granuleLimit}. */
  public UsedGranules(long granuleLimit) {
    this.granuleLimit = granuleLimit;
    bitmap = NativeRegion.reserve(granuleLimit / Byte.SIZE + Long.BYTES);
  }

  /** Speeds up marks all over the heap. */
  public void populatePages() {
    bitmap.populatePrefix(bitmap.getSizeBytes());
  }

  /** Marks adjacent nodes. Thread-safe. */
  public void markGranules(long start, long end) {
    if (start == NodeHeap.NULL || end > granuleLimit) {
      throw new StoreFormatException(
          "The memory image exceeds this server's memory limit: endGranule=%d, granuleLimit=%d"
              .formatted(end, granuleLimit));
    }
    toggleBit(start);
    toggleBit(end);
    usedCount.add(end - start);
  }

  private void toggleBit(long granule) {
    long address = bitmap.getAddress() + granule / Long.SIZE * Long.BYTES;
    long word;
    do {
      word = NativeMemory.getLong(address);
    } while (!NativeMemory.compareAndSetLong(address, word, word ^ (1L << granule)));
  }

  long getUsedCount() {
    return usedCount.sum();
  }

  /**
   * Passes the start and the end of the next gaps below {@code endGranule}. Returns false once it
   * has passed the last one.
   *
   * @param budget the work, in which a gap counts like 64 words of the bitmap
   */
  boolean visitGaps(long endGranule, long budget, LongLongConsumer visitor) {
    for (long left = budget; nextWordIndex <= endGranule / Long.SIZE; nextWordIndex++) {
      if (--left < 0) {
        return true;
      }
      long word = NativeMemory.getLong(bitmap.getAddress() + nextWordIndex * Long.BYTES);
      for (; word != 0; word &= word - 1, isInGap = !isInGap) {
        long granule = nextWordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
        if (isInGap) {
          visitor.accept(gapStart, granule);
          left -= Long.SIZE;
        }
        gapStart = granule;
      }
    }
    visitor.accept(gapStart, endGranule);
    return false;
  }

  @Override
  public void close() {
    bitmap.closeInBackground();
  }
}
