package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The writer's pipelined stream to one journal server, for the lifetime of one connection. It sends
 * batches from the writer's memory or, for a server that is further behind, from a peer's log.
 */
final class ServerStream {
  private static final int MAX_UNANSWERED_CONFIRMS = 32;

  final ServerLink link;
  private final ClientContext context;
  private final WriterLog log;
  private final PeerFetch catchUpFetch;
  private final PeerFetch repairFetch;
  private final Deque<Batch> unsynced = new ArrayDeque<>();

  /** Set by the first acknowledgement, which states where the two logs match. */
  private boolean open;

  private boolean voter;
  private long sentTxid;
  private long syncedTxid;
  private long unsyncedBytes;
  private long sentRound;
  private long votedRound;
  private int unansweredConfirmCount;

  ServerStream(
      ClientContext context, ServerLink link, WriterLog log, List<ServerStream> allStreams) {
    this.context = context;
    this.link = link;
    this.log = log;
    this.catchUpFetch = new PeerFetch(context, log.getEpoch(), link, allStreams);
    this.repairFetch = new PeerFetch(context, log.getEpoch(), link, allStreams);
  }

  void handleSynced(Message.Synced synced) {
    if (!open) {
      open = true;
      sentTxid = synced.syncedTxid();
    }
    voter = synced.voter();
    syncedTxid = synced.syncedTxid();
    while (!unsynced.isEmpty() && unsynced.getFirst().getLastTxid() <= syncedTxid) {
      unsyncedBytes -= unsynced.removeFirst().getSizeBytes();
    }
  }

  /** Sends what the window allows. */
  void sendBatches() {
    while (open
        && sentTxid < log.getLastTxid()
        && unsyncedBytes < context.getOptions().windowBytes()) {
      Batch batch = log.getCache().findBatch(sentTxid + 1);
      if (batch != null) {
        sendBatch(batch);
      } else if (sentTxid < log.getPurgedTxid()) {
        sentTxid = log.getPurgedTxid();
        sendPurgePoint();
      } else {
        catchUpFetch.requestBatches(sentTxid);
        return;
      }
    }
  }

  private void sendBatch(Batch batch) {
    sentTxid = batch.getLastTxid();
    unsynced.add(batch);
    unsyncedBytes += batch.getSizeBytes();
    link.connection.send(new Message.Append(log.getEpoch(), log.getCommitTxid(), batch));
  }

  private void sendPurgePoint() {
    LogPosition purgePoint = log.getHistory().getPositionAt(log.getPurgedTxid());
    link.connection.send(new Message.SkipTo(log.getEpoch(), purgePoint));
  }

  void handleRepairNeeded(long afterTxid) {
    if (afterTxid >= log.getPurgedTxid()) {
      repairFetch.requestBatches(afterTxid);
    } else if (sentTxid >= log.getPurgedTxid()) {
      sendPurgePoint();
    }
  }

  /** Forwards batches from {@code source} if this stream is waiting for them. */
  void handleFetched(ServerStream source, Message.Fetched fetched) {
    if (repairFetch.acceptReply(source, fetched)) {
      link.connection.send(new Message.Repair(log.getEpoch(), fetched.batches()));
    }
    if (catchUpFetch.acceptReply(source, fetched) && fetched.afterTxid() == sentTxid) {
      context.countEvent(JournalEvent.CATCH_UP_FROM_PEER);
      for (Batch batch : fetched.batches()) {
        log.checkBatch(batch);
        sendBatch(batch);
      }
      sendBatches();
    }
  }

  /** Sends the latest round. A slow server skips rounds: its answer also covers earlier ones. */
  void sendConfirm(long round) {
    if (open && round > sentRound && unansweredConfirmCount < MAX_UNANSWERED_CONFIRMS) {
      sentRound = round;
      unansweredConfirmCount++;
      link.connection.send(new Message.Confirm(log.getEpoch(), round, log.getCommitTxid()));
      link.advanceCommit(Math.min(log.getCommitTxid(), sentTxid));
    }
  }

  void handleConfirmed(Message.Confirmed confirmed) {
    unansweredConfirmCount--;
    if (confirmed.voter()) {
      votedRound = confirmed.round();
    }
  }

  boolean isVoter() {
    return voter;
  }

  /** Returns whether the server votes, and lags by at most one window. */
  boolean isCurrentVoter() {
    return voter && sentTxid == log.getLastTxid();
  }

  /** Returns the txid through which this server counts toward a commit. */
  long getVotedTxid() {
    return voter ? syncedTxid : 0;
  }

  /** Returns the latest round that this server has answered as a voter. */
  long getVotedRound() {
    return votedRound;
  }

  long getSentTxid() {
    return sentTxid;
  }
}
