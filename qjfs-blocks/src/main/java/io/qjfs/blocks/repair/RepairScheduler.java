package io.qjfs.blocks.repair;

import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.OrphanedReplicas;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.recovery.PendingRecoveries;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongHashSet;

/**
 * The replica commands of one epoch. Thread-safe.
 *
 * <p>The index scan proposes blocks to bounded per-node candidate sets; whatever does not fit is
 * found again by the next scan. Each command is decided when the node's heartbeat arrives, from the
 * block's state at that time.
 */
public final class RepairScheduler {
  private static final int MAX_DELETION_CANDIDATES = 1024;

  private record Candidates(TransferQueue transfers, LongHashSet deletions) {}

  private final long epoch;
  private final BlockOptions options;
  private final ServiceClock clock;
  private final Supplier<RandomGenerator> randomSource;
  private final BlockIndex index;
  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions;
  private final OrphanedReplicas orphans;
  private final DeletionPolicy deletionPolicy;
  private final ExclusionScanner exclusionScanner;
  private final FailedAppends failedAppends;
  private final PendingRecoveries recoveries;
  private final Map<StorageNode, Candidates> candidatesByNode = new HashMap<>();

  private final PendingTransfers transfers;
  private final GroupRepairs groupRepairs;

  private final BlockRecord candidateBlock = new BlockRecord();
  private volatile boolean isEnabled;
  private long nextExclusionPassMillis;

  public RepairScheduler(
      long epoch,
      BlockOptions options,
      ServiceClock clock,
      Supplier<RandomGenerator> randomSource,
      BlockIndex index,
      ReplicaPlacement placement,
      ExclusionTable exclusions,
      OrphanedReplicas orphans,
      DeletionPolicy deletionPolicy,
      ExclusionScanner exclusionScanner,
      FailedAppends failedAppends,
      PendingRecoveries recoveries) {
    this.epoch = epoch;
    this.options = options;
    this.clock = clock;
    this.randomSource = randomSource;
    this.index = index;
    this.placement = placement;
    this.exclusions = exclusions;
    this.orphans = orphans;
    this.deletionPolicy = deletionPolicy;
    this.exclusionScanner = exclusionScanner;
    this.failedAppends = failedAppends;
    this.recoveries = recoveries;
    transfers = new PendingTransfers(index, clock, options.transferTimeoutMillis());
    groupRepairs = new GroupRepairs(placement, exclusions, deletionPolicy, transfers);
  }

  /** Returns the number of blocks with a pending transfer. Thread-safe. */
  public int getCopiedBlockCount() {
    return transfers.getBlockCount();
  }

  /** Commands are enabled once the initial reports and the backlog have been applied. */
  public void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Maintenance thread only. */
  public void runStep() {
    transfers.runStep();
    deletionPolicy.expireDeletions();
    if (clock.getTimeMillis() >= nextExclusionPassMillis) {
      nextExclusionPassMillis = clock.getTimeMillis() + options.heartbeatIntervalMillis() / 2;
      exclusionScanner.beginPass();
      if (failedAppends.pollFailures(index, epoch)) {
        recoveries.recordLostAppend();
      }
    }
    if (isEnabled) {
      exclusionScanner.runStep(this::proposeBlock);
    }
  }

  /** Proposes a block that needs repair. Returns whether a command could improve it. */
  synchronized boolean proposeBlock(BlockRecord block) {
    if (block.layout != null) {
      block.selectWholeBlock();
      return proposeGroup(block);
    }
    trackInvalidReplicas(block);
    if (block.hasLostAppend() && !recoveries.isUnrepairable(block.blockId)) {
      recoveries.recordLostAppend();
    }
    List<StorageNode> holders = block.selectCopySources();
    if (holders.isEmpty()) {
      block.getReplicas().stream()
          .filter(block::isLeftOpen)
          .forEach(replica -> failedAppends.addReplica(block, replica));
      return false;
    }
    List<StorageNode> counted = selectCountedHolders(block);
    boolean needsTransfer =
        countRequiredCopies(block, counted) > 0 && placement.hasSpareNode(block);
    boolean needsDeletion = block.countReplicas(block::isReadable) > 0 && hasUnneededReplica(block);
    if (needsTransfer && countRequiredCopies(block, selectFutureHolders(block)) > 0) {
      proposeTransfer(block.blockId, holders, holders.size());
    }
    if (needsDeletion) {
      proposeDeletion(block, block.selectNodes(block::isReadable));
    }
    return needsTransfer || needsDeletion;
  }

  private boolean hasUnneededReplica(BlockRecord block) {
    return block.countReplicas(each -> each.isPresent() && !deletionPolicy.isCounted(block, each))
            > 0
        || block.countReplicas(each -> deletionPolicy.isCountedInService(block, each))
            > block.replication;
  }

  private boolean proposeGroup(BlockRecord group) {
    List<StorageNode> holders = group.selectNodes(group::isReadable);
    // One more than the internal blocks that the group can still lose, like a count of replicas.
    int margin = group.countUnits(group::isReadable) - group.getMinUnitCount() + 1;
    boolean needsDeletion = false;
    for (int index = 0; index < group.getLayout().getTotalUnits(); index++) {
      group.selectInternalBlock(index);
      trackInvalidReplicas(group);
      if (margin > 0 && hasUnneededReplica(group) && !deletionPolicy.needsAllReplicas(group)) {
        needsDeletion = true;
        proposeDeletion(group, holders);
      }
    }
    group.selectWholeBlock();
    if (!placement.hasNodeBesides(groupRepairs.selectOccupiedNodes(group))) {
      return needsDeletion;
    }
    int lostMask = GroupRepairs.findLostIndexes(group);
    int copiedMask = groupRepairs.findLeavingIndexes(group);
    int pendingMask = 0;
    for (GroupRepairs.Target target : groupRepairs.findPendingTargets(group)) {
      pendingMask |= 1 << target.index();
    }
    if ((lostMask | copiedMask | pendingMask) == 0) {
      GroupRepairs.Target move = groupRepairs.findMove(group, group.getIndexMask());
      copiedMask = move == null ? 0 : 1 << move.index();
    }
    if (lostMask != 0 && (lostMask & pendingMask) == 0) {
      proposeTransfer(group.blockId, holders, margin);
    }
    for (int index : GroupIndexes.toArray(copiedMask & ~pendingMask)) {
      group.selectInternalBlock(index);
      proposeTransfer(group.blockId, group.selectNodes(group::isReadable), margin);
    }
    group.selectWholeBlock();
    return needsDeletion || (lostMask | copiedMask | pendingMask) != 0;
  }

  private void trackInvalidReplicas(BlockRecord block) {
    for (Replica replica : block.getReplicas()) {
      deletionPolicy.trackLateReport(block, replica);
      // The report may have found the table full.
      if (replica.state == ReplicaState.CORRUPT
          && replica.generationStamp == block.generationStamp
          && replica.isPresent()) {
        exclusions.requestAddition(
            ReplicaExclusion.forReplica(Reason.CORRUPT, block, replica.node));
      }
    }
  }

  /**
   * A node in maintenance counts only next to one in service, and never toward a decommissioning.
   */
  private List<StorageNode> selectCountedHolders(BlockRecord block) {
    List<StorageNode> holders =
        block.countReplicas(block::isReadable) == 0
            ? block.selectCopySources()
            : block.selectNodes(replica -> deletionPolicy.isCounted(block, replica));
    if (holders.stream().noneMatch(StorageNode::isInService)
        || !holders.stream().allMatch(node -> node.isInService() || node.hasMaintenanceRule())) {
      holders.removeIf(node -> !node.isInService());
    }
    return holders;
  }

  private List<StorageNode> selectFutureHolders(BlockRecord block) {
    List<StorageNode> nodes = selectCountedHolders(block);
    nodes.addAll(transfers.findTargets(block));
    return nodes;
  }

  private int countRequiredCopies(BlockRecord block, List<StorageNode> counted) {
    return Math.max(
        block.replication - counted.size(), placement.needsSecondRack(block, counted) ? 1 : 0);
  }

  private void proposeTransfer(long blockId, List<StorageNode> holders, int replicaCount) {
    // The first choice varies over time, so that a source that keeps failing is not the only one.
    int rotation = randomSource.get().nextInt(holders.size());
    for (int i = 0; i < holders.size(); i++) {
      StorageNode source = holders.get(Math.floorMod(rotation + i, holders.size()));
      if (source.isResponsive()
          && getCandidates(source).transfers.tryAddBlock(blockId, replicaCount)) {
        return;
      }
    }
  }

  /** {@code holders} are the nodes whose reports the deletion may depend on. */
  private void proposeDeletion(BlockRecord block, List<StorageNode> holders) {
    Comparator<Replica> preference =
        Comparator.<Replica, Boolean>comparing(block::isValid)
            .thenComparing(replica -> deletionPolicy.isCounted(block, replica))
            .thenComparing(replica -> !deletionPolicy.hasRecentDeletion(block, replica.node))
            .thenComparingLong(replica -> replica.node.getUsage().remainingBytes());
    Optional<Replica> choice =
        block.getReplicas().stream()
            .filter(replica -> !deletionPolicy.hasOutstandingDeletion(block, replica.node))
            .filter(replica -> deletionPolicy.isDeletable(block, replica, epoch))
            .min(preference);
    if (choice.isEmpty()) {
      holders.forEach(node -> DeletionPolicy.requestVerification(node, epoch));
      return;
    }
    if (choice.get().node.getReports().isRegistrationCopied()) {
      DeletionPolicy.requestVerification(choice.get().node, epoch);
      return;
    }
    deletionPolicy.prepareDeletion(block, choice.get());
    LongHashSet blockIds = getCandidates(choice.get().node).deletions;
    if (blockIds.size() < MAX_DELETION_CANDIDATES) {
      blockIds.add(block.blockId);
    }
  }

  private Candidates getCandidates(StorageNode node) {
    return candidatesByNode.computeIfAbsent(
        node,
        _ -> new Candidates(new TransferQueue(options.maxTransfersPerNode()), new LongHashSet()));
  }

  /** Returns {@link TransferQueue#getFreePriorities} of the node. */
  synchronized int getFreePriorities(StorageNode node) {
    Candidates candidates = candidatesByNode.get(node);
    return candidates == null
        ? TransferQueue.ALL_PRIORITIES
        : candidates.transfers.getFreePriorities();
  }

  void collectCommands(StorageNode node, int runningTransferCount, NodeCommands commands) {
    if (isEnabled) {
      orphans.drainReplicas(node, commands::addDeletion);
      collectRepairs(node, runningTransferCount, commands);
    }
  }

  private synchronized void collectRepairs(
      StorageNode node, int runningTransferCount, NodeCommands commands) {
    Candidates candidates = candidatesByNode.get(node);
    if (candidates == null) {
      return;
    }
    candidates.transfers.drainBlocks(
        runningTransferCount, blockId -> addTransfer(node, blockId, commands));
    candidates.deletions.forEachLong(blockId -> addDeletion(node, blockId, commands));
    candidates.deletions.clear();
    if (candidates.transfers.isEmpty()) {
      candidatesByNode.remove(node);
    }
  }

  /** Returns the length of the block, or {@link TransferQueue#NO_TRANSFER}. */
  private long addTransfer(StorageNode source, long blockId, NodeCommands commands) {
    BlockRecord block = candidateBlock;
    if (!index.snapshotBlock(blockId, block) || !block.isComplete()) {
      return TransferQueue.NO_TRANSFER;
    }
    if (block.isGroup()) {
      return addReconstruction(source, block, commands);
    }
    List<StorageNode> targets =
        block.selectCopySources().contains(source) ? chooseCopyTargets(block) : List.of();
    if (targets.isEmpty()) {
      return TransferQueue.NO_TRANSFER;
    }
    transfers.addTransfers(block, source, targets);
    commands.addTransfer(block, requireNonNull(block.findReplica(source)), targets);
    return block.length;
  }

  /** Returns the number of bytes that {@code worker} will read. */
  private long addReconstruction(StorageNode worker, BlockRecord group, NodeCommands commands) {
    List<GroupRepairs.Target> targets = groupRepairs.chooseReconstructionTargets(group);
    if (targets.isEmpty()) {
      return TransferQueue.NO_TRANSFER;
    }
    for (GroupRepairs.Target target : targets) {
      group.selectInternalBlock(target.index());
      transfers.addTransfers(group, worker, List.of(target.node()));
      target.node().getScheduledBytes().addBytes(group.length);
    }
    group.selectWholeBlock();
    commands.addReconstruction(
        group,
        GroupRepairs.selectSources(group),
        targets.stream().map(GroupRepairs.Target::node).toList());
    return group.length;
  }

  private List<StorageNode> chooseCopyTargets(BlockRecord block) {
    if (block.isInternalBlock()) {
      int index = InternalIds.getInternalIndex(block.blockId);
      block.selectWholeBlock();
      StorageNode target = groupRepairs.chooseCopyTarget(block, index);
      block.selectInternalBlock(index);
      if (target == null) {
        return List.of();
      }
      target.getScheduledBytes().addBytes(block.length);
      return List.of(target);
    }
    List<StorageNode> nodes = selectFutureHolders(block);
    int holderCount = nodes.size();
    int requiredCount = holderCount + countRequiredCopies(block, nodes);
    Predicate<StorageNode> isExcluded =
        node ->
            block.findReplica(node) != null
                || exclusions.isExcluded(Reason.DELETION, block, node)
                || exclusions.isExcluded(Reason.CORRUPT, block, node);
    // If a recent deletion was sent twice, the second command would delete the new replica.
    Predicate<StorageNode> isAvoided = node -> deletionPolicy.hasRecentDeletion(block, node);
    placement.addCopyTargets(block, nodes, requiredCount, isExcluded, isAvoided);
    return List.copyOf(nodes.subList(holderCount, nodes.size()));
  }

  private void addDeletion(StorageNode node, long blockId, NodeCommands commands) {
    BlockRecord block = candidateBlock;
    // The lock keeps a concurrent report from changing what the parities of the replicas mean.
    if (index.lockBlock(blockId, block)) {
      try {
        Replica replica = block.findReplica(node);
        if (replica != null && deletionPolicy.tryBeginDeletion(block, replica, epoch)) {
          commands.addDeletion(blockId, replica.generationStamp);
        }
      } finally {
        index.unlockBlock(block);
      }
    }
  }
}
