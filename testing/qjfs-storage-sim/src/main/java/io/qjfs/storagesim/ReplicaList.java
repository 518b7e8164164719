package io.qjfs.storagesim;

import java.util.Arrays;
import org.agrona.collections.LongHashSet;

/** Growable list of (block ID, stamp, length, 2-bit tag) in 24 bytes each. Not thread-safe. */
final class ReplicaList {
  private static final int ENTRY_WORDS = 3;
  private static final int TAG_BITS = 2;
  private static final int INITIAL_WORDS = 4 * ENTRY_WORDS;
  private static final int MAXIMUM_RETAINED_WORDS = 256 * ENTRY_WORDS;

  private long[] words = new long[INITIAL_WORDS];
  private int size;

  int getSize() {
    return size;
  }

  long getBlockId(int index) {
    return words[index * ENTRY_WORDS];
  }

  long getStamp(int index) {
    return words[index * ENTRY_WORDS + 1];
  }

  long getLength(int index) {
    return words[index * ENTRY_WORDS + 2] >>> TAG_BITS;
  }

  int getTag(int index) {
    return (int) words[index * ENTRY_WORDS + 2] & ((1 << TAG_BITS) - 1);
  }

  /** Returns an entry whose tag is a {@link ReplicaState} ordinal. */
  Replica getReplica(int index) {
    return new Replica(
        getBlockId(index),
        getStamp(index),
        getLength(index),
        ReplicaState.fromOrdinal(getTag(index)));
  }

  void setEntry(int index, long blockId, long stamp, long length, int tag) {
    words[index * ENTRY_WORDS] = blockId;
    words[index * ENTRY_WORDS + 1] = stamp;
    words[index * ENTRY_WORDS + 2] = (length << TAG_BITS) | tag;
  }

  void insertEntry(int index, long blockId, long stamp, long length, int tag) {
    if ((size + 1) * ENTRY_WORDS > words.length) {
      words = Arrays.copyOf(words, words.length + words.length / 2);
    }
    int offset = index * ENTRY_WORDS;
    System.arraycopy(words, offset, words, offset + ENTRY_WORDS, (size++ - index) * ENTRY_WORDS);
    setEntry(index, blockId, stamp, length, tag);
  }

  void appendEntry(long blockId, long stamp, long length, int tag) {
    insertEntry(size, blockId, stamp, length, tag);
  }

  void removePrefix(int count) {
    size -= count;
    System.arraycopy(words, count * ENTRY_WORDS, words, 0, size * ENTRY_WORDS);
    if (size == 0 && words.length > MAXIMUM_RETAINED_WORDS) {
      words = new long[INITIAL_WORDS];
    }
  }

  /** In a list sorted by block ID, returns the first index whose ID is at least {@code blockId}. */
  int findLowerBound(long blockId) {
    // New blocks have the highest IDs.
    int low = size > 0 && getBlockId(size - 1) < blockId ? size : 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getBlockId(middle) < blockId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Keeps only the last entry of each block. */
  void removeSupersededEntries() {
    LongHashSet laterIds = new LongHashSet(size);
    int firstKeptIndex = size;
    for (int index = size - 1; index >= 0; index--) {
      if (laterIds.add(getBlockId(index))) {
        System.arraycopy(
            words, index * ENTRY_WORDS, words, --firstKeptIndex * ENTRY_WORDS, ENTRY_WORDS);
      }
    }
    removePrefix(firstKeptIndex);
  }

  ReplicaList copyWithoutTag(int excludedTag) {
    var copy = new ReplicaList();
    for (int index = 0; index < size; index++) {
      if (getTag(index) != excludedTag) {
        copy.appendEntry(getBlockId(index), getStamp(index), getLength(index), getTag(index));
      }
    }
    return copy;
  }
}
