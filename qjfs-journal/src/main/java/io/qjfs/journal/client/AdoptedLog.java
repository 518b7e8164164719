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
    for (Message.Promise promise : promises) {
      if (getLogEnd(promise).compareTo(getLogEnd(best)) > 0) {
        best = promise;
      }
    }
    long commitTxid = 0;
    long purgedTxid = 0;
    for (Message.Promise promise : promises) {
      // The txids of an earlier incarnation may denote edits that were rolled back.
      if (getLogEnd(promise).getIncarnation() == getLogEnd(best).getIncarnation()) {
        commitTxid = Math.max(commitTxid, promise.server().commitTxid());
        purgedTxid = Math.max(purgedTxid, promise.server().purgedTxid());
      }
    }
    return new AdoptedLog(best.history(), best.server().syncedTxid(), commitTxid, purgedTxid);
  }

  private static LogPosition getLogEnd(Message.Promise promise) {
    return promise.server().getLogEnd();
  }

  /**
   * For a forced claim: if the namespace server has applied edits that the journal has lost, the
   * log continues after them as if they had been purged.
   */
  AdoptedLog extendThrough(LogPosition applied) {
    LogPosition end = history.getPositionAt(lastTxid);
    if (!applied.isAheadOf(end)) {
      return this;
    }
    long txid = applied.txid();
    var start = new LogPosition(Math.max(applied.epoch(), end.epoch()), txid);
    return new AdoptedLog(EpochHistory.startAt(start), txid, txid, txid);
  }
}
