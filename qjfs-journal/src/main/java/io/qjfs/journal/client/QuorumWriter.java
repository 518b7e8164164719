package io.qjfs.journal.client;

import io.qjfs.common.JournalId;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Supersessions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Replicates one epoch's log on independent streams, and decides commits and confirm rounds. */
final class QuorumWriter {
  private final ClientContext context;
  private final TickClock clock;
  private final WriterLog log;
  private final ConfirmRounds rounds = new ConfirmRounds();
  private final AdmissionRounds admissions;
  private final List<ServerStream> streams = new ArrayList<>();
  private final Map<Long, Long> lineageRounds = new HashMap<>();
  private final MemberChanges memberChanges;
  private final boolean isNonceAgreed;
  private final long epochStartTxid;

  private long[] serverValues = {};
  private long announcedCommitTxid;
  private long roundStartNanos;
  private long confirmNanos;
  private long commitNanos;
  private long streamProgressNanos;

  /** Opens the streams. The claim has already confirmed the epoch for {@code claimMembers}. */
  QuorumWriter(
      ClientContext context, long epoch, AdoptedLog adopted, Set<ServerLink> claimMembers) {
    this.context = context;
    clock = context.clock();
    log = new WriterLog(epoch, adopted);
    Membership membership = context.links().getMembership();
    admissions =
        new AdmissionRounds(
            log,
            context.quorums(),
            claimMembers,
            assignUpgradeNonce(context, adopted.supersessions())
                .withMembership(membership.isJournaled() ? membership : Membership.NONE));
    memberChanges = new MemberChanges(context, log, admissions, rounds, streams);
    isNonceAgreed = adopted.isNonceAgreed();
    epochStartTxid = log.getLastTxid();
    streamProgressNanos = clock.getNanos();
    context.links().assignJournalId();
    context.links().getOpenLinks().forEach(this::openStream);
  }

  /** Every format by release 0.1.0 or 0.2.0 has the same journal ID, and needs another identity. */
  private static Supersessions assignUpgradeNonce(ClientContext context, Supersessions adopted) {
    return adopted.upgradeNonce() == 0 && context.links().getJournalId().equals(JournalId.LEGACY)
        ? adopted.withUpgradeNonce(context.environment().random().nextLong(1, Long.MAX_VALUE))
        : adopted;
  }

  private void openStream(ServerLink link) {
    if (admissions.getSupersessions().omitsIncarnation(link.getIncarnation(), log.getEpoch())) {
      // Either lineage may be the abandoned one, so a majority must first confirm this one.
      long round = lineageRounds.computeIfAbsent(link.getIncarnation(), _ -> rounds.requestRound());
      if (rounds.getConfirmedRound() < round) {
        return;
      }
      admissions.addIncarnation(link.getIncarnation());
    }
    streams.add(new ServerStream(context, link, log, streams));
    boolean requiresNonce =
        admissions.getSupersessions().upgradeNonce() != 0
            && (isNonceAgreed || log.getCommitTxid() >= epochStartTxid);
    link.connection.send(
        new Message.OpenStream(
            log.getEpoch(),
            log.getHistory(),
            log.getPurgedTxid(),
            admissions.getSupersessions(),
            requiresNonce));
  }

  void appendBatch(Batch batch) {
    if (log.getCommitTxid() == log.getLastTxid()) {
      commitNanos = clock.getNanos();
    }
    log.appendBatch(batch);
    for (ServerStream stream : streams) {
      stream.sendBatches();
    }
    announcedCommitTxid = log.getCommitTxid();
  }

  void requestConfirmation(long requestSequence) {
    rounds.addRequest(requestSequence);
    startRoundIfDue();
  }

  /** Sends the epoch's first commit txid at once, and starts the confirm timeout. */
  void announceCommit() {
    confirmNanos = clock.getNanos();
    startRound();
  }

  void releaseLease(String successorId) {
    for (ServerStream stream : streams) {
      // A server whose stream is not yet open closes the connection, which also ends its lease.
      stream.link.connection.send(
          new Message.Release(log.getEpoch(), log.getCommitTxid(), successorId));
    }
  }

  void handleMessage(ServerLink link, Message message) {
    ServerStream stream = findStream(link);
    if (stream == null) {
      if (memberChanges.needsStream(link)) {
        openStream(link);
      }
    } else if (message instanceof Message.WriterReply reply && reply.epoch() == log.getEpoch()) {
      handleReply(stream, reply);
      startRoundIfDue();
    }
  }

  private void handleReply(ServerStream stream, Message.WriterReply reply) {
    switch (reply) {
      case Message.Confirmed confirmed -> {
        stream.handleConfirmed(confirmed);
        stream.sendConfirm(rounds.getLastRound());
        advanceConfirmedRound();
      }
      case Message.Synced synced -> handleSynced(stream, synced);
      case Message.AdmissionsStored stored -> {
        admissions.handleStored(stream.link, stored);
        // The earlier replies may be a majority of a new member list.
        advanceCommit();
        advanceConfirmedRound();
      }
      case Message.Fetched fetched -> {
        for (ServerStream target : streams) {
          target.handleFetched(stream, fetched);
        }
      }
      case Message.RepairNeeded needed -> stream.handleRepairNeeded(needed.afterTxid());
      // Late replies to the claim. A higher promise is learned from the server's status.
      case Message.Promise _, Message.Rejected _ -> {}
    }
  }

  private void handleSynced(ServerStream stream, Message.Synced synced) {
    streamProgressNanos = clock.getNanos();
    log.advancePurgePoint(synced.purgedTxid());
    stream.handleSynced(synced);
    admissions.handleSynced(stream.link, synced.voter());
    advanceCommit();
    stream.sendConfirm(rounds.getLastRound());
    stream.sendBatches();
    evictBatches();
  }

  private void advanceCommit() {
    if (log.advanceCommit(findMajorityValue(ServerStream::getVotedTxid))) {
      commitNanos = clock.getNanos();
      if (context.peers().hasReadingPeer()) {
        rounds.requestRound();
      }
    }
  }

  private void advanceConfirmedRound() {
    long round = findMajorityValue(ServerStream::getVotedRound);
    if (round > rounds.getConfirmedRound()) {
      confirmNanos = clock.getNanos();
      rounds.completeThrough(round);
    }
  }

  private long findMajorityValue(ToLongFunction<ServerStream> getValue) {
    if (serverValues.length != context.quorums().getMemberCount()) {
      serverValues = new long[context.quorums().getMemberCount()];
    }
    Arrays.fill(serverValues, 0);
    int valueCount = 0;
    for (ServerStream stream : streams) {
      if (stream.link.isMember()) {
        serverValues[valueCount++] = getValue.applyAsLong(stream);
      }
    }
    return context.quorums().findMajorityValue(serverValues);
  }

  /** Keeps committed batches only for lagging streams, and at most one window of them. */
  private void evictBatches() {
    long sentTxid = log.getCommitTxid();
    for (ServerStream stream : streams) {
      sentTxid = Math.min(sentTxid, stream.getSentTxid());
    }
    log.getCache().evictThrough(sentTxid, 0);
    log.getCache().evictThrough(log.getCommitTxid(), context.getOptions().windowBytes());
  }

  private void startRoundIfDue() {
    if (rounds.isRoundDue(context.environment().scheduler())) {
      startRound();
    }
  }

  private void startRound() {
    rounds.startRound(context.environment().scheduler().getTimeNanos());
    roundStartNanos = clock.getNanos();
    announcedCommitTxid = log.getCommitTxid();
    for (ServerStream stream : streams) {
      stream.sendConfirm(rounds.getLastRound());
    }
  }

  void handleLinkClosed(ServerLink link) {
    streams.remove(findStream(link));
    admissions.handleLinkClosed(link);
  }

  /** Commit txids travel with appends and rounds; only an idle writer sends a round for them. */
  void handleTick() {
    memberChanges.handleTick();
    if (log.getCommitTxid() > announcedCommitTxid
        || clock.hasElapsed(roundStartNanos, context.getOptions().getHeartbeatNanos())) {
      rounds.requestRound();
    }
    startRoundIfDue();
    for (ServerStream stream : streams) {
      stream.sendBatches();
    }
  }

  private @Nullable ServerStream findStream(ServerLink link) {
    for (ServerStream stream : streams) {
      if (stream.link.equals(link)) {
        return stream;
      }
    }
    return null;
  }

  int countHigherPromises() {
    int count = 0;
    for (ServerStream stream : streams) {
      count += stream.link.getStatus().promisedEpoch() > log.getEpoch() ? 1 : 0;
    }
    return count;
  }

  boolean isFenced() {
    int count = 0;
    for (ServerLink link : context.links().getOpenLinks()) {
      count += link.getStatus().promisedEpoch() > log.getEpoch() ? 1 : 0;
    }
    return count >= context.quorums().getBlockingCount();
  }

  boolean hasVoterMajority() {
    return streams.stream().filter(stream -> stream.link.isMember() && stream.isVoter()).count()
        >= context.quorums().getMajority();
  }

  boolean isAdmissionBlocked() {
    return admissions.isBlocked();
  }

  boolean isConfirmTimedOut() {
    return clock.hasElapsed(confirmNanos, context.getOptions().confirmTimeout());
  }

  boolean isCommitTimedOut() {
    return log.getCommitTxid() < log.getLastTxid()
        && clock.hasElapsed(commitNanos, context.getOptions().commitTimeout());
  }

  /** Returns whether no server has acknowledged anything for a sync timeout. */
  boolean isStalled() {
    return clock.hasElapsed(streamProgressNanos, context.getOptions().getSyncTimeoutNanos());
  }

  MemberChanges getMemberChanges() {
    return memberChanges;
  }

  long getEpoch() {
    return log.getEpoch();
  }

  long getLastTxid() {
    return log.getLastTxid();
  }

  long getCommitTxid() {
    return log.getCommitTxid();
  }

  long getConfirmedSequence() {
    return rounds.getConfirmedSequence();
  }
}
