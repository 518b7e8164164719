package io.qjfs.store.table;

import static io.qjfs.store.table.DirectoryRow.FIELD_COUNT;
import static io.qjfs.store.table.DirectoryRow.HISTORY;

import io.qjfs.common.memory.NativeMemory;

/** Ring buffer of earlier images of directory rows. Only {@link #findField} is thread-safe. */
public final class UndoLog {
  private static final int INITIAL_CAPACITY = 16;
  private static final int MAX_IDLE_CAPACITY = 1 << 14;

  /** Replaced as a whole when resized. A replaced array is never written again. */
  private volatile long[] images = new long[INITIAL_CAPACITY * FIELD_COUNT];

  private int[] directories = new int[INITIAL_CAPACITY];

  // Position 0 stands for a row that was never updated.
  private long headPosition = 1;
  private long tailPosition = 1;

  void skipTo(long position) {
    headPosition = position;
    tailPosition = position;
  }

  public long getTailPosition() {
    return tailPosition;
  }

  /** Copies the row at {@code rowAddress} and returns the position of the image. */
  long appendRow(int directory, long rowAddress) {
    if (tailPosition - headPosition == directories.length) {
      resizeArrays(2 * directories.length);
    }
    long[] array = images;
    int offset = getOffset(array, tailPosition);
    for (int field = 0; field < FIELD_COUNT; field++) {
      array[offset + field] = NativeMemory.getLong(rowAddress + (long) field * Long.BYTES);
    }
    directories[offset / FIELD_COUNT] = directory;
    return tailPosition++;
  }

  int getDirectory(long position) {
    return directories[(int) position & (directories.length - 1)];
  }

  long getField(long position, int field) {
    long[] array = images;
    return array[getOffset(array, position) + field];
  }

  /** Returns the position of the next older image of the same row. */
  long getPreviousPosition(long position) {
    return DirectoryRow.getUndoPosition(getField(position, HISTORY));
  }

  /** Follows the images from {@code position} to the one that was current at {@code undoLimit}. */
  long findField(long position, long undoLimit, int field) {
    long[] array = images;
    long current = position;
    while (true) {
      int offset = getOffset(array, current);
      long previous = DirectoryRow.getUndoPosition(array[offset + HISTORY]);
      if (previous < undoLimit) {
        return array[offset + field];
      }
      if (previous >= current) {
        throw new IllegalStateException("Undo image was overwritten: position=" + current);
      }
      current = previous;
    }
  }

  public void discardBefore(long position) {
    headPosition = position;
    if (directories.length > MAX_IDLE_CAPACITY && tailPosition - position < MAX_IDLE_CAPACITY / 8) {
      resizeArrays(MAX_IDLE_CAPACITY);
    }
  }

  private void resizeArrays(int capacity) {
    long[] oldImages = images;
    long[] newImages = new long[Math.multiplyExact(capacity, FIELD_COUNT)];
    int[] newDirectories = new int[capacity];
    for (long position = headPosition; position < tailPosition; position++) {
      int offset = getOffset(newImages, position);
      System.arraycopy(oldImages, getOffset(oldImages, position), newImages, offset, FIELD_COUNT);
      newDirectories[offset / FIELD_COUNT] = getDirectory(position);
    }
    directories = newDirectories;
    images = newImages;
  }

  private static int getOffset(long[] array, long position) {
    return ((int) position * FIELD_COUNT) & (array.length - 1);
  }
}
