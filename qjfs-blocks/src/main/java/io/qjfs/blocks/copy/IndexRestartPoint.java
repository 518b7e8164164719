package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.common.memory.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A version to which an {@link IndexAdoption} can return the retained index, whenever this process
 * is killed. Call {@link #beginLogging}, {@link #pinVersion} and {@link #encodeHeader}, in this
 * order.
 */
public final class IndexRestartPoint implements AutoCloseable {
  // The record types of the undo log.
  static final int CHANGED_BLOCK = 0;
  static final int NEW_BLOCK = 1;

  private final IndexCopies copies;
  private final IndexPin.Source source;
  private final RecordLog eventLog;
  private final IndexPin pin;
  private final long firstInvalidationCount;

  /** The caller owns both empty logs. */
  IndexRestartPoint(IndexCopies copies, RecordLog undoLog, RecordLog eventLog) {
    this.copies = copies;
    source = copies.source();
    this.eventLog = eventLog;
    firstInvalidationCount = source.registry().getEventLog().getInvalidationCount();
    pin = new IndexPin(source, new LoggedBlocks(undoLog));
  }

  /** From its return, each acknowledged report is either in the rows or in the event log. */
  public void beginLogging() throws IOException {
    source.registry().getEventLog().addLog(eventLog);
    source.accessIndex(copies.reports()::logDeferredReplicas);
    pin.listNodes();
  }

  /** Selects the changes that the listener has received. Call it on the listener's thread. */
  public void pinVersion() {
    pin.pinVersion();
  }

  /** Returns whether a later point would keep the locations of considerably more nodes. */
  public boolean lacksManyNodes() {
    long invalidationCount =
        source.registry().getEventLog().getInvalidationCount() - firstInvalidationCount;
    return IndexAdoption.isLargeShare(
        pin.getNodes().getOmittedCount() + invalidationCount, source.registry().getNodes().size());
  }

  public ByteBuffer encodeHeader() throws IOException {
    byte[] importHeader = pin.encodeHeader();
    IndexTotals totals = IndexTotals.collectTotals(copies);
    int sizeBytes = totals.getSizeBytes() + Long.BYTES + Integer.BYTES + importHeader.length;
    return totals
        .writeTo(CopyFormat.allocateBuffer(sizeBytes))
        .putLong(pin.getLastBlockId())
        .putInt(pin.getNodes().getOmittedCount())
        .put(importHeader)
        .flip();
  }

  @Override
  public void close() {
    pin.close();
    source.registry().getEventLog().removeLog(eventLog);
  }

  private static final class LoggedBlocks implements IndexPin.UndoSink {
    private final RecordLog log;
    private ByteBuffer entry = CopyFormat.allocateBuffer(0);

    LoggedBlocks(RecordLog log) {
      this.log = log;
    }

    @Override
    public synchronized void addBlock(BlockRecord block) {
      entry = CopyFormat.writeEntry(block, entry.clear());
      log.acceptChunk(CHANGED_BLOCK, entry.flip());
    }

    @Override
    public synchronized void addNewBlock(long blockId) {
      entry = CopyFormat.ensureRemaining(entry.clear(), Long.BYTES);
      log.acceptChunk(NEW_BLOCK, entry.putLong(blockId).flip());
    }

    /** The logs of restart points are outside the memory limit, and renewed when they grow. */
    @Override
    public long getSizeBytes() {
      return 0;
    }
  }
}
