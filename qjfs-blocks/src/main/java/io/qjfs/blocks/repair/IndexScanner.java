package io.qjfs.blocks.repair;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexChunks;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.InternalIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Scans the block index. One pass serves all nodes: it removes omitted replicas, counts unhealthy
 * blocks and proposes them for repair. Maintenance thread only, except {@link
 * #requestImmediatePass}. See journal/parallel-scan.md.
 *
 * <p>A pass consists of rounds. In each, {@link ScanWorker}s examine rows in parallel. The {@link
 * BlockVisitor} then handles what they have selected, which is little more than the nodes can
 * repair until the next pass, however many blocks are unhealthy.
 */
public final class IndexScanner {
  /** Work per step, in units of one selected block. */
  private static final int STEP_BUDGET = 1 << 14;

  private static final int ROUND_COST = STEP_BUDGET / 8;
  private static final int PERIODIC_SCAN_HEARTBEATS = 100;

  /** Limits repeated passes to about half a core. */
  private static final int BLOCKS_PER_PAUSE_MILLI = 100_000;

  private static final int MAX_PAUSE_HEARTBEATS = 5;

  /** An index of less than this fraction of one thread's share is scanned without a hand-off. */
  private static final int INLINE_SCAN_DIVISOR = 256;

  // Per pass. They bound the visits of blocks that no command can repair yet.
  private static final int MAX_TRANSFER_VISITS = 1 << 21;
  private static final int MAX_EXCESS_VISITS = 1 << 19;
  private static final int MAX_SAMPLED_DRAIN_VISITS = 1 << 16;

  private static final int EXCESS_VISITS_PER_STEP = 1024;

  /**
   * Spreads the first chunks of consecutive passes evenly, so that those limits starve no block.
   */
  private static final double ROTATION_FRACTION = 0.618;

  private record Visits(PrimitiveIterator.OfLong blockIds, LongConsumer action) {}

  private final BlockOptions options;
  private final ServiceClock clock;
  private final NodeRegistry registry;
  private final BlockIndex index;
  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions;
  private final UnhealthyBlockCounts counts;
  private final ScanRequests scans;
  private final DrainMonitor drainMonitor;
  private final BlockVisitor visitor;
  private final Executor executor;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;

  private final List<ScanWorker> workers = new ArrayList<>();
  private final AtomicInteger runningWorkerCount = new AtomicInteger();
  private final AtomicLong claimedChunkCount = new AtomicLong();
  private final Queue<Visits> pendingVisits = new ArrayDeque<>();

  /** They wait for a free entry in the {@link ExclusionTable}, also between two passes. */
  private final LongArrayQueue excessBlockIds = new LongArrayQueue();

  private final Int2IntHashMap freePrioritiesByNode = new Int2IntHashMap(-1);
  private IndexChunks chunks = new IndexChunks(0, List.of());
  private long firstChunk;
  private int transferVisitCount;
  private int excessVisitCount;
  private int drainVisitCount;
  private long nextPassMillis;
  private long pauseEndMillis;

  /** The number of following passes that start after the stale timeout instead of the period. */
  private int earlyPassCount;

  private boolean isScanning;
  private boolean isCounting;
  private boolean needsAnotherPass;
  private volatile boolean isImmediatePassRequested;

  public IndexScanner(
      BlockOptions options,
      ServiceClock clock,
      NodeRegistry registry,
      BlockIndex index,
      ReplicaPlacement placement,
      ExclusionTable exclusions,
      UnhealthyBlockCounts counts,
      ScanRequests scans,
      DrainMonitor drainMonitor,
      BlockVisitor visitor,
      Executor executor,
      Supplier<@Nullable ActiveEpoch> activeEpoch) {
    this.options = options;
    this.clock = clock;
    this.registry = registry;
    this.index = index;
    this.placement = placement;
    this.exclusions = exclusions;
    this.counts = counts;
    this.scans = scans;
    this.drainMonitor = drainMonitor;
    this.visitor = visitor;
    this.executor = executor;
    this.activeEpoch = activeEpoch;
  }

  public void requestImmediatePass() {
    isImmediatePassRequested = true;
  }

  /** Advances the scan. While {@code hasInitialReports} is false, a pass only removes replicas. */
  public void runStep(boolean hasInitialReports, boolean hasOmittedReplicas) {
    if (!hasInitialReports) {
      counts.invalidateCounts();
    }
    if (!isScanning && isPassDue(hasInitialReports, hasOmittedReplicas)) {
      beginPass();
    }
    isCounting &= hasInitialReports;
    for (int budget = STEP_BUDGET; isScanning && budget > 0 && runningWorkerCount.get() == 0; ) {
      budget -= workers.stream().mapToInt(worker -> worker.excessIds.size()).sum();
      collectResults();
      budget -= runVisits(budget);
      if (!pendingVisits.isEmpty()) {
        break;
      }
      if (claimedChunkCount.get() < chunks.getChunkCount()) {
        beginRound();
        budget -= ROUND_COST;
      } else {
        finishPass();
      }
    }
    visitExcessBlocks();
  }

  private boolean isPassDue(boolean hasInitialReports, boolean hasOmittedReplicas) {
    if (!hasInitialReports && !hasOmittedReplicas) {
      return false;
    }
    long nowMillis = clock.getTimeMillis();
    // The delay lets one pass serve many requests.
    long requestedMillis = nowMillis + options.heartbeatIntervalMillis() / 2;
    if (scans.takeScanRequest() || needsAnotherPass) {
      nextPassMillis = Math.min(nextPassMillis, Math.max(requestedMillis, pauseEndMillis));
    }
    if (hasOmittedReplicas) {
      nextPassMillis = Math.min(nextPassMillis, requestedMillis);
    }
    return nowMillis >= nextPassMillis
        || isImmediatePassRequested
        || (hasInitialReports && counts.hasNewAbsence());
  }

  private void beginPass() {
    isScanning = true;
    isCounting = true;
    isImmediatePassRequested = false;
    needsAnotherPass = false;
    chunks = IndexChunks.divideIndex(index);
    long chunkCount = Math.max(1, chunks.getChunkCount());
    firstChunk = (firstChunk + (long) (ROTATION_FRACTION * (double) chunkCount)) % chunkCount;
    claimedChunkCount.set(0);
    freePrioritiesByNode.clear();
    transferVisitCount = 0;
    excessVisitCount = 0;
    drainVisitCount = 0;
    counts.beginPass();
    visitor.beginPass();
    drainMonitor.beginPass(ActiveEpoch.getEpoch(activeEpoch.get()));
    addVisits(
        LongStream.of(drainMonitor.collectExceptionalBlocks()), visitor::visitExceptionalBlock);
  }

  private void beginRound() {
    ActiveEpoch active = activeEpoch.get();
    Spread spread = placement.getRequiredSpread();
    var weights =
        new ReplicaWeights(
            registry.getNodes(),
            ActiveEpoch.getEpoch(active),
            spread,
            node -> active == null ? 0 : getFreePriorities(active, node));
    var round =
        new ScanWorker.Round(
            weights,
            isCounting,
            scans.mayCountUnhealthyBlocks(),
            active != null && spread != Spread.NONE,
            active == null ? null : placement.getGroupSpread(),
            active != null && Math.max(excessVisitCount, excessBlockIds.size()) < MAX_EXCESS_VISITS,
            drainVisitCount < MAX_SAMPLED_DRAIN_VISITS);
    long blockCount = index.getBlockCount();
    int workerCount =
        Math.clamp(
            Math.ceilDiv(blockCount, options.blocksPerScanThread()),
            1,
            options.reportThreadCount());
    Executor roundExecutor =
        blockCount < options.blocksPerScanThread() / INLINE_SCAN_DIVISOR ? Runnable::run : executor;
    runningWorkerCount.set(workerCount);
    for (int i = 0; i < workerCount; i++) {
      var worker = new ScanWorker(index, counts, drainMonitor, round);
      workers.add(worker);
      roundExecutor.execute(
          () -> {
            worker.scanChunks(chunks, this::claimChunk);
            runningWorkerCount.decrementAndGet();
          });
    }
  }

  /** A queue is filled once per pass. Selecting for its few free entries would waste visits. */
  private int getFreePriorities(ActiveEpoch active, StorageNode node) {
    if (transferVisitCount >= MAX_TRANSFER_VISITS) {
      return 0;
    }
    int priorities =
        freePrioritiesByNode.get(node.getIndex()) & active.repairs().getFreePriorities(node);
    freePrioritiesByNode.put(node.getIndex(), priorities);
    return priorities;
  }

  /** Runs on the workers. */
  private long claimChunk() {
    long position = claimedChunkCount.getAndIncrement();
    long chunkCount = chunks.getChunkCount();
    return position < chunkCount ? (firstChunk + position) % chunkCount : ScanWorker.NO_CHUNK;
  }

  private void collectResults() {
    for (ScanWorker worker : workers) {
      addVisits(worker.uncountedIds, blockId -> visitor.visitUncountedBlock(blockId, isCounting));
      if (!isCounting) {
        continue;
      }
      counts.addCounts(worker.blockCounts, worker.groupCounts);
      needsAnotherPass |= worker.hasSkippedRepair && activeEpoch.get() != null;
      needsAnotherPass |= !worker.excessIds.isEmpty();
      if (worker.hasUnderReplicatedBlock) {
        drainMonitor.recordUnderReplicatedBlock();
      }
      addVisits(worker.transferIds, visitor::visitCountedBlock);
      addVisits(worker.drainIds, visitor::visitCountedBlock);
      worker.excessIds.forEachOrderedLong(excessBlockIds::addLong);
      transferVisitCount += worker.transferIds.size();
      drainVisitCount += worker.drainIds.size();
      excessVisitCount += worker.excessIds.size();
    }
    workers.clear();
  }

  private void addVisits(LongArrayList blockIds, LongConsumer action) {
    if (!blockIds.isEmpty()) {
      addVisits(LongStream.of(blockIds.toLongArray()), action);
    }
  }

  private void addVisits(LongStream blockIds, LongConsumer action) {
    pendingVisits.add(new Visits(blockIds.iterator(), action));
  }

  /** Returns the cost of the visits, in units of one replicated block. */
  private int runVisits(int maxCount) {
    int count = 0;
    for (Visits visits; count < maxCount && (visits = pendingVisits.peek()) != null; ) {
      if (visits.blockIds().hasNext()) {
        visits.action().accept(visits.blockIds().nextLong());
        count += visitor.getLastVisitCost();
      } else {
        pendingVisits.remove();
      }
    }
    return count;
  }

  private void visitExcessBlocks() {
    if (excessBlockIds.isEmpty()) {
      return;
    }
    int freeCount = exclusions.getFreeCount(ReplicaExclusion.Reason.DELETION);
    int count = Math.min(Math.min(EXCESS_VISITS_PER_STEP, freeCount), excessBlockIds.size());
    for (int i = 0; i < count; i++) {
      visitor.visitExcessBlock(excessBlockIds.pollLong());
    }
  }

  private void finishPass() {
    isScanning = false;
    if (isCounting) {
      exclusions.getExclusions().stream()
          .filter(exclusion -> exclusion.reason() == ReplicaExclusion.Reason.DELETION)
          .mapToLong(exclusion -> InternalIds.getRowId(exclusion.blockId()))
          .distinct()
          .forEach(visitor::visitBlockWithDeletion);
      scans.setMayCountUnhealthyBlocks(counts.finishPass());
      needsAnotherPass |= drainMonitor.finishPass();
      needsAnotherPass |= visitor.hasRepairableBlocks || counts.hasUnreachableBlocks();
    }
    scheduleNextPass();
  }

  private void scheduleNextPass() {
    if (visitor.hasUnexpirableTarget) {
      // Once the node has reported, one pass starts the timeout and the next ends it.
      earlyPassCount = 2;
    }
    long heartbeatMillis = options.heartbeatIntervalMillis();
    long delayMillis = PERIODIC_SCAN_HEARTBEATS * heartbeatMillis;
    if (earlyPassCount > 0) {
      earlyPassCount--;
      delayMillis = Math.min(delayMillis, options.staleTimeoutMillis() + 1);
    }
    long pauseMillis = index.getBlockCount() / BLOCKS_PER_PAUSE_MILLI;
    nextPassMillis = clock.getTimeMillis() + delayMillis;
    pauseEndMillis =
        clock.getTimeMillis() + Math.min(pauseMillis, MAX_PAUSE_HEARTBEATS * heartbeatMillis);
  }
}
