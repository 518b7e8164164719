package io.qjfs.blocks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a replica of a live block may be deleted. Thread-safe.
 *
 * <p>A deletion relies on <em>survivors</em>: valid finalized replicas on nodes that have reported
 * under a lease of this epoch, and so ignore earlier actives. A replica whose deletion is presumed
 * lost counts toward the replication, but one survivor must have no outstanding deletion at all.
 */
final class DeletionPolicy {
  private static final int MAX_OUTSTANDING_DELETIONS = 1 << 20;
  private static final int RESEND_HEARTBEATS = 20;
  private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(24);

  private record ReplicaId(int nodeIndex, long blockId) {}

  private record Deletion(int commandCount, long lastSentMillis) {}

  private final BlockContext context;

  /**
   * Ordered by the time of the last command. Kept across epochs, because a node executes a queued
   * command whenever its sender is the active.
   */
  private final Map<ReplicaId, Deletion> outstanding = new LinkedHashMap<>();

  DeletionPolicy(BlockContext context) {
    this.context = context;
  }

  synchronized boolean hasOutstandingDeletion(BlockRecord block, StorageNode node) {
    return outstanding.containsKey(new ReplicaId(node.getIndex(), block.blockId));
  }

  synchronized boolean isDeletable(BlockRecord block, Replica candidate, long epoch) {
    if (!block.isComplete() || !candidate.isPresent()) {
      return false;
    }
    List<StorageNode> survivors =
        block.selectNodes(
            replica -> !replica.equals(candidate) && isSurvivor(block, replica, epoch));
    if (survivors.stream().allMatch(node -> hasOutstandingDeletion(block, node))) {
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
    // Verification is read first: it is set after the report's omissions have taken effect.
    return replica.node.getReports().isVerifiedIn(epoch)
        && replica.state == ReplicaState.FINALIZED
        && replica.node.isResponsive()
        && block.isReadable(replica)
        && !hasRecentDeletion(block, replica.node);
  }

  /** Returns whether a command is outstanding and too recent to be presumed lost. */
  private boolean hasRecentDeletion(BlockRecord block, StorageNode node) {
    Deletion deletion = outstanding.get(new ReplicaId(node.getIndex(), block.blockId));
    return deletion != null
        && context.clock.getTimeMillis() - deletion.lastSentMillis()
            <= RESEND_HEARTBEATS * context.options.heartbeatIntervalMillis();
  }

  /** Asks the block's unverified holders for the reports that a deletion needs. */
  synchronized void requestVerification(BlockRecord block, long epoch) {
    for (StorageNode node : block.selectNodes(block::isReadable)) {
      NodeReportState reports = node.getReports();
      if (!reports.isVerifiedIn(epoch) && reports.hasReported() && !reports.isReportRequired()) {
        reports.requireReport();
      }
    }
  }

  /** Records a deletion command. Returns false if it must not be sent now. */
  synchronized boolean tryBeginDeletion(BlockRecord block, Replica replica, long epoch) {
    ReplicaId id = new ReplicaId(replica.node.getIndex(), block.blockId);
    Deletion previous = outstanding.get(id);
    long nowMillis = context.clock.getTimeMillis();
    if ((previous == null && outstanding.size() >= MAX_OUTSTANDING_DELETIONS)
        || hasRecentDeletion(block, replica.node)
        || !isDeletable(block, replica, epoch)) {
      return false;
    }
    outstanding.remove(id);
    outstanding.put(
        id, new Deletion(previous == null ? 1 : previous.commandCount() + 1, nowMillis));
    return true;
  }

  /** Acknowledges one command, after the replica has been removed from the index. */
  synchronized void finishDeletion(StorageNode node, long blockId) {
    outstanding.computeIfPresent(
        new ReplicaId(node.getIndex(), blockId),
        (_, deletion) ->
            deletion.commandCount() == 1
                ? null
                : new Deletion(deletion.commandCount() - 1, deletion.lastSentMillis()));
  }

  /** Forgets lost commands. Their nodes hold no survivors until they have reported again. */
  synchronized void expireDeletions() {
    for (var entries = outstanding.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (context.clock.getTimeMillis() - entry.getValue().lastSentMillis() < RETENTION_MILLIS) {
        return;
      }
      context.registry.getNode(entry.getKey().nodeIndex()).getReports().revokeVerification();
      entries.remove();
    }
  }
}
