package io.qjfs.store.table;

import io.qjfs.store.inode.NamespaceView;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Indexes derived from the latest directory rows: which numbers are in use, and which directories
 * are the roots of removed subtrees. Sequencer only.
 */
public final class DirectoryNumbers {
  private static final int WORD_SHIFT = 6;
  private static final int LEVEL_COUNT = 6;

  private final DirectoryTable table;
  private final NavigableSet<Integer> detachedRoots = new TreeSet<>();

  /** Level 0 has a bit per used number. Each higher level has a bit per full word below it. */
  private final long[][] bitmaps = new long[LEVEL_COUNT][1];

  private int directoryLimit;
  private int usedCount;

  public DirectoryNumbers(DirectoryTable table) {
    this.table = table;
  }

  /** Updates the indexes after a row was added, detached, freed or restored. */
  public void refreshDirectory(int directory) {
    boolean isInUse = table.isInUse(directory);
    usedCount +=
        (isInUse ? 1 : 0) - (int) ((getWord(0, directory >>> WORD_SHIFT) >>> directory) & 1);
    setBit(0, directory, isInUse);
    if (isInUse
        && directory != NamespaceView.ROOT_DIRECTORY
        && table.getParent(directory) == NamespaceView.NO_DIRECTORY) {
      detachedRoots.add(directory);
    } else if (!detachedRoots.isEmpty()) {
      detachedRoots.remove(directory);
    }
    directoryLimit = Math.max(directoryLimit, directory + 1);
  }

  public int findFreeAfter(int directory) {
    return findClearBit(0, directory + 1);
  }

  /** Returns a bound above every number that was ever in use. */
  public int getDirectoryLimit() {
    return directoryLimit;
  }

  public int getUsedCount() {
    return usedCount;
  }

  public int getDetachedCount() {
    return detachedRoots.size();
  }

  public Stream<Integer> streamDetached() {
    return detachedRoots.stream();
  }

  public int getLowestDetached() {
    return detachedRoots.first();
  }

  private void setBit(int level, int index, boolean value) {
    int wordIndex = index >>> WORD_SHIFT;
    if (wordIndex >= bitmaps[level].length) {
      bitmaps[level] = Arrays.copyOf(bitmaps[level], 2 * wordIndex);
    }
    long oldWord = bitmaps[level][wordIndex];
    long newWord = value ? oldWord | (1L << index) : oldWord & ~(1L << index);
    bitmaps[level][wordIndex] = newWord;
    if ((oldWord == -1) != (newWord == -1)) {
      setBit(level + 1, wordIndex, value);
    }
  }

  private int findClearBit(int level, int fromIndex) {
    int wordIndex = fromIndex >>> WORD_SHIFT;
    long clearBits = ~getWord(level, wordIndex) & (-1L << fromIndex);
    if (clearBits == 0) {
      wordIndex = findClearBit(level + 1, wordIndex + 1);
      clearBits = ~getWord(level, wordIndex);
    }
    return (wordIndex << WORD_SHIFT) + Long.numberOfTrailingZeros(clearBits);
  }

  private long getWord(int level, int wordIndex) {
    return wordIndex < bitmaps[level].length ? bitmaps[level][wordIndex] : 0;
  }
}
