package io.qjfs.store.chunk;

import io.qjfs.store.encoding.Dictionary;
import java.util.Arrays;

/** Maps a dictionary's indexes to those of the chunk that is being written. Not thread-safe. */
final class ChunkIndexes {
  private int[] chunkIndexes = new int[0];
  private int definitionCount;

  /** Assigns the chunk's next index unless it has one. Returns whether it must be defined now. */
  boolean addIfAbsent(int dictionaryIndex) {
    if (dictionaryIndex >= chunkIndexes.length) {
      chunkIndexes = Arrays.copyOf(chunkIndexes, 2 * dictionaryIndex + 1);
    }
    boolean isNew = dictionaryIndex != Dictionary.ABSENT && chunkIndexes[dictionaryIndex] == 0;
    if (isNew) {
      chunkIndexes[dictionaryIndex] = ++definitionCount;
    }
    return isNew;
  }

  int getChunkIndex(int dictionaryIndex) {
    return chunkIndexes[dictionaryIndex];
  }

  void clear() {
    Arrays.fill(chunkIndexes, 0);
    definitionCount = 0;
  }
}
