package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeEventLog;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.report.ReplicaUpdater;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.common.memory.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Returns the index that an earlier process has left to its {@link IndexRestartPoint}. This is an
 * {@link IndexImport} whose rows are already in place, followed by the logged reports, which stand
 * for the queues that nodes keep for the receiver of a copy.
 *
 * <p>A kill can tear only a row that was locked. If an edit was changing it, the undo log has it.
 * If an incremental report was, that report is unacknowledged and is sent again. A full report
 * invalidates its node first. After a failure, the {@code BlockManager} must be closed.
 */
public final class IndexAdoption implements AutoCloseable {
  /** With more than one in this many nodes invalidated, their reports cost more than a copy. */
  private static final int INVALIDATED_DIVISOR = 10;

  /** This many reports take seconds. */
  private static final int MAX_CHEAP_REPORT_COUNT = 32;

  private final NodeRegistry registry;
  private final BlockIndex index;
  private final BlockTable table;
  private final IndexCopies copies;
  private final IndexTotals totals;
  private final ReplicaUpdater updater;
  private final IndexImport indexImport;
  private final RecordLog undoLog;
  private final RecordLog eventLog;
  private final long lastBlockId;
  private final int omittedNodeCount;

  IndexAdoption(IndexCopies copies, ByteBuffer header, RecordLog undoLog, RecordLog eventLog)
      throws IOException {
    registry = copies.source().registry();
    index = copies.source().index();
    updater = copies.updater();
    this.undoLog = undoLog;
    this.eventLog = eventLog;
    table = index.getTable();
    this.copies = copies;
    totals = IndexTotals.readFrom(header.order(ByteOrder.LITTLE_ENDIAN));
    lastBlockId = header.getLong();
    omittedNodeCount = header.getInt();
    indexImport = copies.beginImport(header);
  }

  /** Reads which nodes have come and changed. Returns whether most locations are still known. */
  public boolean readNodeEvents() throws IOException {
    var invalidatedIndexes = new BitSet();
    NodeEventLog.readEvents(
        eventLog,
        new NodeEventLog.Listener() {
          @Override
          public void onNodeAdded(int nodeIndex, long nodeKey) throws IOException {
            StorageNode node = registry.addNode(nodeKey, StorageNode.MAX_INDEX);
            if (node == null || node.getIndex() != nodeIndex) {
              throw new IOException("A storage node index was reused: nodeIndex=" + nodeIndex);
            }
          }

          @Override
          public void onLocationsInvalidated(int nodeIndex) {
            invalidatedIndexes.set(nodeIndex);
          }
        });
    int nodeCount = indexImport.getRegistrations().size() + omittedNodeCount;
    indexImport.omitNodes(invalidatedIndexes);
    int removedCount = nodeCount - indexImport.getRegistrations().size();
    boolean hadMostLocations = indexImport.hasMostLocations();
    if (isLargeShare(removedCount, nodeCount)) {
      indexImport.expectReports();
    }
    return indexImport.hasMostLocations()
        || (hadMostLocations && removedCount <= MAX_CHEAP_REPORT_COUNT);
  }

  static boolean isLargeShare(long count, int nodeCount) {
    return count > nodeCount / INVALIDATED_DIVISOR;
  }

  /**
   * Removes the newer blocks and applies the undo log, in a time that depends only on the logs.
   * {@code BlockManager.finishLoad} must follow.
   *
   * @return the rest of the work, which may be done while the server runs
   */
  public IndexRecount restoreBlocks() throws IOException {
    if (table.getHighWrapCounts().hasUnopenedArray()) {
      throw new IOException("The wrap numbers have grown by a byte since the restart point");
    }
    table.truncateRows();
    for (SparseTable sparseTable : index.getSparseTables()) {
      sparseTable.adoptRows();
    }
    var row = new Row();
    undoLog.readRecords(
        (recordType, record) -> {
          if (recordType == IndexRestartPoint.NEW_BLOCK) {
            removeNewBlock(record.getLong(), row);
          } else {
            indexImport.getUndoLog().addEntry(record);
          }
        });
    if (!indexImport.getUndoLog().sealLog()) {
      throw new IOException("Too many blocks have changed: undoBytes=" + undoLog.getSizeBytes());
    }
    var recount = new IndexRecount(copies, indexImport, totals);
    recount.restoreBlocks(totals);
    indexImport.adoptHeader();
    return recount;
  }

  /** No counter includes the block, and the recount frees its record. */
  private void removeNewBlock(long blockId, Row row) {
    table.removeNewerRow(BlockIds.getSlot(blockId), lastBlockId);
    for (SparseTable sparseTable : index.getSparseTables()) {
      if (sparseTable.lockExistingRow(blockId, row)) {
        sparseTable.removeRow(row);
        row.releaseLock();
      }
    }
  }

  /** Follows {@code BlockManager.finishLoad}, and precedes every call of a storage node. */
  public void replayReports() throws IOException {
    var registrations = new Int2ObjectHashMap<CopiedNodes.Registration>();
    indexImport.getRegistrations().forEach(each -> registrations.put(each.node().getIndex(), each));
    NodeEventLog.readEvents(
        eventLog,
        new NodeEventLog.Listener() {
          @Override
          public void onReplicasReported(int nodeIndex, ReplicaBatch batch) {
            CopiedNodes.Registration registration = registrations.get(nodeIndex);
            if (registration != null) {
              registration.process().process().recordReplicas(batch, false);
              updater.applyBatch(registration.node(), batch, false);
            }
          }
        });
  }

  @Override
  public void close() {
    indexImport.close();
  }
}
