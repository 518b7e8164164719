package io.qjfs.store.encoding;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Hash map from non-zero longs, for one writer and lock-free readers. Unlike {@code
 * ConcurrentHashMap} it reaches a value without dereferencing a node and a boxed key.
 *
 * <p>A slot keeps its key after a removal, until the table is rebuilt. A reader sees every change
 * that happened before its call, and may see later ones.
 */
public final class SingleWriterLongMap<V> {
  private static final int MIN_CAPACITY = 64;
  private static final long EMPTY_KEY = 0;
  private static final long FIBONACCI_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private record Table<V>(AtomicLongArray keys, AtomicReferenceArray<@Nullable V> values) {
    Table(int capacity) {
      this(new AtomicLongArray(capacity), new AtomicReferenceArray<@Nullable V>(capacity));
    }

    int getHomeSlot(long key) {
      return (int) ((key * FIBONACCI_MULTIPLIER) >>> Long.numberOfLeadingZeros(keys.length() - 1));
    }

    /** Returns the slot that holds {@code key}, or the empty slot where it belongs. */
    int findSlot(long key) {
      int mask = keys.length() - 1;
      int slot = getHomeSlot(key);
      for (long found; (found = keys.getOpaque(slot)) != key && found != EMPTY_KEY; ) {
        slot = (slot + 1) & mask;
      }
      return slot;
    }
  }

  private volatile Table<V> table = new Table<>(MIN_CAPACITY);
  private int usedSlotCount;
  private int valueCount;
  private long collisionCount;

  public @Nullable V getValue(long key) {
    Table<V> current = table;
    int slot = current.findSlot(key);
    // An empty slot may meanwhile have been taken by another key.
    return current.keys.getOpaque(slot) == key ? current.values.getAcquire(slot) : null;
  }

  /** Loads a key's slot into the cache, and returns a value that depends on the loads. */
  public long prefetchSlot(long key) {
    Table<V> current = table;
    int slot = current.getHomeSlot(key);
    return current.keys.getPlain(slot) + (current.values.getPlain(slot) == null ? 0 : 1);
  }

  public void putValue(long key, V value) {
    if (key == EMPTY_KEY) {
      throw new IllegalArgumentException("key must not be 0");
    }
    if (2 * usedSlotCount >= table.keys.length()) {
      rebuildTable(6 * valueCount);
    }
    Table<V> current = table;
    int slot = current.findSlot(key);
    if (current.keys.getPlain(slot) == EMPTY_KEY) {
      current.keys.setOpaque(slot, key);
      usedSlotCount++;
      collisionCount += (slot - current.getHomeSlot(key)) & (current.keys.length() - 1);
    }
    valueCount += current.values.getPlain(slot) == null ? 1 : 0;
    current.values.setRelease(slot, value);
  }

  /** Returns how many slots of other keys all insertions have probed. Writer only. */
  public long getCollisionCount() {
    return collisionCount;
  }

  public void removeKey(long key) {
    Table<V> current = table;
    int slot = current.findSlot(key);
    valueCount -= current.values.getPlain(slot) == null ? 0 : 1;
    current.values.setRelease(slot, null);
  }

  /** Visits the keys until {@code visitor} returns false. */
  public void forEachKey(LongPredicate visitor) {
    Table<V> current = table;
    for (int slot = 0; slot < current.keys.length(); slot++) {
      if (current.values.getAcquire(slot) != null && !visitor.test(current.keys.getOpaque(slot))) {
        return;
      }
    }
  }

  /**
   * Must precede the insertion of many keys in the order of {@link #forEachKey}. In a smaller table
   * they would form one probe sequence.
   */
  public void reserveCapacity(int addedCount) {
    rebuildTable(4 * (valueCount + addedCount));
  }

  private void rebuildTable(int maxCapacity) {
    Table<V> oldTable = table;
    Table<V> newTable = new Table<>(Math.max(MIN_CAPACITY, Integer.highestOneBit(maxCapacity)));
    for (int oldSlot = 0; oldSlot < oldTable.keys.length(); oldSlot++) {
      V value = oldTable.values.getPlain(oldSlot);
      if (value != null) {
        long key = oldTable.keys.getPlain(oldSlot);
        int newSlot = newTable.findSlot(key);
        newTable.keys.setPlain(newSlot, key);
        newTable.values.setPlain(newSlot, value);
      }
    }
    usedSlotCount = valueCount;
    table = newTable;
  }
}
