package io.qjfs.blocks;

import java.util.LinkedHashMap;
import java.util.List;

/**
 * Decides whether a replica of a live block may be deleted. Thread-safe.
 *
 * <p>A deletion relies on <em>survivors</em>: valid finalized replicas that no outstanding command
 * can delete. Their nodes have reported under a lease of this epoch, so they ignore earlier
 * actives, and cannot have a deletion of this server queued for them.
 */
final class DeletionPolicy {
  private static final int MAX_OUTSTANDING_DELETIONS = 1 << 20;
  private static final int MAX_ACKNOWLEDGED_DELETIONS = 1 << 20;
  private static final int COMMAND_TIMEOUT_HEARTBEATS = 20;

  private record ReplicaId(StorageNode node, long blockId) {}

  private record Command(long deadlineMillis, long drainNumber) {}

  private final BlockContext context;

  /** The unacknowledged commands of any epoch, ordered by deadline. */
  private final LinkedHashMap<ReplicaId, Command> outstanding = new LinkedHashMap<>();

  /**
   * Drain numbers of the commands whose replica was reported as deleted. If the deletion had
   * another cause, the command is still queued, and would delete a new replica on the same node.
   */
  private final LinkedHashMap<ReplicaId, Long> acknowledged = new LinkedHashMap<>();

  DeletionPolicy(BlockContext context) {
    this.context = context;
  }

  synchronized boolean hasOutstandingDeletion(BlockRecord block, StorageNode node) {
    return outstanding.containsKey(new ReplicaId(node, block.blockId));
  }

  synchronized boolean isDeletable(BlockRecord block, Replica candidate, long epoch) {
    if (!block.isComplete() || !candidate.isPresent()) {
      return false;
    }
    List<StorageNode> survivors =
        block.selectNodes(
            replica -> !replica.equals(candidate) && isSurvivor(block, replica, epoch));
    if (survivors.isEmpty()) {
      return false;
    }
    if (block.isValid(candidate)) {
      return survivors.size() >= block.replication
          && (block.replication == 1
              || ReplicaPlacement.spansRacks(survivors)
              || survivors.getFirst().getRack().equals(candidate.node.getRack()));
    }
    // A damaged replica may still help a manual repair, so keep it until it has been replaced,
    // unless it occupies the only node that could take the replacement.
    return survivors.size() >= block.replication
        || candidate.generationStamp < block.generationStamp
        || block.selectNodes(Replica::isPresent).size() >= context.placement.getLiveNodeCount();
  }

  private boolean isSurvivor(BlockRecord block, Replica replica, long epoch) {
    // The order matters: a registration revokes the verification before it lifts the barrier, and a
    // report omits replicas before it sets the verification.
    return !replica.node.getBarrier().blocksEpoch(epoch)
        && replica.node.getReports().isVerifiedIn(epoch)
        && replica.state == ReplicaState.FINALIZED
        && replica.node.isResponsive()
        && block.isReadable(replica)
        && !hasOutstandingDeletion(block, replica.node)
        && replica.node.getBarrier().hasDrained(getDrainNumber(block, replica.node));
  }

  private long getDrainNumber(BlockRecord block, StorageNode node) {
    return acknowledged.getOrDefault(new ReplicaId(node, block.blockId), 0L);
  }

  /** Asks the block's holders for the reports and drained queues that a deletion needs. */
  synchronized void requestVerification(BlockRecord block, long epoch) {
    for (StorageNode node : block.selectNodes(block::isReadable)) {
      node.getBarrier().requireDrain(getDrainNumber(block, node));
      NodeReportState reports = node.getReports();
      if (!reports.isVerifiedIn(epoch) && reports.hasReported() && !reports.isReportRequired()) {
        reports.requireReport();
      }
    }
  }

  /** Records a deletion command. Returns false if it must not be sent now. */
  synchronized boolean tryBeginDeletion(BlockRecord block, Replica replica, long epoch) {
    if (outstanding.size() >= MAX_OUTSTANDING_DELETIONS
        || hasOutstandingDeletion(block, replica.node)
        || !isDeletable(block, replica, epoch)) {
      return false;
    }
    long timeoutMillis = COMMAND_TIMEOUT_HEARTBEATS * context.options.heartbeatIntervalMillis();
    long drainNumber = replica.node.getBarrier().recordDeletionCommand(epoch);
    outstanding.put(
        new ReplicaId(replica.node, block.blockId),
        new Command(context.clock.getTimeMillis() + timeoutMillis, drainNumber));
    return true;
  }

  /** Acknowledges a command, after the replica has been removed from the index. */
  synchronized void finishDeletion(StorageNode node, long blockId) {
    var replicaId = new ReplicaId(node, blockId);
    Command command = outstanding.remove(replicaId);
    if (command != null) {
      acknowledged.putLast(replicaId, command.drainNumber());
    }
    if (acknowledged.size() > MAX_ACKNOWLEDGED_DELETIONS) {
      var oldest = acknowledged.pollFirstEntry();
      oldest.getKey().node().getBarrier().requireDrain(oldest.getValue());
    }
  }

  /** Replaces each overdue command by a barrier for its node, which is safe at any time. */
  synchronized void expireDeletions() {
    while (!outstanding.isEmpty()
        && outstanding.firstEntry().getValue().deadlineMillis() < context.clock.getTimeMillis()) {
      var overdue = outstanding.pollFirstEntry();
      overdue.getKey().node().getBarrier().requireDrain(overdue.getValue().drainNumber());
    }
  }
}
