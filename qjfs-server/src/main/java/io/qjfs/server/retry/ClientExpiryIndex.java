package io.qjfs.server.retry;

import static io.qjfs.server.retry.ClientRows.NEXT_EXPIRY_LINK;
import static io.qjfs.server.retry.ClientRows.NO_INDEX;
import static io.qjfs.server.retry.ClientRows.PREVIOUS_EXPIRY_LINK;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/**
 * The clients that have an evicted call ID, in one doubly linked list per interval of eviction
 * times, so that expiry does not scan the table. Not thread-safe.
 */
final class ClientExpiryIndex {
  static final long NO_INTERVAL = Long.MIN_VALUE;

  /** An interval is about a second. */
  private static final int INTERVAL_SHIFT = 10;

  private final ClientRows rows;
  private final Long2LongHashMap headsByInterval = new Long2LongHashMap(NO_INDEX);
  private final NavigableSet<Long> intervals = new TreeSet<>();

  ClientExpiryIndex(ClientRows rows) {
    this.rows = rows;
  }

  static long getInterval(ClientRecord record) {
    return record.evictedSequence() == ClientRecord.NO_SEQUENCE
        ? NO_INTERVAL
        : record.evictionServiceMillis() >>> INTERVAL_SHIFT;
  }

  void moveRow(int index, long oldInterval, long newInterval) {
    if (oldInterval != newInterval && oldInterval != NO_INTERVAL) {
      unlinkRow(index, oldInterval);
    }
    if (oldInterval != newInterval && newInterval != NO_INTERVAL) {
      linkRow(index, newInterval);
    }
  }

  /** Returns the service time at which the oldest interval ends, or {@link Long#MAX_VALUE}. */
  long getFirstIntervalEndMillis() {
    return intervals.isEmpty() ? Long.MAX_VALUE : (intervals.first() + 1) << INTERVAL_SHIFT;
  }

  /** Returns the rows of the intervals that begin before serviceMillis, which is positive. */
  int[] collectRowsBefore(long serviceMillis) {
    IntArrayList indexes = new IntArrayList();
    for (long interval : intervals.headSet((serviceMillis - 1) >>> INTERVAL_SHIFT, true)) {
      for (int index = (int) headsByInterval.get(interval);
          index != NO_INDEX;
          index = rows.getLink(index, NEXT_EXPIRY_LINK)) {
        indexes.addInt(index);
      }
    }
    return indexes.toIntArray();
  }

  private void linkRow(int index, long interval) {
    int nextIndex = (int) headsByInterval.put(interval, index);
    rows.setLink(index, PREVIOUS_EXPIRY_LINK, NO_INDEX);
    rows.setLink(index, NEXT_EXPIRY_LINK, nextIndex);
    if (nextIndex == NO_INDEX) {
      intervals.add(interval);
    } else {
      rows.setLink(nextIndex, PREVIOUS_EXPIRY_LINK, index);
    }
  }

  private void unlinkRow(int index, long interval) {
    int previousIndex = rows.getLink(index, PREVIOUS_EXPIRY_LINK);
    int nextIndex = rows.getLink(index, NEXT_EXPIRY_LINK);
    if (nextIndex != NO_INDEX) {
      rows.setLink(nextIndex, PREVIOUS_EXPIRY_LINK, previousIndex);
    }
    if (previousIndex != NO_INDEX) {
      rows.setLink(previousIndex, NEXT_EXPIRY_LINK, nextIndex);
    } else if (nextIndex != NO_INDEX) {
      headsByInterval.put(interval, nextIndex);
    } else {
      headsByInterval.remove(interval);
      intervals.remove(interval);
    }
  }
}
