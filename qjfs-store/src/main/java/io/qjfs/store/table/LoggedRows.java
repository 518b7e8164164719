package io.qjfs.store.table;

import io.qjfs.common.memory.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The directory rows of a restart point, which only the next process reads. */
public final class LoggedRows extends RowPin {
  private final RecordLog log;

  /** The directory number, and the fields from {@link DirectoryRow#LINKS} on. */
  private final ByteBuffer record =
      ByteBuffer.allocate(DirectoryRow.SIZE_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  /** The caller owns {@code log}. */
  public LoggedRows(RecordLog log, long undoLimit, int directoryLimit) {
    super(undoLimit, directoryLimit);
    this.log = log;
  }

  @Override
  void saveImage(int directory, long[] image) {
    record.clear().putInt(directory);
    for (int field = DirectoryRow.LINKS; field < image.length; field++) {
      record.putLong(image[field]);
    }
    log.acceptChunk(0, record.flip());
  }

  /** Returns the rows of a retained table to the pinned version, as if never updated. */
  public static void restoreRows(RecordLog log, int directoryLimit, DirectoryTable table)
      throws IOException {
    table.removeRowsFrom(directoryLimit);
    log.readRecords(
        (_, image) -> {
          int directory = image.getInt();
          table.setField(directory, DirectoryRow.HISTORY, 0);
          for (int field = DirectoryRow.LINKS; field < DirectoryRow.FIELD_COUNT; field++) {
            table.setField(directory, field, image.getLong());
          }
        });
  }

  @Override
  public void close() {}
}
