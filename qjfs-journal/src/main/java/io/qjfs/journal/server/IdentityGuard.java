package io.qjfs.journal.server;

import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.log.JournalLog;
import io.qjfs.journal.protocol.JournalIdentity;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the clients of another format, restore or member list away from a server's log. */
final class IdentityGuard {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityGuard.class);
  private static final int MAX_LOGGED_CONFLICTS = 100;

  private final JournalMember member;
  private final JournalLog log;
  private final JournalCounters counters;

  /** A refused client reconnects several times per second. */
  private final Set<String> loggedConflicts = new HashSet<>();

  IdentityGuard(JournalMember member, JournalLog log, JournalCounters counters) {
    this.member = member;
    this.log = log;
    this.counters = counters;
    JournalIdentity stored = getIdentity();
    var configured = new JournalIdentity(stored.journalId(), member.memberIds());
    if (stored.memberIds().isEmpty() && !log.getMembership().isJournaled()) {
      log.setIdentity(configured);
    } else if (!stored.hasSameMembers(configured)) {
      LOG.error(
          "Ignoring journal-servers, because the set cannot change before feature level 1:"
              + " stored={}, configured={}",
          stored.memberIds(),
          configured.memberIds());
    }
  }

  /** Returns the stored identity or, before the first writer, what format or restore implies. */
  JournalIdentity getIdentity() {
    JournalIdentity stored = log.getIdentity();
    if (stored != null) {
      return stored.omitMembersIfJournaled(log.getMembership());
    }
    boolean isEmptyDisk = log.isDataLost() && log.getPurgedTxid() == 0;
    return new JournalIdentity(
        isEmptyDisk
            ? JournalId.UNKNOWN
            : JournalId.createUnassigned(log.getPurgedTxid(), JournalId.UNKNOWN_DIGEST),
        member.memberIds());
  }

  /** Returns whether the client may use the log. */
  boolean acceptClient(String clientId, JournalIdentity client) {
    if (isLateFormat(client)) {
      LOG.warn(
          "This server was formatted or restored after its cluster started, and counts as having"
              + " lost data: clientId={}, journalId={}",
          clientId,
          client.journalId());
      counters.countEvent(JournalEvent.FORMATTED_AFTER_FIRST_WRITER);
      log.setDataLost(true, () -> {});
    }
    String conflict = getIdentity().describeConflict(member.serverId(), clientId, client);
    if (conflict != null) {
      counters.countEvent(JournalEvent.IDENTITY_REFUSED);
      if (loggedConflicts.size() < MAX_LOGGED_CONFLICTS && loggedConflicts.add(conflict)) {
        LOG.error("{}", conflict);
      }
    }
    return conflict == null;
  }

  /**
   * A journal gets its ID only after every server has promised an epoch. So a server without a
   * promise has lost one if a client knows an ID.
   */
  private boolean isLateFormat(JournalIdentity client) {
    boolean hasPromised = log.getPromisedEpoch() != 0 && log.getPromisedEpoch() != Epochs.RESTORED;
    boolean isUnused = log.getIdentity() == null && !hasPromised && !log.isDataLost();
    // A log that was restored at another txid cannot continue the client's, and is refused.
    boolean isPrefix =
        log.getPurgedTxid() == 0 || log.getPurgedTxid() == client.journalId().originTxid();
    return isUnused && isPrefix && client.journalId().hasNonce();
  }

  /**
   * Returns whether this log has only the ID of a first writer that stored no edit, and a majority
   * has since got the ID {@code agreed}.
   */
  boolean isInterruptedFirstStart(JournalIdentity agreed) {
    JournalIdentity stored = log.getIdentity();
    return stored != null
        && !stored.journalId().equals(agreed.journalId())
        && stored.hasSameMembers(agreed)
        && log.getPurgedTxid() == stored.journalId().originTxid()
        && log.getPurgedTxid() == agreed.journalId().originTxid()
        && log.hasOnlyUncommittedEpochStarts();
  }

  /** Continues as after a disk replacement, but keeps the promise. */
  void discardIdentity() {
    LOG.warn("Discarding the journal ID of an interrupted first start: {}", log.getIdentity());
    counters.countEvent(JournalEvent.STARTED_WITH_LOST_DATA);
    log.setDataLost(true, () -> {});
    log.truncateAfter(log.getPurgedTxid());
    log.setIdentity(null);
  }

  /** Stores the identity of the first writer. Returns false if the log already has one. */
  boolean bindToWriter(JournalId journalId) {
    if (log.getIdentity() != null) {
      return false;
    }
    log.setIdentity(new JournalIdentity(journalId, member.memberIds()));
    LOG.info("Joined the journal: {}", log.getIdentity());
    return true;
  }
}
