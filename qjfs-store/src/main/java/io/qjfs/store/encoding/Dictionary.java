package io.qjfs.store.encoding;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Bounded, append-only map from byte strings to dense indexes and decoded values. Index 0 means
 * absent, and callers then store the bytes inline. Thread-safe; lookups take no lock.
 */
public final class Dictionary<T> {
  public static final int ABSENT = 0;

  private static final int INITIAL_CAPACITY = 16;
  private static final long INDEX_MASK = (1 << 24) - 1;
  private static final long MAX_AVERAGE_KEY_BYTES = 64;

  private final int maxIndex;
  private final Function<byte[], T> decoder;

  /** Open addressing. A slot holds the high bits of the key's hash and the index. */
  private volatile AtomicLongArray slots = new AtomicLongArray(2 * INITIAL_CAPACITY);

  // An element is published by the slot that holds its index, or by the version that refers to it.
  private volatile byte[][] keys = new byte[INITIAL_CAPACITY][];
  private volatile Object[] values = new Object[INITIAL_CAPACITY];
  private volatile boolean isFull;
  private int lastIndex;
  private long keyBytes;

  public Dictionary(int maxIndex, Function<byte[], T> decoder) {
    this.maxIndex = maxIndex;
    this.decoder = decoder;
  }

  /** One thread's access to the values by index, which avoids this object's cache line. */
  public static final class Reader<T> implements IntFunction<T> {
    private final Dictionary<T> dictionary;
    private Object[] values;

    private Reader(Dictionary<T> dictionary) {
      this.dictionary = dictionary;
      values = dictionary.values;
    }

    @Override
    @SuppressWarnings("unchecked")
    public T apply(int index) {
      // The dictionary replaces its array only when it is full.
      if (index >= values.length) {
        values = dictionary.values;
      }
      return (T) values[index];
    }
  }

  public Reader<T> newReader() {
    return new Reader<>(this);
  }

  @SuppressWarnings("unchecked")
  public T getValue(int index) {
    return (T) values[index];
  }

  /** Returns the index of a key whose {@link Hashing#mixBytes} with seed 0 is {@code hash}. */
  int findIndex(long hash, byte[] bytes, int offset, int length) {
    int index = findProbableIndex(hash);
    byte[] key = keys[index];
    return index != ABSENT && Arrays.equals(key, 0, key.length, bytes, offset, offset + length)
        ? index
        : ABSENT;
  }

  /** Returns the index of the one key whose hash has the same high 40 bits, if any. */
  public int findProbableIndex(long hash) {
    AtomicLongArray table = slots;
    int mask = table.length() - 1;
    for (int i = getHomeSlot(hash, mask); ; i = (i + 1) & mask) {
      long slot = table.getAcquire(i);
      if (slot == 0 || ((slot ^ hash) & ~INDEX_MASK) == 0) {
        return (int) (slot & INDEX_MASK);
      }
    }
  }

  /** Loads a hash's slot into the cache and returns it. */
  public long prefetchSlot(long hash) {
    AtomicLongArray table = slots;
    return table.getPlain(getHomeSlot(hash, table.length() - 1));
  }

  public boolean isFull() {
    return isFull;
  }

  public synchronized int getLastIndex() {
    return lastIndex;
  }

  /** Returns a key. The caller must not modify the array. */
  public byte[] getKey(int index) {
    return keys[index];
  }

  /**
   * Like {@link #findIndex}, but adds an absent key unless the dictionary is full or the hash
   * collides.
   */
  public int internKey(long hash, byte[] bytes, int offset, int length) {
    int index = findIndex(hash, bytes, offset, length);
    return index != ABSENT || isFull ? index : addKey(hash, bytes, offset, length);
  }

  public void writeKeys(ByteWriter output) {
    int keyCount = getLastIndex();
    output.writeVarint(keyCount);
    for (int index = 1; index <= keyCount; index++) {
      output.writeByteString(keys[index]);
    }
  }

  /** Gives an empty dictionary the indexes of the one that wrote {@code input}. */
  public void readKeys(ByteReader input) {
    int keyCount = input.readLength();
    for (int index = 1; index <= keyCount; index++) {
      byte[] key = input.readByteString();
      if (internKey(Hashing.mixBytes(0, key), key, 0, key.length) != index) {
        throw new StoreFormatException(
            "A dictionary exceeds this server's heap share: keyCount=%d, maxIndex=%d"
                .formatted(keyCount, maxIndex));
      }
    }
  }

  private synchronized int addKey(long hash, byte[] bytes, int offset, int length) {
    int index = findIndex(hash, bytes, offset, length);
    if (isFull || findProbableIndex(hash) != ABSENT) {
      return index;
    }
    byte[] key = Arrays.copyOfRange(bytes, offset, offset + length);
    T value = decoder.apply(key);
    index = ++lastIndex;
    if (index == keys.length) {
      growTables();
    }
    keys[index] = key;
    values[index] = value;
    insertSlot(slots, (hash & ~INDEX_MASK) | index);
    keyBytes += length;
    isFull = index == maxIndex || keyBytes > MAX_AVERAGE_KEY_BYTES * maxIndex;
    return index;
  }

  private void growTables() {
    int capacity = 2 * keys.length;
    keys = Arrays.copyOf(keys, capacity);
    values = Arrays.copyOf(values, capacity);
    AtomicLongArray oldSlots = slots;
    AtomicLongArray newSlots = new AtomicLongArray(2 * capacity);
    for (int i = 0; i < oldSlots.length(); i++) {
      if (oldSlots.getPlain(i) != 0) {
        insertSlot(newSlots, oldSlots.getPlain(i));
      }
    }
    slots = newSlots;
  }

  private static void insertSlot(AtomicLongArray table, long slot) {
    int mask = table.length() - 1;
    int i = getHomeSlot(slot, mask);
    while (table.getPlain(i) != 0) {
      i = (i + 1) & mask;
    }
    table.setRelease(i, slot);
  }

  private static int getHomeSlot(long hash, int mask) {
    return (int) (hash >>> 32) & mask;
  }
}
