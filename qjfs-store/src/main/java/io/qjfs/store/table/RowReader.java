package io.qjfs.store.table;

import io.qjfs.common.memory.NativeMemory;
import java.lang.invoke.VarHandle;

/**
 * Reads the {@link DirectoryTable}. Thread-safe, but each reader has its own instance, so that
 * these fields share no cache line with fields that the sequencer writes.
 */
public final class RowReader {
  private final long baseAddress;
  private final int maxDirectory;
  private final UndoLog undoLog;

  RowReader(long baseAddress, int maxDirectory, UndoLog undoLog) {
    this.baseAddress = baseAddress;
    this.maxDirectory = maxDirectory;
    this.undoLog = undoLog;
  }

  public long getAddress(int directory, int field) {
    if (directory < 0 || directory > maxDirectory) {
      throw new IllegalArgumentException("Directory number is out of range: " + directory);
    }
    return baseAddress + (long) directory * DirectoryRow.SIZE_BYTES + (long) field * Long.BYTES;
  }

  /** Returns a field as it was when the undo log ended at {@code undoLimit}. */
  public long getFieldBefore(long undoLimit, int directory, int field) {
    long value = NativeMemory.getLong(getAddress(directory, field));
    long history = acquireHistory(directory);
    return DirectoryRow.getLastChangeBound(history, field) < undoLimit
        ? value
        : undoLog.findField(DirectoryRow.getUndoPosition(history), undoLimit, field);
  }

  /** Reads a row's history word after all earlier loads and before all later ones. */
  long acquireHistory(int directory) {
    VarHandle.loadLoadFence();
    long history = NativeMemory.getLong(getAddress(directory, DirectoryRow.HISTORY));
    VarHandle.loadLoadFence();
    return history;
  }
}
