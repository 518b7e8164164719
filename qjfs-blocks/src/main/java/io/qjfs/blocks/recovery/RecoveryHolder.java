package io.qjfs.blocks.recovery;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaState;
import org.jspecify.annotations.Nullable;

/** What one {@link RecoveryAttempt} knows about one node's replica. Not thread-safe. */
final class RecoveryHolder {
  enum Condition {
    /** The replica has every synced byte if it exists. */
    INTACT,
    /** The node may have restarted while the block was open, so the tail may be lost. */
    RESTARTED,
    CORRUPT,
    /** The node was replaced, or its replica has an outdated stamp. */
    LOST,
    /** The node has answered that it has no byte of the block. */
    EMPTY,
    /** The node has finalized its replica with the attempt's recovery ID. */
    RECOVERED
  }

  private static final long NO_COMMAND = -1;

  private final StorageNode node;
  private final RecoveryTimer timer;
  private Condition condition = Condition.INTACT;
  private @Nullable String endpoint;
  private long length;
  private long commandMillis = NO_COMMAND;
  private long resultMillis;
  private boolean wasBeingWritten;

  RecoveryHolder(StorageNode node, RecoveryTimer timer) {
    this.node = node;
    this.timer = timer;
  }

  StorageNode getNode() {
    return node;
  }

  Condition getCondition() {
    return condition;
  }

  /** Valid for a restarted or recovered replica. */
  long getLength() {
    return length;
  }

  long getResultMillis() {
    return resultMillis;
  }

  /** Returns whether the replica was still open for its writer when the command was sent. */
  boolean wasBeingWritten() {
    return wasBeingWritten;
  }

  boolean hasCommand() {
    return commandMillis != NO_COMMAND;
  }

  boolean isResponsive() {
    return timer.isResponsive(node);
  }

  /** Returns whether the node has had no time yet to receive and execute its command. */
  boolean needsMoreTime() {
    return hasCommand() ? timer.isWithinWindow(commandMillis) : timer.mayAwaitReport();
  }

  boolean isTimedOut() {
    return hasCommand() && timer.isTimedOut(node, commandMillis);
  }

  void setEndpoint(@Nullable String endpoint) {
    // One copy for all blocks of the node.
    this.endpoint = endpoint == null ? null : endpoint.intern();
  }

  /** Derives the condition from the node's reports, unless it has answered. */
  void updateCondition(BlockRecord block, NodeEndpoints endpoints, boolean isLengthFinal) {
    if (condition == Condition.EMPTY || condition == Condition.RECOVERED) {
      return;
    }
    Replica replica = block.findReplica(node);
    if (endpoint != null && endpoints.isReplaced(node, endpoint)) {
      condition = Condition.LOST;
    } else if (replica == null || !node.getReports().hasEverReported()) {
      // An entry that was copied from another server may be outdated.
      condition = Condition.INTACT;
    } else if (block.isRecovered(replica)) {
      // The result may be lost, or have reached the previous active.
      recordResult(replica.length);
    } else if (replica.generationStamp < block.generationStamp) {
      // A DataNode does not answer for such a replica. The report alone may predate the pipeline.
      boolean isConfirmed = isTimedOut() && node.getReports().hasSentLaterChanges();
      condition = isConfirmed ? Condition.LOST : Condition.INTACT;
    } else if (mayLackSyncedBytes(block, replica, isLengthFinal)) {
      condition = Condition.RESTARTED;
      length = replica.length;
    } else {
      condition = replica.state == ReplicaState.CORRUPT ? Condition.CORRUPT : Condition.INTACT;
    }
  }

  private static boolean mayLackSyncedBytes(
      BlockRecord block, Replica replica, boolean isLengthFinal) {
    // Such a replica may get a command, because only a result of the journaled length is accepted.
    boolean isCheckedByJournal = isLengthFinal || replica.length < block.length;
    return replica.state == ReplicaState.AWAITING_RECOVERY
        || (!isCheckedByJournal && block.mayHaveLostTail(replica));
  }

  /** Valid only for a block that this server has allocated in its current epoch. */
  boolean hasRunSinceAllocation(BlockRecord block) {
    return node.getReports().initialLastBlockId < block.blockId;
  }

  void recordCommand(BlockRecord block) {
    Replica replica = block.findReplica(node);
    commandMillis = timer.getTimeMillis();
    wasBeingWritten =
        condition == Condition.INTACT
            && (replica == null || replica.state != ReplicaState.FINALIZED);
  }

  void recordResult(long recoveredLength) {
    condition = recoveredLength == 0 ? Condition.EMPTY : Condition.RECOVERED;
    length = recoveredLength;
    resultMillis = timer.getTimeMillis();
  }

  @Override
  public String toString() {
    String content =
        switch (condition) {
          case INTACT -> "has not answered";
          case RESTARTED -> "has " + length + " bytes after a restart";
          case CORRUPT -> "has a corrupt replica";
          case LOST, EMPTY -> "has no replica";
          case RECOVERED -> "has " + length + " bytes";
        };
    return "%s%s %s"
        .formatted(endpoint == null ? node : endpoint, isResponsive() ? "" : " (absent)", content);
  }
}
