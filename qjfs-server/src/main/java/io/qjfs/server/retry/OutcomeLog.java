package io.qjfs.server.retry;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;

/**
 * Append-only off-heap log of outcomes, addressed by byte position. One thread writes; a {@link
 * #createReadView read view} may be read by another.
 *
 * <p>An entry never spans pages, and a page's limit is the end of its last entry. Entry layout:
 * clientIndex (4 bytes), sequence (8), distance to the previous entry of the same hash bucket (4; 0
 * for none), outcome length (2), outcome.
 */
final class OutcomeLog {
  static final int HEADER_BYTES = 18;
  private static final int SEQUENCE_OFFSET = 4;
  private static final int DISTANCE_OFFSET = 12;
  private static final int LENGTH_OFFSET = 16;
  private static final int PAGE_SHIFT = 16;
  private static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  private final List<ByteBuffer> pages = new ArrayList<>();
  final PageAllocator pageAllocator;

  private record PinnedPage(long pageNumber, ByteBuffer page) {}

  /** Released pages that a read view may still read, in order. */
  private final Queue<PinnedPage> pinnedPages = new ArrayDeque<>();

  /** No read view has a page with this or a higher number. */
  private long pinnedPageLimit;

  private long firstPageNumber;
  private long endPosition;

  OutcomeLog(PageSource source) {
    pageAllocator = new PageAllocator(source, PAGE_BYTES);
  }

  /** Lists the retained pages that hold a range of positions, for {@link #adoptPages}. */
  ByteBuffer encodePages(long startPosition, long limitPosition) {
    long firstNumber = startPosition >>> PAGE_SHIFT;
    long pageCount =
        startPosition == limitPosition ? 0 : (limitPosition >>> PAGE_SHIFT) - firstNumber + 1;
    ByteBuffer output =
        ByteBuffer.allocate(
            Math.toIntExact(Integer.BYTES + pageCount * (Long.BYTES + Integer.BYTES)));
    output.putInt(pageCount == 0 ? 0 : getOffset(startPosition));
    for (long index = 0; index < pageCount; index++) {
      ByteBuffer page = getPage((firstNumber + index) << PAGE_SHIFT);
      // The last page may be growing.
      output.putLong(pageAllocator.source.getOffset(page));
      output.putInt(index == pageCount - 1 ? getOffset(limitPosition) : page.limit());
    }
    return output.flip();
  }

  /** Fills an empty log with the previous process's pages, and returns its start position. */
  long adoptPages(ByteBuffer input) {
    long startPosition = input.getInt();
    var usedPages = new BitSet();
    while (input.hasRemaining()) {
      long offset = input.getLong();
      usedPages.set((int) (offset >>> PAGE_SHIFT));
      pages.add(pageAllocator.source.adoptPage(offset, PAGE_BYTES).limit(input.getInt()));
      endPosition = ((pages.size() - 1L) << PAGE_SHIFT) + pages.getLast().limit();
    }
    for (int index = usedPages.nextClearBit(0);
        index < usedPages.length();
        index = usedPages.nextClearBit(index + 1)) {
      pageAllocator.freePage(
          pageAllocator.source.adoptPage((long) index << PAGE_SHIFT, PAGE_BYTES));
    }
    return startPosition;
  }

  /** Appends an entry whose outcome is a range of source, and returns its position. */
  long append(int clientIndex, long sequence, ByteBuffer source, int sourceOffset, int length) {
    // The last byte of a page stays unused, so endPosition always lies in the last page.
    if (pages.isEmpty() || getOffset(endPosition) + HEADER_BYTES + length >= PAGE_BYTES) {
      endPosition = (firstPageNumber + pages.size()) << PAGE_SHIFT;
      pages.add(pageAllocator.allocatePage());
    }
    long position = endPosition;
    int offset = getOffset(position);
    endPosition += HEADER_BYTES + length;
    pages
        .getLast()
        .limit(getOffset(endPosition))
        .putInt(offset, clientIndex)
        .putLong(offset + SEQUENCE_OFFSET, sequence)
        .putChar(offset + LENGTH_OFFSET, (char) length)
        .put(offset + HEADER_BYTES, source, sourceOffset, length);
    return position;
  }

  /** Moves the pages of a non-empty log to the end of this one. */
  void appendLog(OutcomeLog other) {
    pages.addAll(other.pages);
    endPosition = ((firstPageNumber + pages.size() - 1) << PAGE_SHIFT) + pages.getLast().limit();
  }

  int getRetainedPageCount() {
    return pages.size() + pinnedPages.size();
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns the position of the first entry at or after position, the end of an earlier entry. */
  long skipPadding(long position) {
    return getOffset(position) < getPage(position).limit()
        ? position
        : (position | (PAGE_BYTES - 1)) + 1;
  }

  long getEntryEnd(long position) {
    return position + HEADER_BYTES + getOutcomeLength(position);
  }

  int getClientIndex(long position) {
    return getPage(position).getInt(getOffset(position));
  }

  long getSequence(long position) {
    return getPage(position).getLong(getOffset(position) + SEQUENCE_OFFSET);
  }

  /** Returns the position of the previous entry in the same hash bucket, or -1. */
  long getPreviousPosition(long position) {
    int distance = getPage(position).getInt(getOffset(position) + DISTANCE_OFFSET);
    return distance == 0 ? -1 : position - Integer.toUnsignedLong(distance);
  }

  void setPreviousPosition(long position, long previousPosition) {
    long distance = previousPosition < 0 ? 0 : position - previousPosition;
    if (distance >>> Integer.SIZE != 0) {
      throw new IllegalStateException("Retry table exceeds 4 GiB: distance=" + distance);
    }
    getPage(position).putInt(getOffset(position) + DISTANCE_OFFSET, (int) distance);
  }

  int getOutcomeLength(long position) {
    return getPage(position).getChar(getOffset(position) + LENGTH_OFFSET);
  }

  /** Appends the entry's outcome to target. */
  void copyOutcome(long position, ByteBuffer target) {
    int length = getOutcomeLength(position);
    target.put(target.position(), getPage(position), getOffset(position) + HEADER_BYTES, length);
    target.position(target.position() + length);
  }

  long hashOutcome(long hash, long position) {
    return Hashes.combineBytes(
        hash, getPage(position), getOffset(position) + HEADER_BYTES, getOutcomeLength(position));
  }

  /** Removes the entries after an earlier end position. */
  void truncate(long position) {
    while (firstPageNumber + pages.size() - 1 > position >>> PAGE_SHIFT) {
      pageAllocator.freePage(pages.removeLast());
    }
    if (!pages.isEmpty()) {
      pages.getLast().limit(getOffset(position));
    }
    endPosition = position;
  }

  /** Makes the pages that end at or before position available for reuse, unless they are pinned. */
  void releaseBefore(long position) {
    for (; firstPageNumber < position >>> PAGE_SHIFT; firstPageNumber++) {
      if (firstPageNumber < pinnedPageLimit) {
        pinnedPages.add(new PinnedPage(firstPageNumber, pages.removeFirst()));
      } else {
        pageAllocator.freePage(pages.removeFirst());
      }
    }
  }

  /**
   * Returns a log that shares and pins the current pages. It is valid until {@link
   * #unpinPagesBefore} passes its start.
   */
  OutcomeLog createReadView() {
    pinnedPageLimit = Math.max(pinnedPageLimit, firstPageNumber + pages.size());
    OutcomeLog view = new OutcomeLog(pageAllocator.source);
    view.pages.addAll(pages);
    view.firstPageNumber = firstPageNumber;
    return view;
  }

  /** Declares that no read view needs a position below {@code position} any more. */
  void unpinPagesBefore(long position) {
    long pageNumber = position >>> PAGE_SHIFT;
    while (!pinnedPages.isEmpty() && pinnedPages.element().pageNumber() < pageNumber) {
      pageAllocator.freePage(pinnedPages.remove().page());
    }
    if (pageNumber >= pinnedPageLimit) {
      pinnedPageLimit = 0;
    }
  }

  private ByteBuffer getPage(long position) {
    return pages.get((int) ((position >>> PAGE_SHIFT) - firstPageNumber));
  }

  private static int getOffset(long position) {
    return (int) position & (PAGE_BYTES - 1);
  }
}
