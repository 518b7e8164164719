package io.qjfs.journal;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.Rollback;
import java.util.List;

/** Events of a {@link JournalClient}, delivered in order on its executor. Must not block. */
public interface JournalListener {
  /**
   * Delivers the next committed batches, at least one. Batches of the current active epoch are
   * reported by {@link #onCommit} instead. The listener may retain the list. An epoch-start record
   * occupies one txid and has an empty payload.
   */
  void onEdits(List<Batch> batches);

  /**
   * This server is the active. {@link #onEdits} has delivered everything through {@code lastTxid},
   * the committed epoch-start record. The next append starts at {@code lastTxid + 1}.
   */
  void onActive(long epoch, long lastTxid);

  /** Batches through {@code txid} are synced on a majority. */
  void onCommit(long epoch, long txid);

  /** A majority has confirmed {@code epoch} for every request through {@code requestSequence}. */
  void onConfirm(long epoch, long requestSequence);

  /**
   * Answers the open {@link JournalClient#confirmStandby} requests through {@code requestSequence}.
   *
   * @param isCurrent false if this server lags, reaches no majority of voters, or does not tail
   */
  default void onStandbyConfirm(long requestSequence, boolean isCurrent) {}

  /** Precedes the {@link #onStepDown} of an active that has passed its lease to a successor. */
  default void onHandover() {}

  /**
   * This server is a standby again, and tailing resumes after {@code commitTxid}, which {@link
   * #onCommit} or {@link #onActive} has already reported. The outcome of later edits through {@code
   * lastSentTxid} is unknown. Edits after {@code lastSentTxid} were sent to no journal server.
   */
  void onStepDown(long epoch, long commitTxid, long lastSentTxid);

  /**
   * True while this server expects to become the active shortly, so it should hold client calls.
   * Becomes false after {@link #onActive}. An active that claims a higher epoch for itself reports
   * true before {@link #onStepDown}.
   */
  void onActiveSuspected(boolean suspected);

  /**
   * The next edits are purged. The client is suspended until {@link JournalClient#start} is called
   * with the txid of a checkpoint at or above {@code purgedTxid}.
   */
  void onEditsPurged(long purgedTxid);

  /**
   * The applied edits include some that a forced claim has dropped. The client is suspended until
   * {@link JournalClient#start} is called with a position that {@code rollback} does not drop.
   */
  void onRolledBack(Rollback rollback);
}
