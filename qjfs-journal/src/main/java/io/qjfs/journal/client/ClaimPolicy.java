package io.qjfs.journal.client;

import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.Lineage;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether and when this client claims an epoch. */
final class ClaimPolicy {
  private static final long DELAY_NANOS_PER_EDIT = 1_000;

  private final String clientId;
  private final ServerLinks links;
  private final Tailer tailer;
  private final Quorums quorums;
  private final TickClock clock;
  private final JournalOptions options;
  private final RandomGenerator random;
  private final EpochSelector epochSelector;

  private boolean eligible;
  private @Nullable ClaimOverride override;
  private long progressNanos;
  private long backoffNanos;
  private long retryNanos;

  ClaimPolicy(
      String clientId,
      ServerLinks links,
      Tailer tailer,
      Quorums quorums,
      TickClock clock,
      ClientEnvironment environment) {
    this.clientId = clientId;
    this.links = links;
    this.tailer = tailer;
    this.quorums = quorums;
    this.clock = clock;
    this.options = environment.options();
    this.random = environment.random();
    this.epochSelector = new EpochSelector(random);
  }

  EpochSelector getEpochSelector() {
    return epochSelector;
  }

  void setEligible(boolean newEligible) {
    eligible = newEligible;
  }

  void reportProgress() {
    progressNanos = clock.getNanos();
  }

  boolean isRequestPathStuck() {
    return clock.hasElapsed(progressNanos, options.progressTimeout());
  }

  /** Returns whether this namespace server is able to become the active. */
  boolean isEligible() {
    return eligible && tailer.isRunning() && !isRequestPathStuck();
  }

  /** Returns whether servers that have answered {@code minProbeId} would accept a claim. */
  boolean wouldClaimSucceed(long minProbeId) {
    Map<ServerLink, JournalServerStatus> members = new LinkedHashMap<>();
    for (ServerLink link : links.getOpenLinks()) {
      String holderId = link.getStatus().leaseHolderId();
      if (link.getAnsweredProbeId() >= minProbeId
          && (holderId == null || holderId.equals(clientId))) {
        members.put(link, link.getStatus());
      }
    }
    return isSufficient(members) && !isSpaceLacking();
  }

  /**
   * Returns whether full disks prevent the commit of an epoch's first record. The attempt would
   * make those servers close their connections, which the purge needs.
   */
  boolean isSpaceLacking() {
    long fullCount = links.getOpenLinks().stream().filter(ServerLink::isDiskFull).count();
    return fullCount > 0 && links.getOpenLinks().size() - fullCount < quorums.getMajority();
  }

  /** Returns whether promises from {@code members} win a claim. */
  boolean isSufficient(Map<ServerLink, JournalServerStatus> members) {
    if (members.size() < quorums.getMajority()) {
      return false;
    }
    return isSafe(Quorums.revokeReplacedVotes(members))
        || (override != null
            && Lineage.findLineages(members.values()).size() == 1
            && override.permitsClaim(
                members, links.getServerStatuses(), tailer.getReceivedPosition()));
  }

  /** Returns whether {@code members} win a claim without the operator's override. */
  boolean isSafe(List<JournalServerStatus> members) {
    // Within the fault model a quorum has every received edit. This also detects the restoration
    // of old disks on all servers, as long as a namespace server remembers more.
    LogPosition received = tailer.getReceivedPosition();
    return quorums.findClaimLineage(members).stream()
        .flatMap(lineage -> members.stream().filter(lineage::includesLog))
        .anyMatch(member -> !received.isAheadOf(member.getLogEnd()));
  }

  /** Returns whether the override names a checkpoint of {@code state}, which has f + 1 copies. */
  boolean isCheckpointed(LogPosition state) {
    return override != null && override.isCheckpointed(state);
  }

  /** Enables the override if it is what a claim waits for. */
  boolean forceClaim(ClaimOverride newOverride) {
    override = newOverride;
    expireOverride();
    return override != null;
  }

  /** Withdraws the override when its cause is gone, so that it cannot apply to a later failure. */
  void expireOverride() {
    if (override == null) {
      return;
    }
    if (isSafe(getReachableServers())
        || (!isSufficient(links.getLinkStatuses(0)) && !override.recordInterruption())) {
      override = null;
    }
  }

  /** Lets the override repeat the forced claim of {@code epoch} if that is interrupted. */
  void recordForcedClaim(long epoch) {
    if (override != null) {
      override.recordClaim(epoch, getReachableServers());
    }
  }

  void withdrawOverride() {
    override = null;
  }

  /** Describes why the reachable servers form no claim quorum, or returns null if they do. */
  @Nullable String findNoClaimReason(boolean leaseHeld) {
    List<JournalServerStatus> reachable = getReachableServers();
    if (isSpaceLacking()) {
      return "too many journal disks are full; waiting for a purge or for more space";
    }
    // Under a writer, statuses lag behind the received edits.
    if (leaseHeld ? quorums.isClaimQuorum(reachable) : isSafe(reachable)) {
      return null;
    }
    String unreachable =
        links.getServerStatuses().stream()
            .filter(server -> server.status() == null)
            .map(JournalStatus.Server::id)
            .collect(Collectors.joining(", "));
    if (reachable.size() < quorums.getMajority()) {
      return "waiting for a majority of journal servers; unreachable: " + unreachable;
    }
    if (Lineage.findLineages(reachable).size() > 1) {
      return Lineage.CONFLICT_DESCRIPTION;
    }
    if (quorums.findUpgradeNonce(reachable).isEmpty() && quorums.hasVoterMajority(reachable)) {
      return "a journal server has missed the upgrade of this journal, and its log may be from"
          + " another format, so all must be running; unreachable: "
          + unreachable;
    }
    if (quorums.hasLostMajority(reachable) || quorums.isClaimQuorum(reachable)) {
      return "a majority of journal servers has lost data; restore their disks, or force a claim,"
          + " which may lose acknowledged changes";
    }
    return "fewer than a majority of journal servers are voters, so all must be running, if need be"
        + " with an empty disk; unreachable: "
        + unreachable;
  }

  List<JournalServerStatus> getReachableServers() {
    return Quorums.revokeReplacedVotes(links.getLinkStatuses(0));
  }

  /** Returns the other eligible standbys, merged from all servers' reports, ordered by ID. */
  List<JournalServerStatus.Standby> getOtherStandbys() {
    Map<String, JournalServerStatus.Standby> standbys = new TreeMap<>();
    for (ServerLink link : links.getOpenLinks()) {
      for (JournalServerStatus.Standby standby : link.getStatus().standbys()) {
        JournalServerStatus.Standby known = standbys.get(standby.id());
        if (known == null || standby.appliedTxid() > known.appliedTxid()) {
          standbys.put(standby.id(), standby);
        }
      }
    }
    standbys.remove(clientId);
    return List.copyOf(standbys.values());
  }

  /** Returns whether to claim a lease that has been free since {@code freeSinceNanos}. */
  boolean isClaimDue(long freeSinceNanos) {
    return clock.getNanos() >= retryNanos && clock.hasElapsed(freeSinceNanos, getDelayNanos());
  }

  /** Lets the most caught-up standby claim first, and breaks ties by ID. */
  private long getDelayNanos() {
    List<JournalServerStatus.Standby> others = getOtherStandbys();
    boolean reserved = false;
    for (ServerLink link : links.getOpenLinks()) {
      reserved |= clientId.equals(link.getStatus().leaseHolderId());
    }
    if (reserved || others.isEmpty()) {
      return 0;
    }
    long lagNanos = (tailer.getKnownCommitTxid() - tailer.getAppliedTxid()) * DELAY_NANOS_PER_EDIT;
    long tickCount = Math.min(lagNanos, 2 * options.getHeartbeatNanos()) / options.getTickNanos();
    for (JournalServerStatus.Standby other : others) {
      tickCount += other.id().compareTo(clientId) < 0 ? 2 : 0;
    }
    return tickCount * options.getTickNanos();
  }

  /** Delays the next claim by a random time, whose bound doubles with each consecutive failure. */
  void backOff() {
    if (clock.hasElapsed(retryNanos, 2 * options.confirmTimeout().toNanos())) {
      backoffNanos = 0;
    }
    backoffNanos =
        Math.clamp(2 * backoffNanos, 4 * options.getTickNanos(), options.leaseTimeout().toNanos());
    retryNanos = clock.getNanos() + random.nextLong(backoffNanos);
  }
}
