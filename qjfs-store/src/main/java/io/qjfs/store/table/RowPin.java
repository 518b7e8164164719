package io.qjfs.store.table;

import io.qjfs.common.memory.NativeMemory;

/**
 * Keeps the directory rows of one version. The sequencer saves a row before its first update, so a
 * pin costs at most one image per directory however long it lives.
 */
public abstract class RowPin implements AutoCloseable {
  final long undoLimit;
  private final int directoryLimit;
  private final long[] fields = new long[DirectoryRow.FIELD_COUNT];

  RowPin(long undoLimit, int directoryLimit) {
    this.undoLimit = undoLimit;
    this.directoryLimit = directoryLimit;
  }

  /** Returns a bound above every directory number in the version. */
  public final int getDirectoryLimit() {
    return directoryLimit;
  }

  final void saveIfVisible(int directory, long undoPosition, long rowAddress) {
    if (isVisible(directory, undoPosition)) {
      for (int field = 0; field < fields.length; field++) {
        fields[field] = NativeMemory.getLong(rowAddress + (long) field * Long.BYTES);
      }
      saveImage(directory, fields);
    }
  }

  final void saveIfVisible(UndoLog log, long position) {
    int directory = log.getDirectory(position);
    if (isVisible(directory, log.getPreviousPosition(position))) {
      for (int field = 0; field < fields.length; field++) {
        fields[field] = log.getField(position, field);
      }
      saveImage(directory, fields);
    }
  }

  private boolean isVisible(int directory, long undoPosition) {
    return undoPosition < undoLimit && directory < directoryLimit;
  }

  /** {@code image} is reused afterwards. */
  abstract void saveImage(int directory, long[] image);

  @Override
  public abstract void close();
}
