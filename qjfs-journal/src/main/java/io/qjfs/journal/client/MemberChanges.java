package io.qjfs.journal.client;

import io.qjfs.common.Epochs;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Membership;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Issues one writer's member lists. The first repeats the members of its claim. Each further one
 * differs in one server from a committed list, so that their majorities intersect.
 */
final class MemberChanges {
  private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);

  /** A server that is to be added gets no more edits once nobody asks for that. */
  private static final Duration LEARNER_TIMEOUT = Duration.ofMinutes(1);

  private final ClientContext context;
  private final ServerLinks links;
  private final WriterLog log;
  private final AdmissionRounds admissions;
  private final ConfirmRounds rounds;
  private final List<ServerStream> streams;

  /** The request that stores the current list, or 0 until this writer has issued one. */
  private long listSequence;

  /** Later edits commit on a majority of the current list. */
  private long listTxid;

  /** The server that receives the log before it becomes a member. */
  private @Nullable String learnerId;

  private long requestNanos;

  /** The round that shows which servers still run, or 0. A silent failure closes no connection. */
  private long checkRound;

  private long checkNanos;

  MemberChanges(
      ClientContext context,
      WriterLog log,
      AdmissionRounds admissions,
      ConfirmRounds rounds,
      List<ServerStream> streams) {
    this.context = context;
    this.links = context.links();
    this.log = log;
    this.admissions = admissions;
    this.rounds = rounds;
    this.streams = streams;
  }

  /** Returns whether the server gets this writer's log. */
  boolean needsStream(ServerLink link) {
    return link.isMember()
        || (link.serverId.equals(learnerId) && !hasLaterIncarnation(link.getStatus()));
  }

  private boolean hasLaterIncarnation(JournalServerStatus server) {
    return Epochs.getIncarnation(server.promisedEpoch()) > Epochs.getIncarnation(log.getEpoch());
  }

  /**
   * Issues the claim's list again in this epoch, once. That supersedes every change which an
   * earlier writer has left unfinished. Returns false if a list of a later epoch prevents it.
   */
  boolean renewList() {
    Membership newest = links.getMembership();
    for (ServerLink link : links.getOpenLinks()) {
      newest = newest.selectNewer(link.getMembership());
    }
    long incarnation = Epochs.getIncarnation(newest.version().epoch());
    if (incarnation > Epochs.getIncarnation(log.getEpoch())) {
      // A forced claim that this one was unaware of has issued it.
      context.claimPolicy().getEpochSelector().reportUsedIncarnation(incarnation);
      context.claimPolicy().getEpochSelector().endIncarnation(log.getEpoch());
    }
    if (newest.version().epoch() > log.getEpoch()) {
      return false;
    }
    if (listSequence == 0) {
      issueList(links.getMembership().memberIds());
    }
    return true;
  }

  private void issueList(List<String> memberIds) {
    Membership next = links.getMembership().createSuccessor(log.getEpoch(), memberIds);
    listTxid = log.getCommitTxid();
    listSequence = admissions.storeMembership(next);
    links.setMembership(next);
  }

  /** Takes the next possible step. Returns what the change waits for, or null once it is done. */
  @Nullable String advanceChange(MemberChange change, StoredCheckpoint checkpoint) {
    if (!renewList()) {
      return "a later writer has issued a member list";
    }
    Membership current = links.getMembership();
    List<String> targetIds = change.applyTo(current.memberIds());
    boolean isIssued = targetIds.equals(current.memberIds());
    if (!isIssued) {
      setLearner(change.isAddition() ? change.serverId() : null);
    }
    if (!hasMajority(current, this::hasCommittedList)) {
      return "a majority of %s has not yet stored that list".formatted(current.memberIds());
    }
    if (isIssued) {
      return null;
    }
    var target = Membership.createConfigured(targetIds);
    String waitReason = findWaitReason(target, checkpoint);
    if (waitReason != null) {
      checkRound = 0;
      return waitReason;
    }
    if (!pollMajority(target)) {
      return "no majority of %s votes and keeps up".formatted(targetIds);
    }
    checkRound = 0;
    LOG.info("Changing the journal's members: from={}, to={}", current.memberIds(), targetIds);
    learnerId = null;
    admissions.forgetClaimQuorum();
    issueList(targetIds);
    return "a majority of %s has not yet stored that list".formatted(targetIds);
  }

  /** Returns whether a majority of {@code target} keeps up, and has answered a recent round. */
  private boolean pollMajority(Membership target) {
    if (checkRound == 0
        || context.clock().hasElapsed(checkNanos, context.getOptions().confirmTimeout())) {
      checkRound = rounds.requestRound();
      checkNanos = context.clock().getNanos();
    }
    return hasMajority(
        target, stream -> stream.isCurrentVoter() && stream.getVotedRound() >= checkRound);
  }

  private boolean hasCommittedList(ServerStream stream) {
    return admissions.hasStoredAsVoter(stream.link, listSequence)
        && stream.getVotedTxid() >= listTxid;
  }

  private @Nullable String findWaitReason(Membership target, StoredCheckpoint checkpoint) {
    String learnerWaitReason = learnerId == null ? null : findLearnerWaitReason(learnerId);
    if (learnerWaitReason != null) {
      return learnerWaitReason;
    }
    long purgedTxid = log.getPurgedTxid();
    for (ServerStream stream : streams) {
      if (stream.isVoter()) {
        purgedTxid = Math.max(purgedTxid, stream.link.getStatus().purgedTxid());
      }
    }
    boolean isCovered =
        checkpoint.position().getIncarnation() == Epochs.getIncarnation(log.getEpoch())
            && checkpoint.position().txid() >= purgedTxid
            && hasMajority(target, stream -> checkpoint.holderIds().contains(stream.link.serverId));
    return isCovered || purgedTxid == 0
        ? null
        : "a majority of %s has not yet confirmed a checkpoint".formatted(target.memberIds());
  }

  private @Nullable String findLearnerWaitReason(String serverId) {
    ServerLink link = links.findLink(serverId);
    if (link == null) {
      return links.describeAbsence(serverId);
    }
    if (hasLaterIncarnation(link.getStatus())) {
      return serverId + " has the data of another forced claim; start it with an empty directory";
    }
    return streams.stream().anyMatch(stream -> stream.link.equals(link) && stream.isCurrentVoter())
        ? null
        : "%s is catching up: syncedTxid=%d, commitTxid=%d"
            .formatted(serverId, link.getStatus().syncedTxid(), log.getCommitTxid());
  }

  private boolean hasMajority(Membership membership, Predicate<ServerStream> condition) {
    return streams.stream()
            .filter(stream -> membership.containsServer(stream.link.serverId))
            .filter(condition)
            .count()
        >= membership.getMajority();
  }

  private void setLearner(@Nullable String serverId) {
    String previousId = learnerId;
    learnerId = serverId;
    requestNanos = context.clock().getNanos();
    if (previousId != null && !previousId.equals(serverId)) {
      links.reconnectServer(previousId);
    }
  }

  void handleTick() {
    if (learnerId != null && context.clock().hasElapsed(requestNanos, LEARNER_TIMEOUT)) {
      setLearner(null);
    }
  }
}
