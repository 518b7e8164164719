package io.qjfs.blocks.repair;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexCursor;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Paced sequential scan of the block index. One pass serves all nodes: it removes omitted replicas
 * and those of dead nodes, counts unhealthy blocks and proposes them for repair. Maintenance thread
 * only, except {@link #requestImmediatePass}.
 */
public final class IndexScanner {

  /** Work per step, in units of one healthy row. */
  private static final int STEP_BUDGET = 1 << 20;

  private static final int DECODED_BLOCK_COST = 64;
  private static final int PERIODIC_SCAN_HEARTBEATS = 100;
  private static final int MAX_TRACKED_EXPECTED_BLOCKS = 1 << 16;

  // The weights of a row's replicas add up to its replication exactly if the block is healthy.
  private static final byte HEALTHY_WEIGHT = 1;
  private static final byte UNHEALTHY_WEIGHT = 4;
  private static final byte PURGEABLE_WEIGHT = 16;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final NodeRegistry registry;
  private final BlockIndex index;
  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions;
  private final UnhealthyBlockCounts counts;
  private final ScanRequests scans;
  private final DrainMonitor drainMonitor;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;
  private final IndexCursor cursor;
  private final LongArrayList selectedBlockIds = new LongArrayList();
  private final BlockRecord block = new BlockRecord();

  /** When each complete block was first seen with a target that had not reported it. */
  private Map<Long, Long> expectedSinceMillis = new HashMap<>();

  private Map<Long, Long> previousExpectedSinceMillis = new HashMap<>();
  private long nextPassMillis;

  /** The number of following passes that start after the stale timeout instead of the period. */
  private int earlyPassCount;

  private boolean isScanning;
  private boolean isCounting;
  private boolean hasRepairableBlocks;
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
    this.activeEpoch = activeEpoch;
    cursor = new IndexCursor(index);
  }

  public void requestImmediatePass() {
    isImmediatePassRequested = true;
  }

  /**
   * Scans the next rows. While {@code hasInitialReports} is false, a pass only removes replicas.
   */
  public void runStep(boolean hasInitialReports, boolean hasOmittedReplicas) {
    if (!hasInitialReports) {
      counts.invalidateCounts();
    }
    if (!isScanning
        && !((hasInitialReports || hasOmittedReplicas) && tryBeginPass(hasOmittedReplicas))) {
      return;
    }
    isCounting &= hasInitialReports;
    byte[] weights = computeWeights();
    Spread spread = placement.getRequiredSpread();
    boolean checksSpread = isCounting && activeEpoch.get() != null && spread != Spread.NONE;
    int[] domainHashes = computeDomainHashes(spread);
    LongPredicate wordFilter =
        word -> needsVisit(word, weights) || (checksSpread && mayShareDomain(word, domainHashes));
    Predicate<Row> recordFilter =
        row -> needsVisit(row, weights) || (checksSpread && mayShareDomain(row, domainHashes));
    for (int budget = STEP_BUDGET; budget > 0 && cursor.hasNextRows(); ) {
      budget -= cursor.selectBlocks(wordFilter, recordFilter, selectedBlockIds);
      budget -= DECODED_BLOCK_COST * selectedBlockIds.size();
      selectedBlockIds.forEachOrderedLong(this::visitBlock);
    }
    if (!cursor.hasNextRows()) {
      isScanning = false;
      scheduleNextPass();
      if (isCounting) {
        countBlocksWithDeletions();
        scans.setMayCountUnhealthyBlocks(counts.finishPass());
        hasRepairableBlocks |= drainMonitor.finishPass();
      }
    }
  }

  private void countBlocksWithDeletions() {
    exclusions.getExclusions().stream()
        .filter(exclusion -> exclusion.reason() == ReplicaExclusion.Reason.DELETION)
        .mapToLong(ReplicaExclusion::blockId)
        .distinct()
        .forEach(
            blockId -> {
              if (index.snapshotBlock(blockId, block)) {
                counts.countBlockWithDeletion(block);
                // Its row may look healthy, although it depends on an absent node.
                drainMonitor.checkBlock(block);
              }
            });
  }

  private void scheduleNextPass() {
    long delayMillis = PERIODIC_SCAN_HEARTBEATS * options.heartbeatIntervalMillis();
    if (earlyPassCount > 0) {
      earlyPassCount--;
      delayMillis = Math.min(delayMillis, options.staleTimeoutMillis() + 1);
    }
    nextPassMillis = clock.getTimeMillis() + delayMillis;
  }

  private boolean tryBeginPass(boolean hasOmittedReplicas) {
    long nowMillis = clock.getTimeMillis();
    if (scans.takeScanRequest() || hasOmittedReplicas || hasRepairableBlocks) {
      // The delay lets one pass serve many requests.
      nextPassMillis = Math.min(nextPassMillis, nowMillis + options.heartbeatIntervalMillis() / 2);
    }
    if (nowMillis < nextPassMillis && !isImmediatePassRequested) {
      return false;
    }
    isScanning = true;
    isCounting = true;
    cursor.restartPass();
    isImmediatePassRequested = false;
    hasRepairableBlocks = false;
    counts.beginPass();
    drainMonitor.beginPass(ActiveEpoch.getEpoch(activeEpoch.get()));
    previousExpectedSinceMillis = expectedSinceMillis;
    expectedSinceMillis = new HashMap<>();
    return true;
  }

  /** Returns the weight of each replica code. The last element stands for nodes added later. */
  private byte[] computeWeights() {
    List<StorageNode> nodes = registry.getNodes();
    byte[] weights = new byte[RowFormat.encodeReplica(nodes.size() + 1, 0, true)];
    Arrays.fill(weights, 1, weights.length, UNHEALTHY_WEIGHT);
    for (StorageNode node : nodes) {
      for (int reportParity = 0; reportParity <= 1; reportParity++) {
        int finalizedCode = RowFormat.encodeReplica(node.getIndex(), reportParity, true);
        if (node.isDead() || node.isOmittedParity(reportParity)) {
          weights[finalizedCode] = PURGEABLE_WEIGHT;
          weights[RowFormat.encodeReplica(node.getIndex(), reportParity, false)] = PURGEABLE_WEIGHT;
        } else if (node.isLive() && node.isInService()) {
          weights[finalizedCode] = HEALTHY_WEIGHT;
        }
      }
    }
    return weights;
  }

  private boolean needsVisit(long word, byte[] weights) {
    int weight = 0;
    for (int position = 0; position < BlockRecord.INLINE_REPLICA_COUNT; position++) {
      weight += weights[Math.min(RowFormat.getCode(word, position), weights.length - 1)];
    }
    return isCounting ? weight != RowFormat.getReplication(word) : weight >= PURGEABLE_WEIGHT;
  }

  private boolean needsVisit(Row row, byte[] weights) {
    int replicaCount = 0;
    int maxWeight = 0;
    for (int code; (code = row.getCode(replicaCount)) != 0; replicaCount++) {
      maxWeight = Math.max(maxWeight, weights[Math.min(code, weights.length - 1)]);
    }
    return isCounting
        ? maxWeight != HEALTHY_WEIGHT || replicaCount != row.getReplication()
        : maxWeight == PURGEABLE_WEIGHT;
  }

  /** Returns the hash of each node's zone or rack, by node index. */
  private int[] computeDomainHashes(Spread spread) {
    int[] domainHashes = new int[StorageNode.MAX_INDEX + 1];
    for (StorageNode node : registry.getNodes()) {
      domainHashes[node.getIndex()] =
          node.hasLocation() ? node.getDomain().getName(spread).hashCode() : 0;
    }
    return domainHashes;
  }

  private static boolean mayShareDomain(long word, int[] domainHashes) {
    int replication = RowFormat.getReplication(word);
    if (replication < 2) {
      return false;
    }
    int firstHash = domainHashes[RowFormat.getNodeIndex(RowFormat.getCode(word, 0))];
    int secondHash = domainHashes[RowFormat.getNodeIndex(RowFormat.getCode(word, 1))];
    int lastHash = domainHashes[RowFormat.getNodeIndex(RowFormat.getCode(word, replication - 1))];
    return ((firstHash ^ secondHash) | (firstHash ^ lastHash)) == 0;
  }

  private static boolean mayShareDomain(Row row, int[] domainHashes) {
    int firstHash = domainHashes[RowFormat.getNodeIndex(row.getCode(0))];
    int difference = 0;
    for (int position = 1; position < row.getReplication(); position++) {
      difference |= firstHash ^ domainHashes[RowFormat.getNodeIndex(row.getCode(position))];
    }
    return row.getReplication() > 1 && difference == 0;
  }

  private void visitBlock(long blockId) {
    try {
      if (!index.lockBlock(blockId, block)) {
        return;
      }
      int replicaCount = block.getReplicaCount();
      counts.previewBlock(block);
      block.purgeReplicas();
      if (isCounting && block.isComplete()) {
        expireExpectedReplicas();
      }
      if (isCounting && block.needsRepair()) {
        // Under the lock, so that the removal of this block sees it.
        scans.setMayCountUnhealthyBlocks(true);
      }
      if (!block.isComplete() || block.getReplicaCount() != replicaCount) {
        index.storeAndUnlock(block);
      }
    } finally {
      index.unlockBlock(block);
    }
    if (isCounting) {
      drainMonitor.checkBlock(block);
    }
    if (isCounting && block.isComplete()) {
      counts.countBlock(block);
      ActiveEpoch active = activeEpoch.get();
      if (active != null
          && (block.needsRepair()
              || block.countReplicas(replica -> !replica.node.isInService()) > 0
              || placement.needsSecondRack(block, block.selectNodes(block::isReadable)))) {
        hasRepairableBlocks |= active.repairs().proposeBlock(block);
      }
    }
  }

  private void expireExpectedReplicas() {
    Predicate<Replica> isExpected =
        replica -> replica.state == ReplicaState.EXPECTED && block.isValid(replica);
    Predicate<Replica> canExpire =
        isExpected.and(replica -> !replica.node.mayHaveUnreportedReplicas());
    int expiringCount = block.countReplicas(canExpire);
    if (expiringCount < block.countReplicas(isExpected)) {
      // Once the node has reported, one pass starts the timeout and the next ends it.
      earlyPassCount = 2;
    }
    if (expiringCount == 0) {
      return;
    }
    long nowMillis = clock.getTimeMillis();
    long sinceMillis = previousExpectedSinceMillis.getOrDefault(block.blockId, nowMillis);
    if (nowMillis - sinceMillis > options.staleTimeoutMillis()) {
      // The source of a copy may not have received the report yet that this server's last process
      // did.
      block.selectNodes(canExpire).forEach(node -> node.getReports().requireReportIfCopied());
      block.removeReplicas(canExpire);
    } else if (expectedSinceMillis.size() < MAX_TRACKED_EXPECTED_BLOCKS) {
      expectedSinceMillis.put(block.blockId, sinceMillis);
    }
  }
}
