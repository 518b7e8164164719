package io.qjfs.blocks.copy;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.table.BlockTable;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of the index's blocks, while edits and reports go on. Each block is passed to an undo
 * log before an edit changes or removes it. Each location is as of some time after the version.
 */
public final class IndexPin implements IndexUpdateQueue.BlockPreserver, AutoCloseable {
  /** The parts of the block layer that a pin reads. */
  public record Source(
      ServiceClock clock,
      NodeRegistry registry,
      BlockIndex index,
      IndexLifecycle lifecycle,
      IndexUpdateQueue updates,
      LocationCoverage coverage,
      FailedAppends failedAppends) {
    void accessIndex(Runnable task) throws IOException {
      if (!lifecycle.runIfOpen(task)) {
        throw new IOException("The block index is closed");
      }
    }
  }

  /** Receives blocks as they were before an edit. Thread-safe. */
  interface UndoSink {
    void addBlock(BlockRecord block);

    default void addNewBlock(long blockId) {}

    long getSizeBytes();
  }

  private final Source source;
  private final UndoSink undoLog;
  private volatile IndexUpdateQueue.@Nullable Pin pin;
  private CopiedNodes nodes = new CopiedNodes(List.of(), List.of());

  // Set by encodeHeader.
  private long pageCount;
  private int[] wrapValues = new int[0];

  IndexPin(Source source, UndoSink undoLog) {
    this.source = source;
    this.undoLog = undoLog;
  }

  /** Saves {@link #pinVersion} this work, if later changes of the nodes are logged. */
  void listNodes() {
    nodes =
        new CopiedNodes(
            source.registry().getNodes(),
            source.coverage().getOmittedNodes(),
            source.clock().getTimeMillis());
  }

  /** Selects the changes that the listener has received. Call it on the listener's thread. */
  void pinVersion() {
    if (!nodes.hasAllOf(source.registry().getNodes())) {
      listNodes();
    }
    pin = source.updates().addPin(this);
  }

  @Override
  public void preserveBlock(long blockId, BlockRecord block) {
    if (blockId <= getLastBlockId() && source.index().snapshotBlock(blockId, block)) {
      nodes.filterReplicas(block);
      undoLog.addBlock(block);
    }
  }

  @Override
  public void recordAddition(long blockId) {
    undoLog.addNewBlock(blockId);
  }

  @Override
  public long getUndoBytes() {
    return undoLog.getSizeBytes();
  }

  private IndexUpdateQueue.Pin getPin() {
    return Objects.requireNonNull(pin, "pinVersion was not called");
  }

  long getLastBlockId() {
    return getPin().lastBlockId();
  }

  CopiedNodes getNodes() {
    return nodes;
  }

  long getPageCount() {
    return pageCount;
  }

  int[] getWrapValues() {
    return wrapValues;
  }

  /** Brings the index up to the version, and returns the header of an {@link IndexImport}. */
  byte[] encodeHeader() throws IOException {
    BlockTable table = source.index().getTable();
    source.accessIndex(
        () -> {
          source.updates().applyChangesAndRemovals();
          wrapValues = table.getHighWrapCounts().getValues();
        });
    pageCount = table.getSlotLimit() / BlockTable.PAGE_SLOTS;
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    output.writeInt(CopyFormat.VERSION);
    output.writeLong(getPin().idDigest());
    output.writeLong(pageCount);
    output.writeBoolean(source.coverage().hasInitialReports());
    output.writeInt(wrapValues.length);
    for (int value : wrapValues) {
      output.writeInt(value);
    }
    nodes.writeTo(output);
    nodes.writeOpenReplicas(output, source.failedAppends());
    return bytes.toByteArray();
  }

  @Override
  public void close() {
    source.updates().removePin(this);
  }
}
