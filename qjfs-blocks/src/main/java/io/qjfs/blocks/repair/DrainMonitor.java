package io.qjfs.blocks.repair;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the passes of the index scan which out-of-service nodes are drained, which means
 * that they may be stopped. Maintenance thread only, except {@link #getCompletedRuleIds} and {@link
 * #needsCheck}.
 */
public final class DrainMonitor {
  private static final int MAX_UNCONFIRMED_BLOCKS = 1 << 16;

  private static final class Progress {
    final NodeRoster.Rule rule;
    final boolean wasCompleted;
    final boolean wasLive;
    boolean isBlocked;

    Progress(NodeRoster.Rule rule, boolean wasCompleted, boolean wasLive) {
      this.rule = rule;
      this.wasCompleted = wasCompleted;
      this.wasLive = wasLive;
    }

    int getRequiredCount(int replication, int minUnitCount) {
      return rule.isMaintenance() ? minUnitCount : replication;
    }
  }

  private record Result(long epoch, Map<Long, Long> completedRuleIds) {}

  private final NodeRegistry registry;
  private final DeletionPolicy deletionPolicy;
  private final ReplicaPlacement placement;
  private final Map<Long, Progress> progressByKey = new HashMap<>();

  /** The same values, by node index, for the nodes that had one when the pass began. */
  private final Int2ObjectHashMap<Progress> progressByIndex = new Int2ObjectHashMap<>();

  /** The rule ID of each node that the previous pass found drained. */
  private Map<Long, Long> drainedRuleIds = Map.of();

  private long epoch = StorageNode.NO_EPOCH;
  private long membershipVersion;
  private boolean hasUnderReplicatedBlock;

  /** The blocks that reach their replication only with targets that have not reported them. */
  private Set<Long> unconfirmedBlockIds = new HashSet<>();

  private Set<Long> previousUnconfirmedBlockIds = Set.of();
  private volatile Result result = new Result(StorageNode.NO_EPOCH, Map.of());

  public DrainMonitor(
      NodeRegistry registry, DeletionPolicy deletionPolicy, ReplicaPlacement placement) {
    this.placement = placement;
    this.registry = registry;
    this.deletionPolicy = deletionPolicy;
  }

  /** Returns, by node key, the values that {@code currentEpoch} should journal. */
  public Map<Long, Long> getCompletedRuleIds(long currentEpoch) {
    Result current = result;
    return current.epoch() == currentEpoch ? current.completedRuleIds() : Map.of();
  }

  /** {@code passEpoch} is {@link StorageNode#NO_EPOCH} on a standby, which decides nothing. */
  void beginPass(long passEpoch) {
    if (epoch != passEpoch) {
      drainedRuleIds = Map.of();
    }
    epoch = passEpoch;
    membershipVersion = registry.getMembershipVersion();
    hasUnderReplicatedBlock = false;
    previousUnconfirmedBlockIds = unconfirmedBlockIds;
    unconfirmedBlockIds = new HashSet<>();
    progressByKey.clear();
    progressByIndex.clear();
    NodeRoster roster = registry.getRoster();
    if (epoch == StorageNode.NO_EPOCH || roster.rules().isEmpty()) {
      return;
    }
    roster
        .knownNodes()
        .forEach(
            (key, known) -> {
              NodeRoster.Rule rule = roster.findRule(known.info().getId());
              if (rule != null) {
                progressByKey.put(
                    key,
                    createProgress(
                        registry.findNode(key), rule, known.completedRuleId() == rule.id()));
              }
            });
    for (StorageNode node : registry.getNodes()) {
      Progress progress = progressByKey.get(node.getKey());
      if (progress != null) {
        progressByIndex.put(node.getIndex(), progress);
      }
    }
  }

  /** Returns the blocks for which {@link #needsCheck} is not sufficient in this pass. */
  long[] collectExceptionalBlocks() {
    return progressByKey.isEmpty() ? new long[0] : deletionPolicy.collectBlocksWithDeletions();
  }

  /**
   * Returns whether {@link #checkBlock} may find a plain row with finalized replicas not redundant.
   * Any thread may call it while the maintenance thread calls no other method.
   *
   * @param includesBlockedNodes false to ignore the nodes that are known to be undrained
   */
  boolean needsCheck(Row row, int inServiceCount, int survivorCount, boolean includesBlockedNodes) {
    for (int position = row.countPositions() - 1; position >= 0; position--) {
      Progress progress = progressByIndex.get(RowFormat.getNodeIndex(row.getCode(position)));
      if (progress != null
          && (includesBlockedNodes || !progress.isBlocked)
          && (progress.wasCompleted ? inServiceCount : survivorCount)
              < progress.getRequiredCount(row.getReplication(), row.getMinUnitCount())) {
        return true;
      }
    }
    return false;
  }

  /** Stands for {@link #checkBlock} of a block that has too few replicas in service. */
  void recordUnderReplicatedBlock() {
    hasUnderReplicatedBlock = true;
  }

  private Progress createProgress(
      @Nullable StorageNode node, NodeRoster.Rule rule, boolean isCompleted) {
    var progress = new Progress(rule, isCompleted, node != null && node.isLive());
    if (node != null && progress.wasLive && !isCompleted) {
      NodeReportState reports = node.getReports();
      // The index may lack some of the node's replicas.
      progress.isBlocked = !reports.isVerifiedIn(epoch) || reports.hasExpiredTarget();
      if (progress.isBlocked && reports.isTracked()) {
        reports.requireReport();
      }
    }
    if (!progress.wasLive && !isCompleted) {
      // Any outdated location may conceal that the absent node has a block's only replica.
      for (StorageNode other : registry.getNodes()) {
        if (other.isLive() && other.isInService() && !other.getReports().isVerifiedIn(epoch)) {
          progress.isBlocked = true;
          DeletionPolicy.requestVerification(other, epoch);
        }
      }
    }
    return progress;
  }

  /** Call it for each block that is unhealthy or has a replica on an out-of-service node. */
  void checkBlock(BlockRecord block) {
    if (progressByKey.isEmpty()) {
      return;
    }
    int liveCount = block.countUnits(replica -> deletionPolicy.isCountedInService(block, replica));
    hasUnderReplicatedBlock |=
        block.isComplete() && (liveCount < block.replication || staysUnconfirmed(block));
    for (Replica replica : block.getReplicas()) {
      Progress progress = progressByKey.get(replica.node.getKey());
      if (progress != null && !isRedundant(block, replica, progress, liveCount)) {
        progress.isBlocked = true;
      }
    }
  }

  /**
   * A replayed target may have deleted its replica long ago. A new block also waits for reports,
   * but not for both of the passes that a completion needs.
   */
  private boolean staysUnconfirmed(BlockRecord block) {
    int reportedCount =
        block.countUnits(
            replica ->
                replica.state != ReplicaState.EXPECTED
                    && deletionPolicy.isCountedInService(block, replica));
    if (reportedCount >= block.replication) {
      return false;
    }
    if (unconfirmedBlockIds.size() >= MAX_UNCONFIRMED_BLOCKS) {
      return true;
    }
    unconfirmedBlockIds.add(block.blockId);
    return previousUnconfirmedBlockIds.contains(block.blockId);
  }

  private boolean isRedundant(
      BlockRecord block, Replica replica, Progress progress, int liveCount) {
    if (!block.isComplete()) {
      return !block.isValid(replica)
          || (progress.rule.isMaintenance()
              && block.countUnits(other -> isWrittenInService(block, other))
                  >= block.getMinUnitCount());
    }
    int requiredCount = progress.getRequiredCount(block.replication, block.getMinUnitCount());
    // Only a lost replica revokes a completion; a failover or a restarted node does not.
    if (progress.wasCompleted) {
      return liveCount >= requiredCount;
    }
    if (!progress.rule.isMaintenance() && isNeededForSpread(block, replica)) {
      return false;
    }
    // A repeated command for an earlier copy may still delete a replica.
    if (block.countUnits(
            other ->
                deletionPolicy.isSurvivor(block, other, epoch)
                    && !deletionPolicy.hasRecentDeletion(block, other.node))
        >= requiredCount) {
      return true;
    }
    block
        .selectNodes(block::isReadable)
        .forEach(node -> DeletionPolicy.requestVerification(node, epoch));
    return false;
  }

  /** Returns whether the block spans two zones or racks only with {@code leaving}. */
  private boolean isNeededForSpread(BlockRecord block, Replica leaving) {
    List<StorageNode> holders =
        block.selectNodes(replica -> deletionPolicy.isCountedInService(block, replica));
    if (!block.isReadable(leaving) || !placement.needsSecondRack(block, holders)) {
      return false;
    }
    holders.add(leaving.node);
    return !placement.needsSecondRack(block, holders);
  }

  /**
   * Returns whether a node in service is in the pipeline of an incomplete block. Some clients
   * append without a new stamp, so a valid replica may be one that the append has left out.
   */
  private boolean isWrittenInService(BlockRecord block, Replica replica) {
    // A writer finalizes the internal blocks of a group one by one, and never opens them again.
    return (replica.state == ReplicaState.EXPECTED || block.isInternalBlock())
        && deletionPolicy.isCountedInService(block, replica)
        && replica
            .node
            .getReports()
            .getProcess()
            .mayHaveOpenReplica(InternalIds.getRowId(block.blockId));
  }

  /** Ends a pass that has covered the whole index. Returns whether a node needs another pass. */
  boolean finishPass() {
    if (membershipVersion != registry.getMembershipVersion()) {
      drainedRuleIds = Map.of();
      return !progressByKey.isEmpty();
    }
    Map<Long, Long> drained = new HashMap<>();
    Map<Long, Long> completed = new HashMap<>();
    progressByKey.forEach(
        (key, progress) -> {
          // The blocks of an absent node are unknown, so any under-replicated block may be one of
          // them.
          boolean isDrained =
              !progress.isBlocked
                  && (progress.wasLive || progress.wasCompleted || !hasUnderReplicatedBlock);
          long ruleId = isDrained ? progress.rule.id() : NodeRoster.NO_RULE_ID;
          drained.put(key, ruleId);
          // The second pass covers the blocks that were added during the first.
          boolean isConfirmed =
              progress.wasCompleted
                  || drainedRuleIds.getOrDefault(key, NodeRoster.NO_RULE_ID) == ruleId;
          completed.put(key, isConfirmed ? ruleId : NodeRoster.NO_RULE_ID);
        });
    drainedRuleIds = drained;
    result = new Result(epoch, completed);
    return completed.containsValue(NodeRoster.NO_RULE_ID);
  }
}
