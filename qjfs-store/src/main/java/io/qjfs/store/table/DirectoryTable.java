package io.qjfs.store.table;

import static io.qjfs.store.table.DirectoryRow.FIELD_COUNT;
import static io.qjfs.store.table.DirectoryRow.HISTORY;
import static io.qjfs.store.table.DirectoryRow.IDENTITY;
import static io.qjfs.store.table.DirectoryRow.LINKS;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.store.encoding.StoreFormatException;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The {@link DirectoryRow rows} of all directories, indexed by directory number.
 *
 * <p>The sequencer updates rows in place. Before the first update of a row in a version it copies
 * the row to the undo log and stores that position in the row. A version is a log position: a
 * reader whose version precedes a row's position follows the chain of images back. Positions only
 * increase, even on rollback, so a reader never has to retry.
 */
public final class DirectoryTable implements AutoCloseable {
  private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();
  private static final long HASH_MULTIPLIER = 0xbf58476d1ce4e5b9L;

  public final UndoLog undoLog = new UndoLog();

  private final NativeRegion region;
  private final RowReader rows;
  private final int maxDirectory;
  private final List<RowPin> pinnedRows = new ArrayList<>();
  private long latestVersionStart = undoLog.getTailPosition();

  DirectoryTable(long capacityBytes, RegionSource regions) {
    maxDirectory = (int) Math.min(capacityBytes / DirectoryRow.SIZE_BYTES, Integer.MAX_VALUE - 1);
    region = regions.openRegion("directories", (maxDirectory + 1L) * DirectoryRow.SIZE_BYTES);
    rows = newReader();
  }

  public int getMaxDirectory() {
    return maxDirectory;
  }

  /** Returns a field of the latest version. */
  public long getField(int directory, int field) {
    return NativeMemory.getLong(rows.getAddress(directory, field));
  }

  public RowReader newReader() {
    return new RowReader(region.getAddress(), maxDirectory, undoLog);
  }

  public boolean isInUse(int directory) {
    return getField(directory, IDENTITY) != 0;
  }

  public int getParent(int directory) {
    return DirectoryRow.getParent(getField(directory, LINKS));
  }

  public int getRoot(int directory) {
    return DirectoryRow.getRoot(getField(directory, LINKS));
  }

  /** Makes a row writable in the latest version. Not needed while a checkpoint loads. */
  public void beginUpdate(int directory) {
    beginSummaryUpdate(directory);
    long position = DirectoryRow.getUndoPosition(getField(directory, HISTORY));
    publishHistory(directory, position, position);
  }

  /** Like {@link #beginUpdate}, for the summary fields only. */
  void beginSummaryUpdate(int directory) {
    long history = getField(directory, HISTORY);
    long position = DirectoryRow.getUndoPosition(history);
    if (position >= latestVersionStart) {
      return;
    }
    long rowAddress = rows.getAddress(directory, 0);
    for (int i = 0; i < pinnedRows.size(); i++) {
      pinnedRows.get(i).saveIfVisible(directory, position, rowAddress);
    }
    publishHistory(
        directory,
        undoLog.appendRow(directory, rowAddress),
        DirectoryRow.getLastChangeBound(history, LINKS));
  }

  /** Writes a row's history word after all earlier stores and before all later ones. */
  private void publishHistory(int directory, long undoPosition, long lastChangeBound) {
    VarHandle.releaseFence();
    setField(directory, HISTORY, DirectoryRow.packHistory(undoPosition, lastChangeBound));
    VarHandle.releaseFence();
  }

  public void setField(int directory, int field, long value) {
    NativeMemory.putLong(rows.getAddress(directory, field), value);
  }

  void addToField(int directory, int field, long delta) {
    setField(directory, field, getField(directory, field) + delta);
  }

  /** Returns the previous value. For the threads that load a checkpoint. */
  public long addToFieldAtomically(int directory, int field, long delta) {
    return (long)
        LONG.getAndAdd(
            region.getSegment(), rows.getAddress(directory, field) - region.getAddress(), delta);
  }

  // Each writes only its half of the word, because different loading threads may own the halves.
  public void setRoot(int directory, int root) {
    NativeMemory.putInt(rows.getAddress(directory, LINKS), root);
  }

  public void setParent(int directory, int parent) {
    NativeMemory.putInt(rows.getAddress(directory, LINKS) + Integer.BYTES, parent);
  }

  /** Synchronized for the loading threads. Flags are added rarely. */
  public synchronized void addDescendantFlags(int directory, long flags) {
    setField(directory, IDENTITY, getField(directory, IDENTITY) | flags);
  }

  /** Precedes the first write to a row during a load. Thread-safe. */
  public void prepareRow(int directory) {
    region.preparePages((long) directory * DirectoryRow.SIZE_BYTES, DirectoryRow.SIZE_BYTES);
  }

  /** Requires retained memory. */
  void removeRowsFrom(int directory) {
    region.truncateAt((long) directory * DirectoryRow.SIZE_BYTES);
  }

  public void pretouchAfter(int directory) {
    region.pretouchAfter((long) directory * DirectoryRow.SIZE_BYTES);
  }

  /** Starts the empty undo log above the positions that retained rows contain. */
  public void continueAt(long undoLimit) {
    undoLog.skipTo(undoLimit);
    latestVersionStart = undoLimit;
  }

  /** Returns a hash of all fields but the history, which is 0 for a row that was never used. */
  public long hashRow(int directory) {
    long sum = 0;
    for (int field = LINKS; field < FIELD_COUNT; field++) {
      sum = addToHash(sum, getField(directory, field));
    }
    return sum * (2L * directory + 1);
  }

  private long hashImage(long position) {
    long sum = 0;
    for (int field = LINKS; field < FIELD_COUNT; field++) {
      sum = addToHash(sum, undoLog.getField(position, field));
    }
    return sum * (2L * undoLog.getDirectory(position) + 1);
  }

  /** A bijection in each argument, so a change of one field always changes the hash. */
  private static long addToHash(long hash, long value) {
    long product = (hash + value) * HASH_MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }

  /** Returns by how much the latest version has changed the sum of all {@link #hashRow} values. */
  public long hashLatestChanges() {
    long sum = 0;
    for (long position = latestVersionStart; position < undoLog.getTailPosition(); position++) {
      sum += hashRow(undoLog.getDirectory(position)) - hashImage(position);
    }
    return sum;
  }

  /** Throws if a row of a table that was just loaded refers to an image in the undo log. */
  public void checkHistory(int directory) {
    long position = DirectoryRow.getUndoPosition(getField(directory, HISTORY));
    if (position >= latestVersionStart) {
      throw new StoreFormatException(
          "Invalid undo position: directory=%d, position=%d".formatted(directory, position));
    }
  }

  /** Ends the latest version and returns its undo limit. */
  public long sealVersion() {
    latestVersionStart = undoLog.getTailPosition();
    return latestVersionStart;
  }

  /** Restores every row updated since {@code undoLimit}, except for its undo position. */
  public void rollBackTo(long undoLimit, IntConsumer restoredRowConsumer) {
    for (long position = undoLimit; position < undoLog.getTailPosition(); position++) {
      if (undoLog.getPreviousPosition(position) < undoLimit) {
        int directory = undoLog.getDirectory(position);
        for (int field = LINKS; field < FIELD_COUNT; field++) {
          setField(directory, field, undoLog.getField(position, field));
        }
        restoredRowConsumer.accept(directory);
      }
    }
  }

  /** Preserves the rows of a version independently of the undo log, until {@link #unpinRows}. */
  public void pinRows(RowPin pinned) {
    for (long position = pinned.undoLimit; position < undoLog.getTailPosition(); position++) {
      pinned.saveIfVisible(undoLog, position);
    }
    pinnedRows.add(pinned);
  }

  public void unpinRows(RowPin pinned) {
    if (pinnedRows.remove(pinned)) {
      pinned.close();
    }
  }

  @Override
  public void close() {
    pinnedRows.forEach(RowPin::close);
    region.close();
  }
}
