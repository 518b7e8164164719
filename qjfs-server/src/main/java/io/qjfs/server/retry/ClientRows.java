package io.qjfs.server.retry;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Client records by dense index, as rows in off-heap pages. A {@link #shareRows copy} shares each
 * page until either side writes to it. Not thread-safe, but another thread may read a copy.
 */
final class ClientRows {
  static final int ROW_BYTES = 72;

  // Links to other rows, which are no part of a record.
  static final int HASH_LINK = 60;
  static final int PREVIOUS_EXPIRY_LINK = 64;
  static final int NEXT_EXPIRY_LINK = 68;
  static final int NO_INDEX = -1;

  private static final int HIGHEST_SEQUENCE_OFFSET = 24;
  private static final int EVICTED_SEQUENCE_OFFSET = 32;
  private static final int EVICTION_TIME_OFFSET = 40;
  private static final int WRAPPED_SEQUENCE_OFFSET = 48;
  private static final int OUTCOME_COUNT_OFFSET = 56;
  private static final int PAGE_SHIFT = 10;
  private static final int PAGE_ROWS = 1 << PAGE_SHIFT;

  private @Nullable ByteBuffer[] pages = new ByteBuffer[1];
  private int[] rowCountsByPage = new int[1];
  private final BitSet usedIndexes = new BitSet();
  private final BitSet fullPages = new BitSet();
  private final BitSet sharedPages = new BitSet();
  private volatile int rowCount;

  /** Any thread. */
  int getRowCount() {
    return rowCount;
  }

  boolean isUsed(int index) {
    return usedIndexes.get(index);
  }

  int findFreeIndex() {
    return usedIndexes.nextClearBit(fullPages.nextClearBit(0) << PAGE_SHIFT);
  }

  /** Returns the first used index at or after fromIndex, or {@link #NO_INDEX}. */
  int findUsedIndex(int fromIndex) {
    return usedIndexes.nextSetBit(fromIndex);
  }

  ClientKey getKey(int index) {
    ByteBuffer page = getPage(index);
    int offset = getOffset(index);
    return new ClientKey(
        page.getLong(offset),
        page.getLong(offset + Long.BYTES),
        page.getLong(offset + 2 * Long.BYTES));
  }

  ClientRecord getRecord(int index) {
    if (!isUsed(index)) {
      throw new IndexOutOfBoundsException("No client record: index=" + index);
    }
    ByteBuffer page = getPage(index);
    int offset = getOffset(index);
    ClientKey key = getKey(index);
    return new ClientRecord(
        key,
        key.computeDigest(),
        page.getInt(offset + OUTCOME_COUNT_OFFSET),
        page.getLong(offset + HIGHEST_SEQUENCE_OFFSET),
        page.getLong(offset + EVICTED_SEQUENCE_OFFSET),
        page.getLong(offset + EVICTION_TIME_OFFSET),
        page.getLong(offset + WRAPPED_SEQUENCE_OFFSET));
  }

  /** Stores the record and leaves the links of its row unchanged. */
  void putRecord(int index, ClientRecord record) {
    if (!isUsed(index)) {
      addRow(index);
    }
    int offset = getOffset(index);
    getWritablePage(index)
        .putLong(offset, record.key().clientIdHigh())
        .putLong(offset + Long.BYTES, record.key().clientIdLow())
        .putLong(offset + 2 * Long.BYTES, record.key().userHash())
        .putInt(offset + OUTCOME_COUNT_OFFSET, record.outcomeCount())
        .putLong(offset + HIGHEST_SEQUENCE_OFFSET, record.highestSequence())
        .putLong(offset + EVICTED_SEQUENCE_OFFSET, record.evictedSequence())
        .putLong(offset + EVICTION_TIME_OFFSET, record.evictionServiceMillis())
        .putLong(offset + WRAPPED_SEQUENCE_OFFSET, record.wrappedEvictedSequence());
  }

  void removeRecord(int index) {
    int pageNumber = index >>> PAGE_SHIFT;
    usedIndexes.clear(index);
    fullPages.clear(pageNumber);
    rowCount = getRowCount() - 1;
    if (--rowCountsByPage[pageNumber] == 0) {
      pages[pageNumber] = null;
    }
  }

  int getLink(int index, int link) {
    return getPage(index).getInt(getOffset(index) + link);
  }

  void setLink(int index, int link, int targetIndex) {
    getWritablePage(index).putInt(getOffset(index) + link, targetIndex);
  }

  ClientRows shareRows() {
    ClientRows copy = new ClientRows();
    copy.pages = pages.clone();
    copy.rowCountsByPage = rowCountsByPage.clone();
    copy.usedIndexes.or(usedIndexes);
    copy.fullPages.or(fullPages);
    copy.rowCount = rowCount;
    sharedPages.set(0, pages.length);
    copy.sharedPages.set(0, pages.length);
    return copy;
  }

  /** Declares that no copy is in use any more. */
  void endSharing() {
    sharedPages.clear();
  }

  private void addRow(int index) {
    int pageNumber = index >>> PAGE_SHIFT;
    if (pageNumber >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageNumber);
      rowCountsByPage = Arrays.copyOf(rowCountsByPage, 2 * pageNumber);
    }
    if (pages[pageNumber] == null) {
      allocatePage(pageNumber);
    }
    usedIndexes.set(index);
    rowCount = getRowCount() + 1;
    fullPages.set(pageNumber, ++rowCountsByPage[pageNumber] == PAGE_ROWS);
  }

  private ByteBuffer allocatePage(int pageNumber) {
    ByteBuffer page = ByteBuffer.allocateDirect(PAGE_ROWS * ROW_BYTES);
    pages[pageNumber] = page.order(ByteOrder.nativeOrder());
    sharedPages.clear(pageNumber);
    return page;
  }

  private ByteBuffer getWritablePage(int index) {
    ByteBuffer page = getPage(index);
    return sharedPages.get(index >>> PAGE_SHIFT)
        ? allocatePage(index >>> PAGE_SHIFT).put(0, page, 0, page.capacity())
        : page;
  }

  private ByteBuffer getPage(int index) {
    return Objects.requireNonNull(pages[index >>> PAGE_SHIFT]);
  }

  private static int getOffset(int index) {
    return (index & (PAGE_ROWS - 1)) * ROW_BYTES;
  }
}
