package io.qjfs.storagesim;

import java.util.Arrays;
import java.util.BitSet;

/**
 * A bit set that allocates only the pages with a set bit. With dense ones, one large delete would
 * grow the heap by hundreds of megabytes and stall the event loops. Not thread-safe.
 */
final class SparseBitSet {
  private static final int PAGE_WORDS = 128;
  private static final int PAGE_BITS = PAGE_WORDS * Long.SIZE;

  private long[][] pages = new long[0][];

  boolean getBit(int index) {
    int pageIndex = index / PAGE_BITS;
    return pageIndex < pages.length
        && pages[pageIndex] != null
        && (pages[pageIndex][index % PAGE_BITS / Long.SIZE] & (1L << (index % Long.SIZE))) != 0;
  }

  void setBit(int index) {
    int pageIndex = index / PAGE_BITS;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, pageIndex + 1);
    }
    if (pages[pageIndex] == null) {
      pages[pageIndex] = new long[PAGE_WORDS];
    }
    pages[pageIndex][index % PAGE_BITS / Long.SIZE] |= 1L << (index % Long.SIZE);
  }

  BitSet toBitSet() {
    long[] words = new long[pages.length * PAGE_WORDS];
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      if (pages[pageIndex] != null) {
        System.arraycopy(pages[pageIndex], 0, words, pageIndex * PAGE_WORDS, PAGE_WORDS);
      }
    }
    return BitSet.valueOf(words);
  }
}
