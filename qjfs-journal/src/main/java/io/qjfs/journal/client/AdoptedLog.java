package io.qjfs.journal.client;

import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import java.util.Collection;

/**
 * The log that a new writer continues.
 *
 * @param history its epochs
 * @param lastTxid its end
 * @param commitTxid the end of the prefix that earlier writers are known to have committed
 * @param purgedTxid the highest purge point in the claim quorum
 */
record AdoptedLog(EpochHistory history, long lastTxid, long commitTxid, long purgedTxid) {

  /** Takes the log with the highest {@code (lastLogEpoch, lastTxid)} of a claim quorum. */
  static AdoptedLog chooseBest(Collection<Message.Promise> promises) {
    Message.Promise best = promises.iterator().next();
    long commitTxid = 0;
    long purgedTxid = 0;
    for (Message.Promise promise : promises) {
      if (getLogEnd(promise).compareTo(getLogEnd(best)) > 0) {
        best = promise;
      }
      commitTxid = Math.max(commitTxid, promise.server().commitTxid());
      purgedTxid = Math.max(purgedTxid, promise.server().purgedTxid());
    }
    return new AdoptedLog(best.history(), best.server().syncedTxid(), commitTxid, purgedTxid);
  }

  private static LogPosition getLogEnd(Message.Promise promise) {
    return new LogPosition(promise.server().lastLogEpoch(), promise.server().syncedTxid());
  }

  /**
   * For a forced claim: if the namespace server has applied edits that the journal has lost, the
   * log continues after them as if they had been purged.
   */
  AdoptedLog extendThrough(LogPosition applied) {
    long txid = applied.txid();
    return txid <= lastTxid
        ? this
        : new AdoptedLog(EpochHistory.startAt(applied), txid, txid, txid);
  }
}
