package io.qjfs.store.table;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;

/**
 * The directory rows of a snapshot. The sequencer saves a row here before its first update, so a
 * snapshot costs at most one image per directory however long it lives.
 */
public final class PinnedRows implements AutoCloseable {
  private final RowReader table;
  private final long undoLimit;
  private final int directoryLimit;

  /** An image number (0 for none) per directory, followed by the images. */
  private final NativeRegion region;

  private int imageCount;

  PinnedRows(RowReader table, long undoLimit, int directoryLimit) {
    this.table = table;
    this.undoLimit = undoLimit;
    this.directoryLimit = directoryLimit;
    region =
        NativeRegion.reserveSparse(
            (long) directoryLimit * (Integer.BYTES + DirectoryRow.SIZE_BYTES));
  }

  /** Returns a bound above every directory number in the snapshot. */
  public int getDirectoryLimit() {
    return directoryLimit;
  }

  /** Any thread. */
  public long getField(int directory, int field) {
    long value = NativeMemory.getLong(table.getAddress(directory, field));
    if (DirectoryRow.getUndoPosition(table.acquireHistory(directory)) < undoLimit) {
      return value;
    }
    long image = getImageAddress(NativeMemory.getInt(getIndexAddress(directory)));
    return NativeMemory.getLong(image + (long) field * Long.BYTES);
  }

  void saveIfVisible(int directory, long undoPosition, long rowAddress) {
    if (isVisible(directory, undoPosition)) {
      NativeMemory.copyBytes(rowAddress, allocateImage(directory), DirectoryRow.SIZE_BYTES);
    }
  }

  void saveIfVisible(UndoLog log, long position) {
    int directory = log.getDirectory(position);
    if (isVisible(directory, log.getPreviousPosition(position))) {
      long image = allocateImage(directory);
      for (int field = 0; field < DirectoryRow.FIELD_COUNT; field++) {
        NativeMemory.putLong(image + (long) field * Long.BYTES, log.getField(position, field));
      }
    }
  }

  private boolean isVisible(int directory, long undoPosition) {
    return undoPosition < undoLimit && directory < directoryLimit;
  }

  private long allocateImage(int directory) {
    NativeMemory.putInt(getIndexAddress(directory), ++imageCount);
    return getImageAddress(imageCount);
  }

  private long getIndexAddress(int directory) {
    return region.getAddress() + (long) directory * Integer.BYTES;
  }

  private long getImageAddress(int imageNumber) {
    return getIndexAddress(directoryLimit) + (imageNumber - 1L) * DirectoryRow.SIZE_BYTES;
  }

  @Override
  public void close() {
    region.closeInBackground();
  }
}
