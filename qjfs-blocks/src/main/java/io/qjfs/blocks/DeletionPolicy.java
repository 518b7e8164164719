package io.qjfs.blocks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides whether a replica of a live block may be deleted. Thread-safe.
 *
 * <p>A node may execute a deletion at any later time, and lists the replica in its reports until
 * then. Safety therefore cannot depend on knowing which commands are pending. Instead, every server
 * ranks a block's holders in the same order, and deletes an intact replica only if those with a
 * higher rank make it redundant. No server ever sends a deletion for the {@code replication}
 * highest-ranked intact replicas that span two racks.
 *
 * <p>The other conditions preserve the full replication, and protect blocks whose replicas are lost
 * or damaged. See journal/replica-deletion.md.
 */
final class DeletionPolicy {
  private static final int MAX_TRACKED_DELETIONS = 1 << 20;
  private static final int COMMAND_TIMEOUT_HEARTBEATS = 20;
  private static final int HISTORY_HEARTBEATS = 1200;

  private record ReplicaId(StorageNode node, long blockId) {}

  private final BlockContext context;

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

  DeletionPolicy(BlockContext context) {
    this.context = context;
  }

  /**
   * Returns a value that differs for any two nodes. Servers of all releases must compute the same.
   */
  static long computeRank(long blockId, long nodeKey) {
    long hash = (nodeKey ^ blockId) * 0x9E37_79B9_7F4A_7C15L;
    return (hash ^ (hash >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
  }

  private boolean hasOutstandingDeletion(BlockRecord block, StorageNode node) {
    return outstanding.containsKey(new ReplicaId(node, block.blockId));
  }

  synchronized boolean hasRecentDeletion(BlockRecord block, StorageNode node) {
    return history.containsKey(new ReplicaId(node, block.blockId));
  }

  synchronized boolean isDeletable(BlockRecord block, Replica candidate, long epoch) {
    if (!block.isComplete() || !candidate.isPresent()) {
      return false;
    }
    List<StorageNode> survivors =
        block.selectNodes(
            replica -> !replica.equals(candidate) && isSurvivor(block, replica, epoch));
    return block.isValid(candidate)
        ? isExcessReplicaDeletable(block, candidate.node, survivors)
        : isInvalidReplicaDeletable(block, candidate, survivors);
  }

  private boolean isExcessReplicaDeletable(
      BlockRecord block, StorageNode holder, List<StorageNode> survivors) {
    List<StorageNode> higherRanked =
        survivors.stream().filter(node -> hasHigherRank(block, node, holder)).toList();
    if (survivors.size() < block.replication
        || higherRanked.stream().allMatch(node -> hasRecentDeletion(block, node))) {
      return false;
    }
    long sameRackCount =
        higherRanked.stream().filter(node -> node.getRack().equals(holder.getRack())).count();
    // Unless all holders are in one rack, each rack keeps at most replication - 1 replicas.
    int maxCountPerRack = block.replication - (ReplicaPlacement.spansRacks(survivors) ? 1 : 0);
    return block.replication == 1
        || sameRackCount >= maxCountPerRack
        || (higherRanked.size() >= block.replication && ReplicaPlacement.spansRacks(higherRanked));
  }

  private static boolean hasHigherRank(BlockRecord block, StorageNode node, StorageNode other) {
    return computeRank(block.blockId, node.getKey()) > computeRank(block.blockId, other.getKey());
  }

  private boolean isInvalidReplicaDeletable(
      BlockRecord block, Replica candidate, List<StorageNode> survivors) {
    if (survivors.stream().allMatch(node -> hasRecentDeletion(block, node))) {
      return false;
    }
    // A command deletes only the stamp that it names, and an old stamp never becomes current.
    if (candidate.generationStamp < block.generationStamp) {
      return true;
    }
    // The node may have finalized the replica after it created its last full report.
    if (candidate.state == ReplicaState.UNFINALIZED
        && !candidate.node.getReports().hasSentLaterChanges()) {
      return false;
    }
    // A damaged replica may still help a manual repair, so keep it until it has been replaced,
    // unless it occupies the only node that could take the replacement.
    return survivors.size() >= block.replication
        || block.selectNodes(Replica::isPresent).size() >= context.placement.getLiveNodeCount();
  }

  private boolean isSurvivor(BlockRecord block, Replica replica, long epoch) {
    // The order matters: a report omits replicas before it sets the verification.
    return replica.state == ReplicaState.FINALIZED
        && replica.node.getReports().isVerifiedIn(epoch)
        && replica.node.isResponsive()
        && block.isReadable(replica)
        && !hasOutstandingDeletion(block, replica.node);
  }

  /** Asks the block's holders for the reports that a deletion needs. */
  void requestVerification(BlockRecord block, long epoch) {
    for (StorageNode node : block.selectNodes(block::isReadable)) {
      NodeReportState reports = node.getReports();
      if (!reports.isVerifiedIn(epoch) && reports.hasReported() && !reports.isReportRequired()) {
        reports.requireReport();
      }
    }
  }

  /** Records a deletion command. Returns false if it must not be sent now. */
  synchronized boolean tryBeginDeletion(BlockRecord block, Replica replica, long epoch) {
    if (outstanding.size() >= MAX_TRACKED_DELETIONS
        || hasOutstandingDeletion(block, replica.node)
        || !isDeletable(block, replica, epoch)) {
      return false;
    }
    var replicaId = new ReplicaId(replica.node, block.blockId);
    outstanding.put(replicaId, getDeadlineMillis(COMMAND_TIMEOUT_HEARTBEATS));
    if (replica.generationStamp >= block.generationStamp) {
      history.putLast(replicaId, getDeadlineMillis(HISTORY_HEARTBEATS));
    }
    if (history.size() > MAX_TRACKED_DELETIONS) {
      history.pollFirstEntry();
    }
    return true;
  }

  private long getDeadlineMillis(int heartbeatCount) {
    return context.clock.getTimeMillis()
        + heartbeatCount * context.options.heartbeatIntervalMillis();
  }

  /** Acknowledges a command, after the replica has been removed from the index. */
  void finishDeletion(StorageNode node, long blockId) {
    outstanding.remove(new ReplicaId(node, blockId));
  }

  /** Allows overdue commands to be sent again. Maintenance thread only. */
  void expireDeletions() {
    long nowMillis = context.clock.getTimeMillis();
    if (nowMillis >= nextExpiryMillis) {
      nextExpiryMillis = getDeadlineMillis(1);
      outstanding.values().removeIf(deadlineMillis -> deadlineMillis < nowMillis);
    }
    expireHistory(nowMillis);
  }

  private synchronized void expireHistory(long nowMillis) {
    while (!history.isEmpty() && history.firstEntry().getValue() < nowMillis) {
      history.pollFirstEntry();
    }
  }
}
