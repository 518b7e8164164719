package io.qjfs.store.table;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;

/** The directory rows of a snapshot, which other threads read while the table changes. */
public final class PinnedRows extends RowPin {
  private final RowReader table;

  /** An image number (0 for none) per directory, followed by the images. */
  private final NativeRegion region;

  private int imageCount;

  public PinnedRows(RowReader table, long undoLimit, int directoryLimit) {
    super(undoLimit, directoryLimit);
    this.table = table;
    region =
        NativeRegion.reserveSparse(
            (long) directoryLimit * (Integer.BYTES + DirectoryRow.SIZE_BYTES));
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

  @Override
  void saveImage(int directory, long[] image) {
    NativeMemory.putInt(getIndexAddress(directory), ++imageCount);
    long address = getImageAddress(imageCount);
    for (int field = 0; field < image.length; field++) {
      NativeMemory.putLong(address + (long) field * Long.BYTES, image[field]);
    }
  }

  private long getIndexAddress(int directory) {
    return region.getAddress() + (long) directory * Integer.BYTES;
  }

  private long getImageAddress(int imageNumber) {
    return getIndexAddress(getDirectoryLimit()) + (imageNumber - 1L) * DirectoryRow.SIZE_BYTES;
  }

  @Override
  public void close() {
    region.closeInBackground();
  }
}
