package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.memory.RecordAllocator;
import io.qjfs.blocks.node.NodeEventLog;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.report.ReplicaUpdater;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.OverflowRecords;
import io.qjfs.blocks.table.SparseSegments;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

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
  private final OverflowRecords records;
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
    records = index.getRecords();
    lastBlockId = header.order(ByteOrder.LITTLE_ENDIAN).getLong();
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
    List<CopiedNodes.Registration> registrations = indexImport.getRegistrations();
    int nodeCount = registrations.size() + omittedNodeCount;
    registrations.removeIf(registration -> invalidatedIndexes.get(registration.node().getIndex()));
    int removedCount = nodeCount - registrations.size();
    boolean hadMostLocations = indexImport.hasMostLocations();
    if (isLargeShare(removedCount, nodeCount)) {
      indexImport.expectReports();
    }
    return indexImport.hasMostLocations()
        || (hadMostLocations && removedCount <= MAX_CHEAP_REPORT_COUNT);
  }

  static boolean isLargeShare(int count, int nodeCount) {
    return count > nodeCount / INVALIDATED_DIVISOR;
  }

  /** Removes the newer blocks, and rebuilds everything that derives from the rows. */
  public void adoptRows(int threadCount) throws IOException {
    if (table.getHighWrapCounts().hasUnopenedArray()) {
      throw new IOException("The wrap numbers have grown by a byte since the restart point");
    }
    table.truncateRows();
    for (SparseTable sparseTable : index.getSparseTables()) {
      sparseTable.adoptRows();
    }
    undoLog.readRecords((_, entry) -> indexImport.getUndoLog().addEntry(entry));
    if (!indexImport.getUndoLog().sealLog()) {
      throw new IOException("Too many blocks have changed: undoBytes=" + undoLog.getSizeBytes());
    }
    int pageCount = (int) (table.getSlotLimit() / BlockTable.PAGE_SLOTS);
    List<Worker> workers;
    // No record may be allocated or freed until all are marked.
    try (RecordAllocator.Rebuilder rebuilder = records.beginRebuild()) {
      CopiedNodes nodes = indexImport.selectNodes();
      workers = Stream.generate(() -> new Worker(rebuilder, nodes)).limit(threadCount).toList();
      runWorkers(workers, pageCount, Worker::adoptPage);
      runOnSegments(workers, Worker::markSegment);
      rebuilder.freeUnmarkedRecords();
    }
    var irregularPages = new BitSet();
    workers.forEach(worker -> irregularPages.or(worker.irregularPages));
    runWorkers(
        workers,
        pageCount,
        (worker, page) -> {
          if (irregularPages.get(page)) {
            worker.adoptIrregularRows(page);
          }
        });
    runOnSegments(workers, Worker::adoptSegment);
  }

  private void runOnSegments(List<Worker> workers, SegmentTask task) throws IOException {
    for (SparseTable sparseTable : index.getSparseTables()) {
      if (sparseTable.mayHaveRows()) {
        runWorkers(
            workers,
            SparseSegments.SEGMENT_COUNT,
            (worker, segment) -> task.run(worker, sparseTable, segment));
      }
    }
  }

  private static void runWorkers(List<Worker> workers, int limit, ObjIntConsumer<Worker> task)
      throws IOException {
    ParallelRanges.runWorkers(
        workers.stream()
            .<ParallelRanges.Worker>map(worker -> number -> task.accept(worker, number))
            .toList(),
        limit);
  }

  /**
   * Applies the undo log and verifies the index. {@code BlockManager.finishLoad} must follow.
   *
   * @param expectedBlockCount the number of blocks in the namespace of the restart point
   */
  public void finishAdoption(long expectedBlockCount) throws IOException {
    indexImport.finishImport(expectedBlockCount);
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

  private interface SegmentTask {
    void run(Worker worker, SparseTable sparseTable, int segment);
  }

  /** The state of one thread. */
  private final class Worker {
    private final RecordAllocator.Rebuilder rebuilder;
    private final CopiedNodes nodes;
    private final RowImporter importer = indexImport.addImporter();
    private final Row row = new Row();
    private final int[] rowIndexes = new int[BlockTable.PAGE_SLOTS];
    private final LongArrayList blockIds = new LongArrayList();

    /** The pages with a row that {@link #adoptPage} has left to {@link #adoptIrregularRows}. */
    private final BitSet irregularPages = new BitSet();

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("unused")
    private long prefetchedSum;

    Worker(RecordAllocator.Rebuilder rebuilder, CopiedNodes nodes) {
      this.rebuilder = rebuilder;
      this.nodes = nodes;
    }

    void adoptPage(int page) {
      long firstSlot = (long) page * BlockTable.PAGE_SLOTS;
      int count = importer.image.adoptPage(firstSlot, lastBlockId, nodes, rowIndexes);
      importer.countInlineRows(firstSlot);
      table.addUsedSlots(firstSlot, count);
      prefetchRecords(firstSlot, count);
      for (int i = 0; i < count; i++) {
        long slot = firstSlot + rowIndexes[i];
        row.address = table.getRowAddress(slot);
        row.word = NativeMemory.getLong(row.address);
        row.blockId = importer.image.getBlockId(firstSlot, rowIndexes[i], row.word);
        if (RecordFormat.hasRecord(row.word)) {
          records.markRecord(rebuilder, row.blockId, row.word);
        }
        if (isIrregular(row.word)) {
          irregularPages.set(page);
        } else {
          adoptPlainRecord();
        }
      }
    }

    private void prefetchRecords(long firstSlot, int count) {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        long word = NativeMemory.getLong(table.getRowAddress(firstSlot + rowIndexes[i]));
        sum += RecordFormat.hasRecord(word) ? NativeMemory.getLong(records.getAddress(word)) : 0;
      }
      prefetchedSum = sum;
    }

    /**
     * Returns whether the block is incomplete or has a detailed record. One bit stands for both.
     */
    private static boolean isIrregular(long word) {
      return RecordFormat.isDetailed(word);
    }

    private void adoptPlainRecord() {
      row.extension = BlockTable.getExtension(row.address);
      row.generationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
      records.copyRecord(row);
      nodes.filterRecord(row);
      NativeMemory.putBytes(records.getAddress(row.word), row.recordBytes, 0, row.recordSize);
      importer.countPlainRow(row);
    }

    void adoptIrregularRows(int page) {
      long firstSlot = (long) page * BlockTable.PAGE_SLOTS;
      for (long slot = firstSlot; slot < firstSlot + BlockTable.PAGE_SLOTS; slot++) {
        long word = table.getWordOrZero(slot);
        if (isIrregular(word)) {
          importer.adoptBlock(table.getBlockId(slot, word), lastBlockId, nodes);
        }
      }
    }

    void markSegment(SparseTable sparseTable, int segment) {
      sparseTable.visitSegment(
          segment,
          (blockId, word) -> {
            if (RecordFormat.hasRecord(word)) {
              records.markRecord(rebuilder, blockId, word);
            }
          });
    }

    void adoptSegment(SparseTable sparseTable, int segment) {
      blockIds.clear();
      sparseTable.visitSegment(segment, (blockId, _) -> blockIds.addLong(blockId));
      blockIds.forEachOrderedLong(blockId -> importer.adoptBlock(blockId, lastBlockId, nodes));
    }
  }
}
