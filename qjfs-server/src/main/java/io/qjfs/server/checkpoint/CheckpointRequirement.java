package io.qjfs.server.checkpoint;

import io.qjfs.journal.protocol.LogPosition;

/**
 * What a checkpoint needs so that the journal continues it.
 *
 * @param minimumTxid the journal's purge point
 * @param rollback the start of the latest incarnation known to have dropped edits
 */
public record CheckpointRequirement(long minimumTxid, LogPosition rollback) {
  public static final CheckpointRequirement NONE = new CheckpointRequirement(0, LogPosition.ORIGIN);

  public CheckpointRequirement withPurgedTxid(long purgedTxid) {
    return new CheckpointRequirement(purgedTxid, rollback);
  }

  /** Has no minimum, because a purge point learned earlier may have been rolled back too. */
  public static CheckpointRequirement createAfterRollback(LogPosition rollback) {
    return new CheckpointRequirement(0, rollback);
  }

  public boolean isMetBy(LogPosition checkpoint) {
    return checkpoint.txid() >= minimumTxid && !checkpoint.isRolledBackBy(rollback);
  }
}
