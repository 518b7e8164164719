package io.qjfs.blocks.policy;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.ReplicaClass;
import io.qjfs.blocks.node.FaultDomain;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ExclusionTable.State;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.memory.HeapShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * Decides whether a replica of a live block may be deleted. Thread-safe.
 *
 * <p>A node may execute a deletion at any later time, and lists the replica in its reports until
 * then. Safety therefore cannot depend on knowing which commands are pending. Instead, every server
 * ranks a block's holders in the same order, and deletes an intact replica only if those with a
 * higher rank make it redundant. No server ever sends a deletion for the {@code replication}
 * highest-ranked intact replicas that span two zones, or else two racks.
 *
 * <p>A replication can rise after a deletion was sent, so each deletion is first journaled as a
 * {@link ReplicaExclusion}, and no active counts that replica again.
 *
 * <p>An internal block of a group is a block with the replication 1, so its highest-ranked intact
 * replica never receives a deletion either.
 *
 * <p>The other conditions preserve the full replication, and protect blocks whose replicas are lost
 * or damaged. See journal/replica-deletion.md.
 */
public final class DeletionPolicy {
  private static final int MAX_TRACKED_DELETIONS =
      HeapShare.TRACKED_DELETIONS.getEntryLimit(256, 1 << 20);
  private static final int MAX_TRACKED_MISMATCHES = 1 << 16;
  private static final int COMMAND_TIMEOUT_HEARTBEATS = 20;
  private static final int HISTORY_HEARTBEATS = 1200;

  private record ReplicaId(StorageNode node, long blockId) {}

  private record LengthMismatch(ReplicaId replica, long blockLength) {}

  private final ServiceClock clock;
  private final long heartbeatIntervalMillis;
  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions;
  private final RetainedBlocks retainedBlocks;
  private final BooleanSupplier canJournalRepetitions;

  /** The node's heartbeat count when each mismatch was first seen, oldest first. */
  private final LinkedHashMap<LengthMismatch, Long> mismatches = new LinkedHashMap<>();

  /**
   * The deadlines of the unacknowledged commands of any epoch. Report threads have a low priority,
   * so they remove entries without the monitor, which heartbeats need.
   */
  private final Map<ReplicaId, Long> outstanding = new ConcurrentHashMap<>();

  private long nextExpiryMillis;

  /**
   * The expiry times of all recent commands, in ascending order. If a reported deletion had another
   * cause, the command is still pending, and would delete a new replica on the same node.
   */
  private final LinkedHashMap<ReplicaId, Long> history = new LinkedHashMap<>();

  public DeletionPolicy(
      ServiceClock clock,
      long heartbeatIntervalMillis,
      ReplicaPlacement placement,
      ExclusionTable exclusions,
      RetainedBlocks retainedBlocks,
      BooleanSupplier canJournalRepetitions) {
    this.clock = clock;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
    this.placement = placement;
    this.exclusions = exclusions;
    this.retainedBlocks = retainedBlocks;
    this.canJournalRepetitions = canJournalRepetitions;
  }

  /**
   * Returns a value that differs for any two nodes. Servers of all releases must compute the same.
   */
  public static long computeRank(long blockId, long nodeKey) {
    long hash = (nodeKey ^ blockId) * 0x9E37_79B9_7F4A_7C15L;
    return (hash ^ (hash >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
  }

  public boolean hasOutstandingDeletion(BlockRecord block, StorageNode node) {
    return outstanding.containsKey(new ReplicaId(node, block.blockId));
  }

  public synchronized boolean hasRecentDeletion(BlockRecord block, StorageNode node) {
    return history.containsKey(new ReplicaId(node, block.blockId))
        || exclusions.isExcluded(Reason.REPEATED_DELETION, block, node);
  }

  /** Returns until when a command that is sent now counts as recent. */
  public long getHistoryDeadlineMillis() {
    return getDeadlineMillis(HISTORY_HEARTBEATS);
  }

  /**
   * Returns whether the record of a repeated deletion may be removed.
   *
   * @param inheritedDeadlineMillis until when the commands of earlier epochs count as recent
   */
  public synchronized boolean isRepetitionExpired(
      BlockRecord block, StorageNode node, long inheritedDeadlineMillis) {
    return clock.getTimeMillis() > inheritedDeadlineMillis
        && !history.containsKey(new ReplicaId(node, block.blockId))
        && !exclusions.isExcluded(Reason.DELETION, block, node);
  }

  public synchronized boolean isDeletable(BlockRecord block, Replica candidate, long epoch) {
    // The entry of an unreported target can expire, which would pass for its deletion.
    boolean isUnreported = candidate.state == ReplicaState.EXPECTED && block.isValid(candidate);
    if (!block.isComplete()
        || !candidate.isPresent()
        || isUnreported
        || retainedBlocks.isRetained(block.blockId)) {
      return false;
    }
    if (block.isInternalBlock() && block.replication == 0) {
      // The complete group has no byte in this internal block, and no edit extends it.
      return true;
    }
    List<StorageNode> survivors =
        block.selectNodes(
            replica -> !replica.equals(candidate) && isSurvivor(block, replica, epoch));
    if (!block.isValid(candidate)) {
      return isInvalidReplicaDeletable(block, candidate, survivors, epoch);
    }
    return mayHavePendingDeletion(block, candidate.node)
        ? isDeletionRepeatable(block, candidate.node, survivors)
        : candidate.node.isInService()
            && isExcessReplicaDeletable(block, candidate.node, survivors)
            && !isNeededForGroupSpread(block, candidate);
  }

  /** Returns whether the spread of a group keeps every replica of one of its internal blocks. */
  public boolean needsAllReplicas(BlockRecord block) {
    return block.replication > 0
        && block.countReplicas(each -> each.isPresent() && !isCounted(block, each)) == 0
        && block.selectReplicas(each -> isCountedInService(block, each)).stream()
            .sorted(
                Comparator.comparingLong(each -> ~computeRank(block.blockId, each.node.getKey())))
            .skip(1)
            .allMatch(each -> isNeededForGroupSpread(block, each));
  }

  /**
   * Returns whether the group of an internal block depends more on one domain without a replica.
   */
  private boolean isNeededForGroupSpread(BlockRecord block, Replica candidate) {
    if (!block.isInternalBlock()) {
      return false;
    }
    return block.queryWholeBlock(
        () -> {
          GroupSpread spread = placement.getGroupSpread();
          List<Replica> counted = block.selectReplicas(each -> isCountedInService(block, each));
          List<Replica> others = counted.stream().filter(each -> !each.equals(candidate)).toList();
          return spread.countExcess(block, others) > spread.countExcess(block, counted);
        });
  }

  /**
   * Returns whether the block reaches its replication only with replicas that are being deleted.
   */
  public boolean dependsOnDeletedReplica(BlockRecord block) {
    return block.isComplete()
        && block.countUnits(block::isReadable) >= block.replication
        && block.countUnits(
                replica ->
                    block.isReadable(replica) && !mayHavePendingDeletion(block, replica.node))
            < block.replication;
  }

  private boolean mayHavePendingDeletion(BlockRecord block, StorageNode node) {
    State state = exclusions.getState(ReplicaExclusion.forReplica(Reason.DELETION, block, node));
    return state == State.INHERITED || state == State.ISSUED;
  }

  /** Without a spare node, such replicas are deleted and copied again one at a time. */
  private boolean isDeletionRepeatable(
      BlockRecord block, StorageNode holder, List<StorageNode> survivors) {
    if (survivors.stream().allMatch(node -> hasRecentDeletion(block, node))) {
      return false;
    }
    return survivors.size() >= block.replication
        || (!placement.hasSpareNode(block)
            && block.selectNodes(block::isReadable).stream()
                .noneMatch(
                    other ->
                        mayHavePendingDeletion(block, other)
                            && hasHigherRank(block, holder, other)));
  }

  private boolean isExcessReplicaDeletable(
      BlockRecord block, StorageNode holder, List<StorageNode> allSurvivors) {
    // Another server may locate a node differently until its location is journaled.
    List<StorageNode> survivors =
        allSurvivors.stream().filter(StorageNode::hasAgreedDomain).toList();
    List<StorageNode> higherRanked =
        survivors.stream().filter(node -> hasHigherRank(block, node, holder)).toList();
    if (!holder.hasAgreedDomain()
        || survivors.size() < block.replication
        || higherRanked.stream().allMatch(node -> hasRecentDeletion(block, node))) {
      return false;
    }
    FaultDomain domain = holder.getDomain();
    boolean spansZones =
        survivors.stream()
            .anyMatch(node -> domain.computeSpreadTo(node.getDomain()) == Spread.ZONES);
    Spread spread = spansZones ? Spread.ZONES : Spread.RACKS;
    long sameDomainCount =
        higherRanked.stream()
            .filter(node -> node.getDomain().getName(spread).equals(domain.getName(spread)))
            .count();
    // Unless all holders are in one, each zone or rack keeps at most replication - 1 replicas.
    int maxCountPerDomain = block.replication - (spread.isReachedBy(survivors) ? 1 : 0);
    return block.replication == 1
        || sameDomainCount >= maxCountPerDomain
        || (higherRanked.size() >= block.replication && spread.isReachedBy(higherRanked));
  }

  /**
   * Returns whether the block is healthy and {@code holder} ranks lowest among its holders, so that
   * a further replica with a higher rank can make this one deletable.
   */
  public boolean isNextExcessReplica(BlockRecord block, StorageNode holder) {
    return block.isComplete()
        && block.getReplicaCount() == block.replication
        && block.findReplica(holder) != null
        && block.countReplicas(replica -> hasHigherRank(block, replica.node, holder))
            == block.replication - 1
        && !retainedBlocks.isRetained(block.blockId)
        && block.getReplicas().stream()
            .allMatch(
                replica ->
                    replica.state == ReplicaState.FINALIZED
                        && replica.node.isResponsive()
                        && isCountedInService(block, replica));
  }

  private static boolean hasHigherRank(BlockRecord block, StorageNode node, StorageNode other) {
    return computeRank(block.blockId, node.getKey()) > computeRank(block.blockId, other.getKey());
  }

  private boolean isInvalidReplicaDeletable(
      BlockRecord block, Replica candidate, List<StorageNode> survivors, long epoch) {
    if (survivors.stream().allMatch(node -> hasRecentDeletion(block, node))
        && !canReconstructBlock(block, epoch)) {
      return false;
    }
    // The node may have finalized the replica after it created its last full report.
    if (candidate.generationStamp >= block.generationStamp
        && candidate.state == ReplicaState.UNFINALIZED
        && !candidate.node.getReports().hasSentLaterChanges()) {
      return false;
    }
    // A damaged replica may still help a manual repair, so keep it until it has been replaced,
    // unless it occupies the only node that could take the replacement.
    return survivors.size() >= block.replication || !placement.hasSpareNode(block);
  }

  /** Returns whether enough other internal blocks survive to compute this one. */
  private boolean canReconstructBlock(BlockRecord block, long epoch) {
    return block.isInternalBlock()
        && block.queryWholeBlock(
            () ->
                block.countUnits(
                        each ->
                            isSurvivor(block, each, epoch) && !hasRecentDeletion(block, each.node))
                    >= block.getMinUnitCount());
  }

  /**
   * Returns whether the entry may only lack the report of an append. A node sends its pending
   * reports between two heartbeats, which count from the first call for this length of the block.
   */
  public synchronized boolean trackLateReport(BlockRecord block, Replica replica) {
    if (block.classifyReplica(replica) != ReplicaClass.SHORTER) {
      return false;
    }
    if (mismatches.size() > MAX_TRACKED_MISMATCHES) {
      mismatches.pollFirstEntry();
    }
    long heartbeatCount = replica.node.getReports().getHeartbeatCount();
    var mismatch = new LengthMismatch(new ReplicaId(replica.node, block.blockId), block.length);
    return heartbeatCount - mismatches.computeIfAbsent(mismatch, _ -> heartbeatCount) < 2;
  }

  public boolean isSurvivor(BlockRecord block, Replica replica, long epoch) {
    // The order matters: a report omits replicas before it sets the verification.
    return replica.state == ReplicaState.FINALIZED
        && canHoldSurvivor(replica.node, epoch)
        && isCountedInService(block, replica)
        && !hasOutstandingDeletion(block, replica.node);
  }

  /** The part of {@link #isSurvivor} that concerns the node's reports and heartbeats. */
  public static boolean canHoldSurvivor(StorageNode node, long epoch) {
    return node.getReports().isVerifiedIn(epoch) && node.isResponsive();
  }

  /** Returns the blocks for which a replica's index entry does not tell whether it survives. */
  public long[] collectBlocksWithDeletions() {
    List<ReplicaId> replicaIds;
    synchronized (this) {
      replicaIds = new ArrayList<>(history.keySet());
    }
    replicaIds.addAll(outstanding.keySet());
    return LongStream.concat(
            replicaIds.stream().mapToLong(ReplicaId::blockId),
            exclusions.getExclusions().stream().mapToLong(ReplicaExclusion::blockId))
        .map(InternalIds::getRowId)
        .toArray();
  }

  /** Returns whether the replica counts toward the block's replication. */
  public boolean isCounted(BlockRecord block, Replica replica) {
    return block.isReadable(replica)
        && !exclusions.isExcluded(
            Reason.DELETION, block.getReplicaId(replica), block.generationStamp, replica.node);
  }

  public boolean isCountedInService(BlockRecord block, Replica replica) {
    return replica.node.isInService() && isCounted(block, replica);
  }

  /** Asks the node for the report that a deletion needs. */
  public static void requestVerification(StorageNode node, long epoch) {
    NodeReportState reports = node.getReports();
    if (!reports.isVerifiedIn(epoch) && reports.isTracked() && !reports.isReportRequired()) {
      reports.requireProof();
    }
  }

  /** Requests the journal record that {@link #tryBeginDeletion} requires. */
  public void prepareDeletion(BlockRecord block, Replica replica) {
    if (replica.generationStamp >= block.generationStamp) {
      listRequiredRecords(block, replica).forEach(exclusions::requestAddition);
    }
  }

  /** The next active lacks the history, and would rely on a copy that a repetition can delete. */
  private List<ReplicaExclusion> listRequiredRecords(BlockRecord block, Replica replica) {
    ReplicaExclusion deletion = createExclusion(block, replica);
    return mayHavePendingDeletion(block, replica.node) && canJournalRepetitions.getAsBoolean()
        ? List.of(
            ReplicaExclusion.forReplica(Reason.REPEATED_DELETION, block, replica.node), deletion)
        : List.of(deletion);
  }

  private static ReplicaExclusion createExclusion(BlockRecord block, Replica replica) {
    return new ReplicaExclusion(
        Reason.DELETION, block.blockId, replica.generationStamp, replica.node.getKey());
  }

  /** Records a deletion command. Returns false if it must not be sent now. */
  public synchronized boolean tryBeginDeletion(BlockRecord block, Replica replica, long epoch) {
    // Only the node's own report justifies a deletion: no copied entry, and none before a restart.
    if (outstanding.size() >= MAX_TRACKED_DELETIONS
        || !replica.node.getReports().hasReported()
        || hasOutstandingDeletion(block, replica.node)
        || trackLateReport(block, replica)
        || !isDeletable(block, replica, epoch)) {
      return false;
    }
    boolean hasOldStamp = replica.generationStamp < block.generationStamp;
    if (!hasOldStamp
        && !listRequiredRecords(block, replica).stream().allMatch(exclusions::tryIssueCommand)) {
      return false;
    }
    var replicaId = new ReplicaId(replica.node, block.blockId);
    outstanding.put(replicaId, getDeadlineMillis(COMMAND_TIMEOUT_HEARTBEATS));
    if (!hasOldStamp) {
      history.putLast(replicaId, getHistoryDeadlineMillis());
    }
    if (history.size() > MAX_TRACKED_DELETIONS) {
      history.pollFirstEntry();
    }
    return true;
  }

  private long getDeadlineMillis(int heartbeatCount) {
    return clock.getTimeMillis() + heartbeatCount * heartbeatIntervalMillis;
  }

  /** Acknowledges a command, after the replica has been removed from the index. */
  public void finishDeletion(StorageNode node, long blockId) {
    outstanding.remove(new ReplicaId(node, blockId));
  }

  /** Allows overdue commands to be sent again. Maintenance thread only. */
  public void expireDeletions() {
    long nowMillis = clock.getTimeMillis();
    if (nowMillis >= nextExpiryMillis) {
      nextExpiryMillis = getDeadlineMillis(1);
      outstanding.forEach(
          (replica, deadlineMillis) -> {
            if (deadlineMillis < nowMillis && outstanding.remove(replica, deadlineMillis)) {
              replica.node().getOverdueCommands().recordTimeout();
            }
          });
    }
    expireHistory(nowMillis);
  }

  private synchronized void expireHistory(long nowMillis) {
    while (!history.isEmpty() && history.firstEntry().getValue() < nowMillis) {
      history.pollFirstEntry();
    }
  }
}
