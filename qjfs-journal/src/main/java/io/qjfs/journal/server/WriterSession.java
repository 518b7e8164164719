package io.qjfs.journal.server;

import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.log.JournalLog;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Supersessions;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The connection that holds the promised epoch: first a candidate's, then a writer's stream. */
final class WriterSession {
  private static final long NOT_ADMITTED = Long.MAX_VALUE;

  final Peer peer;
  private final long epoch;
  private final JournalLog log;
  private final VoterState voterState;
  private final TickClock clock;
  private final JournalOptions options;

  /** Whether the log is known to be a prefix of the writer's. */
  private boolean streaming;

  private long writerNonce;
  private boolean isStoringNonce;
  private long admissionTxid = NOT_ADMITTED;
  private Message.@Nullable Synced lastReport;
  private long requestedRepairTxid = -1;
  private long repairRequestNanos;

  WriterSession(
      Peer peer,
      long epoch,
      JournalLog log,
      VoterState voterState,
      TickClock clock,
      JournalOptions options) {
    this.peer = peer;
    this.epoch = epoch;
    this.log = log;
    this.voterState = voterState;
    this.clock = clock;
    this.options = options;
  }

  /** Truncates the records that contradict the writer's history. The log must be synced. */
  void openStream(Message.OpenStream request) {
    writerNonce = request.supersessions().upgradeNonce();
    if (lacksRequiredNonce(request)) {
      // The log may be from another format, in which equal epochs denote other edits.
      voterState.revokeVote();
      log.setDataLost(true, () -> {});
      log.archiveCheckpoints();
      rollBackAfter(-1);
      log.setUpgradeNonce(writerNonce, () -> {});
    }
    EpochHistory writerHistory = request.history();
    long matchTxid = log.getHistory().findMatchTxid(log.getLastTxid(), writerHistory);
    if (startsIncarnation()) {
      rollBackAfter(matchTxid);
      // The rollback may have dropped the checkpoint that permitted this server's purge.
      log.lowerPurgePoint(request.purgedTxid(), writerHistory);
    } else if (matchTxid < 0 && log.getCommitTxid() < writerHistory.getFirstTxid()) {
      // The writer's history starts at a purge point beyond everything known to be committed here.
      truncateAfter(log.getCommitTxid());
    } else {
      truncateAfter(matchTxid);
    }
    adoptSupersessions(request.supersessions(), () -> {});
    streaming = true;
  }

  boolean lacksRequiredNonce(Message.OpenStream request) {
    return request.requiresNonce()
        && request.supersessions().upgradeNonce() != log.getSupersessions().upgradeNonce();
  }

  private void adoptSupersessions(Supersessions writer, Runnable onDurable) {
    if (!writer
        .getAdmission(peer.serverId)
        .equals(log.getSupersessions().getAdmission(peer.serverId))) {
      voterState.revokeVote();
    }
    log.adoptSupersessions(writer, onDurable);
  }

  /** Returns whether a rollback separates this server's log from the writer's. */
  boolean startsIncarnation() {
    return Epochs.getIncarnation(epoch) > log.getSyncedPosition().getIncarnation();
  }

  private void rollBackAfter(long matchTxid) {
    LogPosition end =
        matchTxid < log.getPurgedTxid()
            ? LogPosition.ORIGIN
            : log.getHistory().getPositionAt(matchTxid);
    if (end.txid() < log.getLastTxid()) {
      voterState.recordDurability(end);
      log.rollBackTo(end);
    }
  }

  private void truncateAfter(long matchTxid) {
    if (matchTxid < log.getCommitTxid()) {
      throw new IllegalStateException(
          "The writer's log contradicts committed edits: epoch=%d, matchTxid=%d, commitTxid=%d"
              .formatted(epoch, matchTxid, log.getCommitTxid()));
    }
    if (matchTxid < log.getLastTxid()) {
      voterState.recordDurability(log.getHistory().getPositionAt(matchTxid));
      log.truncateAfter(matchTxid);
    }
  }

  /** Executes {@code request}, or returns false if it is invalid in the current state. */
  boolean handleRequest(Message.WriterRequest request) {
    if (request.epoch() != epoch || !(streaming || request instanceof Message.Confirm)) {
      return false;
    }
    switch (request) {
      case Message.Confirm confirm -> {
        peer.connection.send(new Message.Confirmed(epoch, confirm.round(), voterState.isVoter()));
        if (streaming) {
          log.advanceCommit(confirm.commitTxid());
        }
      }
      case Message.Append append -> {
        Batch batch = append.batch();
        if (batch.getFirstTxid() != log.getLastTxid() + 1 || batch.getEpoch() > epoch) {
          return false;
        }
        log.appendBatch(batch);
        log.advanceCommit(append.commitTxid());
      }
      case Message.StoreAdmissions store -> {
        var reply = new Message.AdmissionsStored(epoch, store.sequence(), voterState.isVoter());
        adoptSupersessions(
            store.supersessions(),
            () -> {
              voterState.recordDurability(log.getSyncedPosition());
              peer.connection.send(reply);
            });
      }
      case Message.Admit admit -> {
        admissionTxid = admit.txid();
        reportProgress();
      }
      case Message.Fetch fetch ->
          log.readBatches(
              fetch.afterTxid(),
              log.getLastTxid(),
              options.readBytes(),
              batches ->
                  peer.connection.send(new Message.Fetched(epoch, fetch.afterTxid(), batches)));
      case Message.Repair repair -> {
        log.getRepairer().addBatches(repair.batches());
        requestRepair();
      }
      case Message.SkipTo skip -> log.skipTo(skip.purgePoint());
      case Message.Release release -> log.advanceCommit(release.commitTxid());
    }
    return true;
  }

  /** Acknowledges what has become durable, and completes an admission that has been reached. */
  void reportProgress() {
    if (!streaming || isStoringNonce) {
      return;
    }
    LogPosition position = log.getSyncedPosition();
    // Logs without the nonce are ignored once a majority has it. So it is stored after the adopted
    // log, and before the first acknowledgement that can commit an edit.
    if (writerNonce != 0
        && position.epoch() == epoch
        && log.getSupersessions().upgradeNonce() != writerNonce) {
      isStoringNonce = true;
      log.setUpgradeNonce(writerNonce, () -> isStoringNonce = false);
      return;
    }
    if (!voterState.isVoter() && position.txid() >= admissionTxid) {
      voterState.acceptAdmission();
    }
    var report =
        new Message.Synced(epoch, position.txid(), log.getPurgedTxid(), voterState.isVoter());
    if (!report.equals(lastReport)) {
      lastReport = report;
      voterState.recordDurability(position);
      peer.connection.send(report);
    }
  }

  /** Asks for the next batches of a damaged segment, and again after a timeout. */
  void requestRepair() {
    OptionalLong repairTxid = log.getRepairer().findRepairTxid();
    if (streaming
        && repairTxid.isPresent()
        && (repairTxid.getAsLong() != requestedRepairTxid
            || clock.hasElapsed(repairRequestNanos, options.leaseTimeout()))) {
      requestedRepairTxid = repairTxid.getAsLong();
      repairRequestNanos = clock.getNanos();
      peer.connection.send(new Message.RepairNeeded(epoch, requestedRepairTxid));
    }
  }
}
