package io.qjfs.journal.storage;

import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Supersessions;
import org.jspecify.annotations.Nullable;

/**
 * What a journal server stores besides its segments.
 *
 * @param identity that of the first writer, or null if no writer has opened a stream yet
 * @param promisedEpoch older epochs are rejected
 * @param dataLost set from the discovery of an empty or outdated disk until admission
 * @param purgedTxid the log starts after this txid
 * @param finalTxid end of the final segments, which are committed and not read at startup
 * @param history epochs from {@code purgedTxid} through {@code finalTxid}; later epochs are read
 *     from the batches, so that starting an epoch costs no write of this state
 */
public record PersistentState(
    @Nullable JournalIdentity identity,
    long promisedEpoch,
    boolean dataLost,
    long purgedTxid,
    long finalTxid,
    EpochHistory history,
    Supersessions supersessions) {

  /** Returns the state of an empty log that starts after {@code lastTxid}. */
  public static PersistentState createEmpty(long lastTxid, boolean dataLost) {
    return new PersistentState(
        null,
        0,
        dataLost,
        lastTxid,
        lastTxid,
        EpochHistory.startAt(new LogPosition(0, lastTxid)),
        Supersessions.NONE);
  }

  /**
   * Returns the state of a log that continues a backup, so its first claim starts an incarnation.
   */
  public static PersistentState createRestored(long lastTxid) {
    return new PersistentState(
        null,
        Epochs.RESTORED,
        false,
        lastTxid,
        lastTxid,
        EpochHistory.startAt(new LogPosition(0, lastTxid)),
        Supersessions.NONE);
  }
}
