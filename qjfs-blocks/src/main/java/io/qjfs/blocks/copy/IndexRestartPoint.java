package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.report.ReportScheduler;
import io.qjfs.common.memory.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A version to which an {@link IndexAdoption} can return the retained index, whenever this process
 * is killed. Call {@link #beginLogging}, {@link #pinVersion} and {@link #encodeHeader}, in this
 * order.
 */
public final class IndexRestartPoint implements AutoCloseable {
  private final IndexPin.Source source;
  private final ReportScheduler reports;
  private final RecordLog eventLog;
  private final IndexPin pin;

  /** The caller owns both empty logs. */
  public IndexRestartPoint(
      IndexPin.Source source, ReportScheduler reports, RecordLog undoLog, RecordLog eventLog) {
    this.source = source;
    this.reports = reports;
    this.eventLog = eventLog;
    pin = new IndexPin(source, new LoggedBlocks(undoLog));
  }

  /** From its return, each acknowledged report is either in the rows or in the event log. */
  public void beginLogging() throws IOException {
    source.registry().getEventLog().addLog(eventLog);
    source.accessIndex(reports::logDeferredReplicas);
    pin.listNodes();
  }

  /** Selects the changes that the listener has received. Call it on the listener's thread. */
  public void pinVersion() {
    pin.pinVersion();
  }

  /** Returns whether a later point would keep the locations of considerably more nodes. */
  public boolean lacksManyNodes() {
    return IndexAdoption.isLargeShare(
        pin.getNodes().getOmittedCount(), source.registry().getNodes().size());
  }

  public ByteBuffer encodeHeader() throws IOException {
    byte[] importHeader = pin.encodeHeader();
    return CopyFormat.allocateBuffer(Long.BYTES + Integer.BYTES + importHeader.length)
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
      log.acceptChunk(0, entry.flip());
    }

    /** The logs of restart points are outside the memory limit, and renewed when they grow. */
    @Override
    public long getSizeBytes() {
      return 0;
    }
  }
}
