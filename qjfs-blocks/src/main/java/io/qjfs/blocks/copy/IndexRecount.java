package io.qjfs.blocks.copy;

import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.PendingRows;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Rebuilds everything that derives from the rows of a retained index, and verifies them, while the
 * server runs. Each row is adopted before its first access, or else by {@link #adoptRows}, so it is
 * counted as the restart left it, and every later change adjusts the counters as usual. Until
 * {@link #finishRecount} they contain estimates instead of those sums.
 */
public final class IndexRecount {
  private record Table(
      PendingRows rows, Function<RowAdopter, PendingRows.Adopter> binder, AtomicInteger nextUnit) {}

  private final IndexCopies copies;
  private final BlockIndex index;
  private final IndexImport indexImport;
  private final CopiedNodes nodes;
  private final List<Table> tables = new ArrayList<>();
  private final Queue<RowAdopter> adopters = new ConcurrentLinkedQueue<>();

  // What the counters contain in place of the sums.
  private final Map<StorageNode, Long> estimatedEntryCounts = new HashMap<>();
  private long estimatedRequiredCount;

  // What the undo log has added to the adopted rows.
  private long undoBlockCount;
  private long undoIdDigest;

  /** From now on, any thread may access the rows. */
  IndexRecount(IndexCopies copies, IndexImport indexImport, IndexTotals totals) {
    this.copies = copies;
    this.indexImport = indexImport;
    index = copies.source().index();
    nodes = indexImport.selectNodes();
    index.setRecounting(true);
    index.getRecords().beginRebuild(totals.recordBytes());
    addTable(adopter -> adopter::adoptGroups, index.getTable()::beginAdoption);
    for (SparseTable table : index.getSparseTables()) {
      if (table.mayHaveRows()) {
        addTable(
            adopter -> (segment, first, end) -> adopter.adoptKeyRanges(table, segment, first, end),
            table::beginAdoption);
      }
    }
  }

  private void addTable(
      Function<RowAdopter, PendingRows.Adopter> binder,
      Function<Supplier<PendingRows.Adopter>, PendingRows> opener) {
    PendingRows rows = opener.apply(() -> binder.apply(addAdopter(false)));
    tables.add(new Table(rows, binder, new AtomicInteger()));
  }

  private RowAdopter addAdopter(boolean isSequential) {
    var adopter = new RowAdopter(index, nodes, indexImport.createImporter(isSequential));
    adopters.add(adopter);
    return adopter;
  }

  /** Applies the undo log, and then sets the counters to their estimates. */
  void restoreBlocks(IndexTotals totals) {
    long previousBlockCount = index.getBlockCount();
    RowImporter importer = indexImport.applyUndoLog();
    importer.publishTotals(copies.eventApplier());
    undoIdDigest = importer.getIdDigest();
    undoBlockCount = index.getBlockCount() - previousBlockCount;
    for (StorageNode node : copies.source().registry().getNodes()) {
      long estimate = nodes.isCurrent(node) ? totals.getEntryCount(node) - node.getEntryCount() : 0;
      node.setCountEstimated(true);
      node.addReplicas(0, estimate);
      estimatedEntryCounts.put(node, estimate);
    }
    estimatedRequiredCount =
        totals.requiredReplicaCount() - copies.eventApplier().getRequiredReplicaCount();
    copies.eventApplier().addRequiredReplicas(estimatedRequiredCount);
  }

  /** Returns when no row is left to claim. Any number of threads may call it. */
  public void adoptRows() throws IOException {
    for (Table table : tables) {
      // The IDs of a sparse table are in no particular order.
      PendingRows.Adopter adopter =
          table.binder().apply(addAdopter(table.equals(tables.getFirst())));
      for (int unit; (unit = table.nextUnit().getAndIncrement()) < table.rows().getUnitCount(); ) {
        int claimedUnit = unit;
        copies.source().accessIndex(() -> table.rows().adoptUnit(claimedUnit, adopter));
        ThreadScheduling.yieldPeriodically();
      }
    }
  }

  /**
   * Follows all calls of {@link #adoptRows}.
   *
   * @param expectedBlockCount the number of blocks in the namespace of the restart point
   * @throws IOException if the index is damaged or closed
   */
  public void finishRecount(long expectedBlockCount) throws IOException {
    long rowCount = adopters.stream().mapToLong(RowAdopter::getRowCount).sum();
    long idDigest = adopters.stream().mapToLong(each -> each.getImporter().getIdDigest()).sum();
    indexImport.verifyBlocks(
        rowCount + undoBlockCount, expectedBlockCount, idDigest + undoIdDigest);
    copies.source().accessIndex(this::replaceEstimates);
  }

  private void replaceEstimates() {
    index.getTable().finishAdoption();
    index.getSparseTables().forEach(SparseTable::finishAdoption);
    index.getRecords().finishRebuild();
    // One step for each counter, because readiness depends on their ratio.
    RowImporter total = indexImport.createImporter(false);
    adopters.forEach(adopter -> total.takeTotals(adopter.getImporter()));
    estimatedEntryCounts.forEach((node, count) -> total.addEntries(node, -count));
    total.addRequiredReplicas(-estimatedRequiredCount);
    total.publishTotals(copies.eventApplier());
    estimatedEntryCounts.keySet().forEach(node -> node.setCountEstimated(false));
    index.setRecounting(false);
  }
}
