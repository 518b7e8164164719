package io.qjfs.blocks.recovery;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one {@link AbstractAttempt} knows about one node's replica. Not thread-safe. */
final class RecoveryHolder {
  enum Condition {
    /** The replica may have every synced byte, and only a command yields its length. */
    INTACT,
    /** The node restarted while the replica was open, so its tail may be lost. */
    RESTARTED,
    /**
     * The node is no journaled target, so it may have missed synced bytes. Its stamp proves
     * nothing: some clients append without a new one, and a late copy adopts that of its source.
     */
    OUTSIDE_PIPELINE,
    CORRUPT,
    /** The replica has an outdated stamp. */
    LOST,
    /** An edit that a rollback has lost may have replaced bytes of the replica. */
    REWRITTEN,
    /** The node has answered that it has no byte of the block. */
    EMPTY,
    /** The node has finalized its replica with the attempt's recovery ID. */
    RECOVERED
  }

  private static final long NOT_FINALIZED = -1;

  private final StorageNode node;

  /** The ID of the block, or of the internal block of a group. */
  private final long replicaId;

  private final RecoveryQueue queue;
  private final RecoveryTimer timer;
  private final long[] targetKeys;
  private Condition condition = Condition.INTACT;
  private @Nullable String endpoint;
  private @Nullable UUID openingProcessId;
  private long length;
  private RecoveryQueue.@Nullable Command command;
  private long resultMillis;

  // The state of the replica when the command was sent.
  private boolean wasIntact;
  private boolean hadRunSinceOpening;
  private long finalizedLength;

  RecoveryHolder(
      StorageNode node,
      long replicaId,
      RecoveryQueue queue,
      RecoveryTimer timer,
      long[] targetKeys) {
    this.node = node;
    this.replicaId = replicaId;
    this.queue = queue;
    this.timer = timer;
    this.targetKeys = targetKeys;
  }

  StorageNode getNode() {
    return node;
  }

  long getReplicaId() {
    return replicaId;
  }

  void queueCommand() {
    queue.addBlock(replicaId);
  }

  void cancelQueuedCommand() {
    queue.removeBlock(replicaId);
  }

  Condition getCondition() {
    return condition;
  }

  /** Valid in the conditions RESTARTED, OUTSIDE_PIPELINE and RECOVERED. */
  long getLength() {
    return length;
  }

  long getResultMillis() {
    return resultMillis;
  }

  /** Returns whether the replica was still open for its writer when the command was sent. */
  boolean wasBeingWritten() {
    // After an append that keeps the stamp, the index still has the earlier finalized length.
    return wasIntact && length > finalizedLength;
  }

  /** Returns whether the result proves that no other holder has more synced bytes. */
  boolean hasAllSyncedBytes() {
    return wasBeingWritten() || (wasIntact && hadRunSinceOpening);
  }

  boolean hasCommand() {
    return command != null;
  }

  /** Returns whether the node is answering commands that precede this one. */
  boolean isQueued() {
    return command == null
        ? timer.hasRecentResult(queue)
        : command.followsResult() && timer.isWithinWindow(command.getStartMillis());
  }

  boolean isResponsive() {
    return timer.isResponsive(node);
  }

  boolean isTimedOut() {
    return command != null && timer.isTimedOut(node, command.getStartMillis());
  }

  /** A late heartbeat or a few unanswered commands do not make a replica unreachable. */
  boolean isUnreachable() {
    return (!isResponsive() && !node.isResponsive()) || (isTimedOut() && timer.hasMaxTimeout());
  }

  /** Only for {@link #toString}. Another UUID at that endpoint proves nothing about the replica. */
  void updateEndpoint(StoredAddresses storedAddresses) {
    String found =
        node.isLive() || node.isDead()
            ? node.getLocation().getEndpoint()
            : storedAddresses.findEndpoint(node.getKey());
    // One copy for all blocks of the node.
    endpoint = found == null ? null : found.intern();
  }

  void setOpeningProcessId(@Nullable UUID openingProcessId) {
    this.openingProcessId = openingProcessId;
  }

  /** Derives the condition from the node's reports, unless it has answered. */
  void updateCondition(BlockRecord block) {
    if (condition == Condition.EMPTY || condition == Condition.RECOVERED) {
      return;
    }
    Replica replica = block.findReplica(node);
    if (replica == null || !node.getReports().hasEverReported()) {
      // An entry that was copied from another server may be outdated.
      condition = Condition.INTACT;
    } else if (block.classifyReplica(replica).mayBeRewritten()) {
      condition = Condition.REWRITTEN;
    } else if (replica.generationStamp < block.generationStamp) {
      // A DataNode does not answer for such a replica. The report alone may predate the pipeline.
      boolean isConfirmed = isTimedOut() && node.getReports().hasSentLaterChanges();
      condition = isConfirmed ? Condition.LOST : Condition.INTACT;
    } else if (isOutsidePipeline(block, replica)) {
      condition = Condition.OUTSIDE_PIPELINE;
      // An open replica may have grown since its report, so it never counts as empty.
      length = Math.max(1, replica.length);
    } else if (replica.state == ReplicaState.AWAITING_RECOVERY || hasLostTail(block, replica)) {
      condition = Condition.RESTARTED;
      length = replica.length;
    } else {
      condition = replica.state == ReplicaState.CORRUPT ? Condition.CORRUPT : Condition.INTACT;
    }
  }

  /** A truncation has a fixed length, so the late holders of a lease recovery can still join it. */
  private boolean isOutsidePipeline(BlockRecord block, Replica replica) {
    return !node.isAmong(targetKeys)
        && (block.constructionState == BlockConstruction.State.UNDER_TRUNCATION
            ? replica.state == ReplicaState.FINALIZED
                && replica.generationStamp == block.generationStamp
            : replica.state != ReplicaState.CORRUPT);
  }

  /** A DataNode does not answer a command to truncate a replica that is already shorter. */
  private static boolean hasLostTail(BlockRecord block, Replica replica) {
    return block.constructionState == BlockConstruction.State.UNDER_TRUNCATION
        && replica.state == ReplicaState.FINALIZED
        && replica.length < block.length;
  }

  /** Valid only for a block that this server has allocated in its current epoch. */
  boolean hasRunSinceAllocation(BlockRecord block) {
    return node.getReports().getProcess().hasRunSinceAllocation(block.blockId);
  }

  void recordCommand(BlockRecord block) {
    Replica replica = block.findReplica(node);
    command = queue.addCommand();
    wasIntact = condition == Condition.INTACT && node.isAmong(targetKeys);
    hadRunSinceOpening =
        node.getReports().getProcess().hasRunSinceOpening(block.blockId, block.generationStamp);
    hadRunSinceOpening |=
        openingProcessId != null && openingProcessId.equals(node.getReports().findProcessId());
    finalizedLength =
        replica != null && replica.state == ReplicaState.FINALIZED ? replica.length : NOT_FINALIZED;
  }

  void recordResult(long recoveredLength) {
    condition = recoveredLength == 0 ? Condition.EMPTY : Condition.RECOVERED;
    length = recoveredLength;
    resultMillis = timer.getTimeMillis();
    Objects.requireNonNull(command).recordResult(resultMillis);
  }

  @Override
  public String toString() {
    String content =
        switch (condition) {
          case INTACT ->
              isResponsive()
                      && !(node.getReports().getProcess().hasReported()
                          && node.getReports().hasEverReported())
                  ? "has not reported"
                  : "has not answered";
          case RESTARTED -> "has " + length + " bytes after a restart";
          case OUTSIDE_PIPELINE -> "has " + length + " bytes outside the pipeline";
          case CORRUPT -> "has a corrupt replica";
          case LOST, EMPTY -> "has no replica";
          case REWRITTEN -> "has a replica that may have been rewritten before a rollback";
          case RECOVERED -> "has " + length + " bytes";
        };
    return "%s%s %s"
        .formatted(endpoint == null ? node : endpoint, isResponsive() ? "" : " (absent)", content);
  }
}
