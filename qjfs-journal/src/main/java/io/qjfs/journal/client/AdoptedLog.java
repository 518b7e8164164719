package io.qjfs.journal.client;

import io.qjfs.journal.Lineage;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Supersessions;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The log that a new writer continues.
 *
 * @param history its epochs
 * @param lastTxid its end
 * @param commitTxid the end of the prefix that earlier writers are known to have committed
 * @param purgedTxid the highest purge point in the claim quorum
 * @param supersessions those of the whole claim quorum
 * @param isNonceAgreed whether a majority has stored the upgrade nonce of {@code supersessions}
 */
record AdoptedLog(
    EpochHistory history,
    long lastTxid,
    long commitTxid,
    long purgedTxid,
    Supersessions supersessions,
    boolean isNonceAgreed) {

  /**
   * Takes a claim quorum's log with the highest {@code (lastLogEpoch, lastTxid)} in the lineage.
   */
  static AdoptedLog chooseBest(Collection<Message.Promise> quorum, Lineage lineage) {
    List<Message.Promise> promises =
        quorum.stream().filter(promise -> lineage.includesLog(promise.server())).toList();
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
    Supersessions known =
        quorum.stream()
            .map(Message.Promise::server)
            .map(
                server ->
                    server.supersessions().withIncarnation(server.getLogEnd().getIncarnation()))
            .reduce(Supersessions.NONE, Supersessions::mergeWith);
    long upgradeNonce =
        promises.stream()
            .filter(promise -> promise.server().supersessions().upgradeNonce() != 0)
            .max(Comparator.comparing(AdoptedLog::getLogEnd))
            .map(promise -> promise.server().supersessions().upgradeNonce())
            .orElse(0L);
    return new AdoptedLog(
        best.history(),
        best.server().syncedTxid(),
        commitTxid,
        purgedTxid,
        known.withUpgradeNonce(upgradeNonce),
        lineage.upgradeNonce() != 0);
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
    Supersessions known = supersessions.withIncarnation(applied.getIncarnation());
    return new AdoptedLog(EpochHistory.startAt(start), txid, txid, txid, known, isNonceAgreed);
  }

  /**
   * For a forced claim: lets empty servers start at a checkpoint of this log, because a damaged
   * segment before it may have no other copy.
   */
  AdoptedLog purgeThrough(LogPosition checkpoint) {
    long txid = checkpoint.txid();
    if (txid <= purgedTxid
        || txid > lastTxid
        || !checkpoint.matchesEpoch(history.getPositionAt(txid).epoch())) {
      return this;
    }
    return new AdoptedLog(
        history, lastTxid, Math.max(commitTxid, txid), txid, supersessions, isNonceAgreed);
  }
}
