package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.Lineage;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Claims an epoch in three rounds: probe, promise and confirm. It changes no log. */
final class Candidate implements ClientRole {
  private static final Logger LOG = LoggerFactory.getLogger(Candidate.class);

  /** Writers number their confirm rounds from 1. */
  private static final long CLAIM_ROUND = 0;

  private enum Phase {
    PROBING,
    PROMISING,
    CONFIRMING
  }

  private final ClientContext context;
  private final boolean holdsLease;
  private final TakeoverTimer timer;
  private final long probeId;
  private final Map<ServerLink, Message.Promise> promises = new LinkedHashMap<>();

  /** Links whose reply in the current phase is outstanding. */
  private final Set<ServerLink> awaited = new LinkedHashSet<>();

  private Phase phase = Phase.PROBING;
  private long deadlineNanos;
  private long splitVoteDeadlineNanos = Long.MAX_VALUE;
  private long epoch;

  /** The members that were asked for a promise. */
  private List<String> memberIds = List.of();

  private boolean memberLost;

  /** Decided with the epoch, so that only a new incarnation can lose edits. */
  private boolean forced;

  /** Sends the probe; {@code holdsLease} is true for an active that claims a higher epoch. */
  Candidate(ClientContext context, boolean holdsLease) {
    this.context = context;
    this.holdsLease = holdsLease;
    this.timer = new TakeoverTimer(context);
    this.probeId = context.links().sendProbes();
    this.deadlineNanos =
        context.clock().getNanos() + context.getOptions().confirmTimeout().toNanos();
    awaited.addAll(context.links().getOpenLinks());
  }

  @Override
  public void handleMessage(ServerLink link, Message message) {
    if (phase == Phase.PROBING) {
      if (link.getAnsweredProbeId() >= probeId) {
        awaited.remove(link);
      }
    } else if (message instanceof Message.WriterReply reply && reply.epoch() == epoch) {
      handleReply(link, reply);
    }
  }

  private void handleReply(ServerLink link, Message.WriterReply reply) {
    if (phase == Phase.CONFIRMING) {
      if (reply instanceof Message.Confirmed) {
        awaited.remove(link);
      }
    } else if (reply instanceof Message.Promise promise && awaited.remove(link)) {
      promises.put(link, promise);
    } else if (reply instanceof Message.Rejected && awaited.remove(link)) {
      // Probably a split vote: do not hold the lease for long while waiting for a silent server.
      long timeoutNanos = context.getOptions().leaseTimeout().toNanos();
      splitVoteDeadlineNanos =
          Math.min(splitVoteDeadlineNanos, context.clock().getNanos() + timeoutNanos);
    }
  }

  @Override
  public void handleLinkClosed(ServerLink link) {
    awaited.remove(link);
    memberLost |= promises.remove(link) != null && phase == Phase.CONFIRMING;
  }

  @Override
  public ClientRole advance() {
    if (memberLost
        || (phase != Phase.PROBING
            && !memberIds.equals(context.links().getMembership().memberIds()))
        || !context.claimPolicy().isEligible()
        || context.clock().getNanos() >= deadlineNanos) {
      return abandon();
    }
    return switch (phase) {
      case PROBING -> advanceProbe();
      case PROMISING -> advancePromises();
      case CONFIRMING -> awaited.isEmpty() ? adoptBestLog() : this;
    };
  }

  private ClientRole advanceProbe() {
    ClaimPolicy policy = context.claimPolicy();
    if (!policy.wouldClaimSucceed(probeId)) {
      boolean majorityAnswered = awaited.size() < context.quorums().getMajority();
      return majorityAnswered && !policy.wouldClaimSucceed(0) ? abandon() : this;
    }
    List<JournalServerStatus> servers = policy.getReachableServers();
    long highestEpoch = context.tailer().getReceivedPosition().epoch();
    for (JournalServerStatus server : servers) {
      highestEpoch = Math.max(highestEpoch, server.promisedEpoch());
    }
    Optional<Lineage> lineage = context.quorums().findCurrentLineage(servers);
    if (lineage.isEmpty()) {
      return abandon();
    }
    forced = !policy.isSafe(servers);
    boolean isForeign = EpochSelector.isForeignEpoch(highestEpoch, lineage.get(), servers);
    epoch = policy.getEpochSelector().selectEpoch(highestEpoch, forced || isForeign);
    if (forced) {
      policy.recordForcedClaim(epoch);
    }
    // A promise needs a sync, which may take as long as that of a commit.
    deadlineNanos = context.clock().getNanos() + context.getOptions().getSyncTimeoutNanos();
    memberIds = context.links().getMembership().memberIds();
    startPhase(Phase.PROMISING, context.links().getOpenLinks(), new Message.NewEpoch(epoch));
    return this;
  }

  private ClientRole advancePromises() {
    if (hasSufficientPromises()) {
      deadlineNanos = context.clock().getNanos() + context.getOptions().confirmTimeout().toNanos();
      // Shows that all promises existed at one instant: a server may have lost its disk since.
      startPhase(Phase.CONFIRMING, promises.keySet(), new Message.Confirm(epoch, CLAIM_ROUND, 0));
      return this;
    }
    if (context.clock().getNanos() >= splitVoteDeadlineNanos && !isAcceptedByQuorum()) {
      return abandon();
    }
    boolean possible = promises.size() + awaited.size() >= context.quorums().getMajority();
    return possible && !awaited.isEmpty() ? this : abandon();
  }

  /** Returns whether the claim waits only for syncs. A status shows a promise before its sync. */
  private boolean isAcceptedByQuorum() {
    Map<ServerLink, JournalServerStatus> statuses = getPromisedStatuses();
    for (ServerLink link : awaited) {
      if (link.getStatus().promisedEpoch() == epoch) {
        statuses.put(link, link.getStatus());
      }
    }
    return context.claimPolicy().isSufficient(statuses);
  }

  private void startPhase(Phase next, Collection<ServerLink> recipients, Message request) {
    phase = next;
    awaited.clear();
    for (ServerLink link : recipients) {
      awaited.add(link);
      link.connection.send(request);
    }
  }

  private Map<ServerLink, JournalServerStatus> getPromisedStatuses() {
    Map<ServerLink, JournalServerStatus> statuses = new LinkedHashMap<>();
    promises.forEach((link, promise) -> statuses.put(link, promise.server()));
    return statuses;
  }

  private List<JournalServerStatus> getMembers() {
    return Quorums.revokeReplacedVotes(getPromisedStatuses());
  }

  private boolean hasSufficientPromises() {
    ClaimPolicy policy = context.claimPolicy();
    return forced ? policy.isSufficient(getPromisedStatuses()) : policy.isSafe(getMembers());
  }

  private ClientRole adoptBestLog() {
    List<JournalServerStatus> members = getMembers();
    // The tailer may meanwhile have received edits of a later epoch.
    if (!hasSufficientPromises()) {
      return abandon();
    }
    Lineage lineage = context.quorums().findCurrentLineage(members).orElseThrow();
    AdoptedLog log = AdoptedLog.chooseBest(promises.values(), lineage);
    if (!context.claimPolicy().isSafe(members)) {
      LOG.warn(
          "Forced claim; acknowledged edits may be lost: epoch={}, members={}", epoch, members);
      context.countEvent(JournalEvent.CLAIM_FORCED);
      LogPosition state = context.tailer().getReceivedPosition();
      log = log.extendThrough(state);
      if (context.claimPolicy().isCheckpointed(state)
          && members.stream().anyMatch(member -> member.damagedSegmentCount() > 0)) {
        log = log.purgeThrough(state);
      }
    } else if (context.quorums().hasVoterMajority(members)) {
      context.countEvent(JournalEvent.CLAIM_WON_ON_MAJORITY);
    } else {
      context.countEvent(JournalEvent.CLAIM_WON_ON_ALL_SERVERS);
    }
    timer.finishClaim();
    var writer = new QuorumWriter(context, epoch, log, promises.keySet());
    return new Recovering(context, writer, timer, !context.quorums().hasVoterMajority(members));
  }

  @Override
  public Standby abandon() {
    if (holdsLease || phase != Phase.PROBING) {
      return Standby.createAfterFailure(context, JournalEvent.CLAIM_FAILED);
    }
    context.countEvent(JournalEvent.PROBE_FAILED);
    context.claimPolicy().backOff();
    return new Standby(context);
  }

  @Override
  public boolean isTakeoverExpected() {
    return true;
  }
}
