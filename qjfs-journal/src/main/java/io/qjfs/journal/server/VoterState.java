package io.qjfs.journal.server;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.log.JournalLog;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.LogPosition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rejoin rules. An old copy of a disk looks exactly like an intact one, so a server starts as
 * recovering. It votes if its durability record proves that the disk holds everything that it has
 * replied, or once a writer admits it.
 */
final class VoterState {
  private static final Logger LOG = LoggerFactory.getLogger(VoterState.class);

  private final JournalLog log;
  private final DurabilityStore durabilityStore;
  private final JournalCounters counters;
  private boolean voter;
  private boolean clearingDataLost;

  VoterState(JournalLog log, DurabilityStore durabilityStore, JournalCounters counters) {
    this.log = log;
    this.durabilityStore = durabilityStore;
    this.counters = counters;
    DurabilityStore.DurabilityRecord record = readOwnRecord(log, durabilityStore);
    JournalEvent outcome = checkLocalProof(log, record);
    voter = outcome == JournalEvent.STARTED_AS_VOTER;
    if (!voter && record != null) {
      // The record outlives the write of dataLost, so a crash in between detects the loss again.
      // That write precedes every append, so the log cannot reach the record meanwhile.
      log.setDataLost(true, durabilityStore::deleteRecord);
    }
    counters.countEvent(outcome);
    LOG.info(
        "Opened the journal: outcome={}, promisedEpoch={}, position={}, mark={}",
        outcome,
        log.getPromisedEpoch(),
        log.getSyncedPosition(),
        record);
  }

  /**
   * The durability record of another journal says nothing about this disk, even if the positions
   * are equal.
   */
  private static DurabilityStore.@Nullable DurabilityRecord readOwnRecord(
      JournalLog log, DurabilityStore durabilityStore) {
    DurabilityStore.DurabilityRecord record = durabilityStore.readRecord();
    JournalIdentity identity = log.getIdentity();
    boolean isForeign =
        record != null && identity != null && record.journalNonce() != identity.journalId().nonce();
    return isForeign ? null : record;
  }

  private static JournalEvent checkLocalProof(
      JournalLog log, DurabilityStore.@Nullable DurabilityRecord record) {
    if (log.isDataLost()) {
      return JournalEvent.STARTED_WITH_LOST_DATA;
    }
    if (record == null) {
      return JournalEvent.STARTED_WITHOUT_MARK;
    }
    boolean promiseKept = log.getPromisedEpoch() >= record.promisedEpoch();
    boolean isListKept = !record.membershipVersion().isNewerThan(log.getMembership().version());
    return promiseKept && isListKept && log.containsPosition(record.position())
        ? JournalEvent.STARTED_AS_VOTER
        : JournalEvent.STARTED_BEHIND_MARK;
  }

  boolean isVoter() {
    return voter;
  }

  /**
   * Called after each sync once the log has reached the admission txid. The server votes as soon as
   * {@code dataLost} is durably cleared.
   */
  void acceptAdmission() {
    if (log.isDataLost()) {
      clearingDataLost = true;
      log.setDataLost(false, () -> clearingDataLost = false);
    } else if (!clearingDataLost) {
      LOG.info("Admitted as a voter: position={}", log.getSyncedPosition());
      counters.countEvent(JournalEvent.ADMITTED);
      voter = true;
    }
  }

  /** Ends the vote, because another disk has been admitted under this server's ID. */
  void revokeVote() {
    if (voter) {
      LOG.warn("Another disk has replaced this one, which votes only after a new admission");

      durabilityStore.deleteRecord();
      voter = false;
    }
  }

  /** Must precede every reply that reports the promise or the log, and every truncation. */
  void recordDurability(LogPosition position) {
    if (voter) {
      long journalNonce = Objects.requireNonNull(log.getIdentity()).journalId().nonce();
      durabilityStore.writeRecord(
          new DurabilityStore.DurabilityRecord(
              journalNonce,
              log.getSyncedPromisedEpoch(),
              position,
              log.getSyncedMembershipVersion()));
    }
  }
}
