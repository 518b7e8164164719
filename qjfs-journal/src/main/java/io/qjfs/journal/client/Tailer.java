package io.qjfs.journal.client;

import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Rollback;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Delivers committed batches in order. It keeps one request at one journal server, which pushes
 * batches as soon as it has any. If that source stalls while another server has the batches, it
 * asks that server too and continues with whichever answers first.
 */
final class Tailer {
  private static final int STALL_TICKS = 4;

  /** A caught-up standby waits this fraction of a tick, so that a push carries many commits. */
  private static final int PACING_DIVISOR = 5;

  private record Request(long afterTxid, long sentNanos) {}

  private record Delivery(long lastTxid, long sizeBytes) {}

  private final ServerLinks links;
  private final Quorums quorums;
  private final IncarnationSelector incarnations;
  private final TickClock clock;
  private final ClientEnvironment environment;
  private final JournalListener listener;
  private final Map<ServerLink, Request> pendingRequests = new HashMap<>();
  private final Map<ServerLink, Request> failedRequests = new HashMap<>();
  private final Deque<Delivery> unapplied = new ArrayDeque<>();

  private boolean running;
  private boolean pacing;
  private boolean urgent;
  private long receivedEpoch;
  private long receivedTxid;
  private long appliedTxid;
  private long unappliedBytes;
  private @Nullable ServerLink preferredSource;

  Tailer(
      ServerLinks links,
      Quorums quorums,
      TickClock clock,
      ClientEnvironment environment,
      JournalListener listener) {
    this.links = links;
    this.quorums = quorums;
    this.incarnations = new IncarnationSelector(links, quorums);
    this.clock = clock;
    this.environment = environment;
    this.listener = listener;
  }

  void startAfter(LogPosition position) {
    running = true;
    receivedEpoch = position.epoch();
    incarnations.setStateEpoch(receivedEpoch);
    receivedTxid = position.txid();
    appliedTxid = position.txid();
    unapplied.clear();
    unappliedBytes = 0;
  }

  void stop() {
    running = false;
  }

  boolean isRunning() {
    return running;
  }

  /** Disables pacing while a takeover or a read waits for edits. */
  void setUrgent(boolean newUrgent) {
    urgent = newUrgent;
  }

  LogPosition getReceivedPosition() {
    return new LogPosition(receivedEpoch, receivedTxid);
  }

  long getAppliedTxid() {
    return appliedTxid;
  }

  long getKnownCommitTxid() {
    long commitTxid = receivedTxid;
    for (ServerLink link : links.getOpenLinks()) {
      if (!isOutdated(link)) {
        commitTxid = Math.max(commitTxid, link.getCommitTxid());
      }
    }
    return commitTxid;
  }

  /** Returns whether the server's txids may denote edits that the journal does not contain. */
  boolean isOutdated(ServerLink link) {
    if (mayBeOfAnotherFormat(link)) {
      return true;
    }
    return link.getIncarnation() != incarnations.selectIncarnation();
  }

  private boolean mayBeOfAnotherFormat(ServerLink link) {
    if (!links.getJournalId().equals(JournalId.LEGACY)) {
      return false;
    }
    OptionalLong nonce =
        quorums.findUpgradeNonce(links.getOpenLinks().stream().map(ServerLink::getStatus).toList());
    return nonce.isEmpty()
        || (nonce.getAsLong() != 0
            && nonce.getAsLong() != link.getStatus().supersessions().upgradeNonce());
  }

  /** A forgotten state must be told so, because its checkpoints outrank the current ones. */
  private boolean hasPurgedNextBatch(ServerLink link) {
    return link.getStatus().purgedTxid() > receivedTxid
        && link.getIncarnation() >= Epochs.getIncarnation(receivedEpoch);
  }

  void reportApplied(long txid) {
    appliedTxid = Math.clamp(txid, appliedTxid, receivedTxid);
    while (!unapplied.isEmpty() && unapplied.getFirst().lastTxid() <= appliedTxid) {
      unappliedBytes -= unapplied.removeFirst().sizeBytes();
    }
  }

  void handleLinkClosed(ServerLink link) {
    pendingRequests.remove(link);
    failedRequests.remove(link);
  }

  /** Any server refuses a state that its log lacks, but only the current log proves a rollback. */
  void handleRolledBack(ServerLink link, Rollback rollback) {
    pendingRequests.remove(link);
    failedRequests.put(link, new Request(rollback.state().txid(), clock.getNanos()));
    long incarnation = rollback.getCommitPosition().getIncarnation();
    if (running
        && rollback.state().equals(getReceivedPosition())
        && incarnation != rollback.state().getIncarnation()
        && incarnation == incarnations.selectIncarnation()) {
      environment.counters().countEvent(JournalEvent.STATE_ROLLED_BACK);
      stop();
      // A returning server may have purged up to a checkpoint that the rollback has dropped.
      long purgedTxid =
          links.getOpenLinks().stream()
              .filter(other -> !isOutdated(other))
              .mapToLong(other -> other.getStatus().purgedTxid())
              .reduce(rollback.purgedTxid(), Math::min);
      listener.onRolledBack(
          new Rollback(rollback.state(), purgedTxid, rollback.commitTxid(), rollback.history()));
    }
  }

  void handleEdits(ServerLink link, Message.Edits edits) {
    pendingRequests.remove(link);
    link.advanceCommit(edits.commitTxid());
    if (edits.batches().isEmpty()) {
      failedRequests.put(link, new Request(edits.afterTxid(), clock.getNanos()));
    } else if (edits.continued()) {
      pendingRequests.put(
          link, new Request(edits.batches().getLast().getLastTxid(), clock.getNanos()));
    }
    if (!running || edits.afterTxid() > receivedTxid || isOutdated(link)) {
      return;
    }
    List<Batch> newBatches = new ArrayList<>(edits.batches().size());
    long sizeBytes = 0;
    for (Batch batch : edits.batches()) {
      if (!belongsToReceivedLog(batch)) {
        failedRequests.put(link, new Request(receivedTxid, clock.getNanos()));
        break;
      }
      if (batch.getLastTxid() > receivedTxid) {
        advanceOver(batch);
        newBatches.add(batch);
        sizeBytes += batch.getSizeBytes();
      }
    }
    if (sizeBytes > 0) {
      listener.onEdits(newBatches);
      unapplied.add(new Delivery(receivedTxid, sizeBytes));
      unappliedBytes += sizeBytes;
      preferredSource = link;
      if (receivedTxid >= edits.commitTxid() && !pacing) {
        pacing = true;
        environment
            .scheduler()
            .schedule(
                environment.options().getTickNanos() / PACING_DIVISOR,
                () -> {
                  pacing = false;
                  requestEdits();
                });
      }
    }
  }

  /**
   * A reply may predate what another source has delivered since. The log can enter a later
   * incarnation only through the next batch, if that is an epoch-start record.
   */
  private boolean belongsToReceivedLog(Batch batch) {
    if (Epochs.getIncarnation(batch.getEpoch()) > Epochs.getIncarnation(receivedEpoch)) {
      return batch.getFirstTxid() == receivedTxid + 1 && !batch.getPayload().hasRemaining();
    }
    if (batch.getFirstTxid() > receivedTxid) {
      return batch.getEpoch() >= receivedEpoch;
    }
    return batch.getLastTxid() < receivedTxid
        || getReceivedPosition().matchesEpoch(batch.getEpoch());
  }

  private void advanceOver(Batch batch) {
    if (batch.getFirstTxid() != receivedTxid + 1) {
      throw new IllegalStateException(
          "Non-contiguous %s: receivedTxid=%d".formatted(batch, receivedTxid));
    }
    receivedEpoch = batch.getEpoch();
    incarnations.setStateEpoch(receivedEpoch);
    receivedTxid = batch.getLastTxid();
  }

  /** Sends a request if none is pending for the next batch, or if its source has stalled. */
  void requestEdits() {
    if (!running
        || (pacing && !urgent)
        || unappliedBytes >= environment.options().getMaxUnappliedBytes()) {
      return;
    }
    // Only a current server can tell that the local state was rolled back.
    pendingRequests.keySet().removeIf(this::isOutdated);
    boolean requested = false;
    for (Request request : pendingRequests.values()) {
      if (request.afterTxid() == receivedTxid) {
        if (!clock.hasElapsed(
            request.sentNanos(), STALL_TICKS * environment.options().getTickNanos())) {
          return;
        }
        requested = true;
      }
    }
    ServerLink source = chooseSource();
    boolean sourceHasEdits = source != null && source.getCommitTxid() > receivedTxid;
    if (source != null && (sourceHasEdits || !requested)) {
      if (requested) {
        environment.counters().countEvent(JournalEvent.TAIL_SOURCE_STALLED);
      }
      sendRequest(source);
    }
    if (!sourceHasEdits) {
      checkPurged();
    }
  }

  /** Asks every server that has the next batch, so that no slow source delays a takeover. */
  void requestFromAllSources() {
    for (ServerLink link : links.getOpenLinks()) {
      if (isAvailable(link) && link.getCommitTxid() > receivedTxid) {
        sendRequest(link);
      }
    }
  }

  private void sendRequest(ServerLink link) {
    pendingRequests.put(link, new Request(receivedTxid, clock.getNanos()));
    link.connection.send(new Message.Tail(getReceivedPosition()));
  }

  /** Prefers a server that is known to have the next batch, and then the previous source. */
  private @Nullable ServerLink chooseSource() {
    ServerLink best = null;
    int bestRank = -1;
    for (ServerLink link : links.getOpenLinks()) {
      int rank =
          (link.getCommitTxid() > receivedTxid ? 2 : 0) + (link.equals(preferredSource) ? 1 : 0);
      if (rank > bestRank && isAvailable(link)) {
        best = link;
        bestRank = rank;
      }
    }
    return best;
  }

  private boolean isAvailable(ServerLink link) {
    return !pendingRequests.containsKey(link) && mayHoldNextBatch(link);
  }

  private boolean mayHoldNextBatch(ServerLink link) {
    Request failed = failedRequests.get(link);
    return !isOutdated(link)
        && !hasPurgedNextBatch(link)
        && (failed == null
            || failed.afterTxid() != receivedTxid
            || clock.hasElapsed(failed.sentNanos(), environment.options().leaseTimeout()));
  }

  /** Stops if the next batch is purged on one server and known to be on no reachable one. */
  private void checkPurged() {
    long purgedTxid = Long.MAX_VALUE;
    for (ServerLink link : links.getOpenLinks()) {
      if (hasPurgedNextBatch(link) && !isOutdated(link)) {
        purgedTxid = Math.min(purgedTxid, link.getStatus().purgedTxid());
      } else if (mayHoldNextBatch(link) && link.getCommitTxid() > receivedTxid) {
        return;
      }
    }
    if (purgedTxid != Long.MAX_VALUE && links.getOpenLinks().size() >= quorums.getMajority()) {
      environment.counters().countEvent(JournalEvent.TAIL_PURGED);
      stop();
      listener.onEditsPurged(purgedTxid);
    }
  }
}
