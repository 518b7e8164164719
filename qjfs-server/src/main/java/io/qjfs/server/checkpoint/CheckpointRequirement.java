package io.qjfs.server.checkpoint;

import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import org.jspecify.annotations.Nullable;

/**
 * What a checkpoint needs so that the journal continues it.
 *
 * @param minimumTxid the journal's purge point
 * @param rollback the log that has replaced the previous state, or null
 */
public record CheckpointRequirement(long minimumTxid, @Nullable Rollback rollback) {
  public static final CheckpointRequirement NONE = createAfterPurge(0);

  public static CheckpointRequirement createAfterPurge(long purgedTxid) {
    return new CheckpointRequirement(purgedTxid, null);
  }

  public static CheckpointRequirement createAfterRollback(Rollback rollback) {
    return new CheckpointRequirement(rollback.purgedTxid(), rollback);
  }

  /** Requires the checkpoint at {@code position}, or a newer one. */
  static CheckpointRequirement createFrom(LogPosition position) {
    long txid = position.txid();
    return createAfterRollback(new Rollback(position, txid, txid, EpochHistory.startAt(position)));
  }

  public boolean isMetBy(LogPosition checkpoint) {
    return checkpoint.txid() >= minimumTxid
        && (rollback == null || !rollback.dropsPosition(checkpoint));
  }
}
