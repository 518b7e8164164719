package io.qjfs.journal.client;

import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that a standby's state is current. A round asks for the journal servers' log ends: every
 * commit before it is within the best one of a majority of voters. Waiting requests share a round.
 */
final class StandbyRounds {
  private record Round(long requestSequence, long probeId, long startNanos) {}

  /**
   * An answered round, which waits for the edits through {@code logEnd}.
   *
   * @param commitTxid the edits that were available at once
   */
  private record Target(Round round, LogPosition logEnd, long commitTxid) {}

  private final ClientContext context;
  private final Tailer tailer;
  private final Deque<Target> targets = new ArrayDeque<>();
  private @Nullable Round openRound;
  private long requestedSequence = ConfirmRounds.NO_SEQUENCE;
  private long reportedSequence = ConfirmRounds.NO_SEQUENCE;
  private boolean isRoundRequested;

  /** Set from a timeout until a round succeeds. Request sequences then fail at once. */
  private boolean isFailing;

  StandbyRounds(ClientContext context) {
    this.context = context;
    this.tailer = context.tailer();
  }

  void addRequest(long requestSequence) {
    requestedSequence = requestSequence;
    context.peers().recordStandbyRead();
    if (isFailing) {
      reportRequests(requestSequence, false);
    } else {
      isRoundRequested = true;
      advanceRounds();
    }
  }

  boolean isAwaitingEdits() {
    return !targets.isEmpty()
        && targets.getLast().logEnd().compareTo(tailer.getReceivedPosition()) > 0;
  }

  /** Call it after every event of the journal client. */
  void advanceRounds() {
    if (!tailer.isRunning()) {
      failRequests();
      return;
    }
    if (openRound != null) {
      collectAnswers(openRound);
    }
    if (openRound == null && isRoundRequested) {
      isRoundRequested = false;
      openRound =
          new Round(requestedSequence, context.links().sendProbes(), context.clock().getNanos());
    }
    while (!targets.isEmpty() && isApplied(targets.getFirst().logEnd())) {
      isFailing = false;
      reportRequests(targets.removeFirst().round().requestSequence(), true);
    }
  }

  private void collectAnswers(Round round) {
    Map<ServerLink, JournalServerStatus> answers = context.links().getLinkStatuses(round.probeId());
    if (answers.size() < context.quorums().getMajority()) {
      return;
    }
    // Positions of different incarnations are not ordered by age.
    long incarnation = tailer.getReceivedPosition().getIncarnation();
    LogPosition logEnd = LogPosition.ORIGIN;
    int voterCount = 0;
    Iterator<JournalServerStatus> statuses = Quorums.revokeReplacedVotes(answers).iterator();
    for (ServerLink link : answers.keySet()) {
      JournalServerStatus server = statuses.next();
      LogPosition serverEnd = server.getLogEnd();
      if (server.voter() && serverEnd.getIncarnation() == incarnation && !tailer.isOutdated(link)) {
        voterCount++;
        logEnd = serverEnd.compareTo(logEnd) > 0 ? serverEnd : logEnd;
      }
    }
    if (voterCount >= context.quorums().getMajority()) {
      openRound = null;
      targets.add(new Target(round, logEnd, tailer.getKnownCommitTxid()));
    }
  }

  /** The start of a later epoch also suffices, because it follows every commit of earlier ones. */
  private boolean isApplied(LogPosition logEnd) {
    LogPosition received = tailer.getReceivedPosition();
    return received.compareTo(logEnd) >= 0
        && tailer.getAppliedTxid() >= Math.min(logEnd.txid(), received.txid());
  }

  void handleTick() {
    if (isTimedOut()) {
      isFailing = true;
      failRequests();
    }
    isRoundRequested |= isFailing && openRound == null && targets.isEmpty();
  }

  /** An uncommitted edit may wait for a takeover, during which no other server would be faster. */
  private boolean isTimedOut() {
    long lagTimeoutNanos = context.getOptions().leaseTimeout().toNanos() / 2;
    if (openRound != null && context.clock().hasElapsed(openRound.startNanos(), lagTimeoutNanos)) {
      return true;
    }
    Target oldest = targets.peekFirst();
    if (oldest == null) {
      return false;
    }
    boolean isLagging = tailer.getAppliedTxid() < oldest.commitTxid();
    long timeoutNanos =
        isLagging ? lagTimeoutNanos : context.getOptions().confirmTimeout().toNanos();
    return context.clock().hasElapsed(oldest.round().startNanos(), timeoutNanos);
  }

  private void failRequests() {
    openRound = null;
    targets.clear();
    isRoundRequested = false;
    reportRequests(requestedSequence, false);
  }

  private void reportRequests(long requestSequence, boolean isCurrent) {
    if (requestSequence > reportedSequence) {
      reportedSequence = requestSequence;
      context.listener().onStandbyConfirm(requestSequence, isCurrent);
    }
  }
}
