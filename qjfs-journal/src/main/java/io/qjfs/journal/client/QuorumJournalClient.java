package io.qjfs.journal.client;

import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.PeerView;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Rollback;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Dispatches events to the current {@link ClientRole}, and makes the transitions that are due. */
public final class QuorumJournalClient implements JournalClient {
  private final JournalListener listener;
  private final ClientContext context;
  private final ServerLinks links;
  private final Tailer tailer;
  private final ClaimPolicy policy;
  private final StandbyRounds standbyRounds;

  private ClientRole role;
  private boolean connected;
  private boolean areMemberChangesEnabled;
  private boolean advancing;
  private boolean reportedTakeoverExpected;
  private boolean advertisedEligible;
  private long purgeTxid;
  private JournalStatus.@Nullable Takeover lastTakeover;

  public QuorumJournalClient(
      JournalBinding binding,
      String clientId,
      List<String> serverIds,
      ClientEnvironment environment,
      JournalListener listener) {
    JournalOptions options = environment.options();
    TickClock clock = new TickClock(environment.scheduler(), options.getTickNanos());
    var contactMonitor =
        new ClientContactMonitor(
            clock, options.clientContactTimeout(), options.leaseTimeout().toNanos());
    this.listener = listener;
    links = new ServerLinks(binding, clientId, serverIds, environment, clock, new LinkListener());
    Quorums quorums = links.getQuorums();
    tailer = new Tailer(links, quorums, clock, environment, listener);
    policy = new ClaimPolicy(clientId, links, tailer, quorums, clock, environment);
    context =
        new ClientContext(
            environment,
            listener,
            clock,
            quorums,
            links,
            tailer,
            policy,
            contactMonitor,
            new PeerExchange(clientId, links, quorums, environment.scheduler()));
    standbyRounds = new StandbyRounds(context);
    role = new Standby(context);
  }

  /** Opens the connections, so that status is available before {@link #start}. */
  public void connectServers() {
    if (!connected) {
      connected = true;
      context.clock().startTicks(this::handleTick);
      links.handleTick();
    }
  }

  @Override
  public void start(LogPosition applied) {
    role = role.abandon();
    tailer.startAfter(applied);
    purgeTxid = 0;
    policy.reportProgress();
    connectServers();
    advanceRole();
  }

  @Override
  public void append(long epoch, long firstTxid, int editCount, ByteBuffer payload) {
    if (role instanceof Active active && active.getWriter().getEpoch() == epoch) {
      active.append(firstTxid, editCount, payload);
    }
  }

  @Override
  public void confirm(long epoch, long requestSequence) {
    if (role instanceof Active active && active.getWriter().getEpoch() == epoch) {
      active.getWriter().requestConfirmation(requestSequence);
    }
  }

  @Override
  public void confirmStandby(long requestSequence) {
    standbyRounds.addRequest(requestSequence);
  }

  @Override
  public void reportApplied(long txid) {
    policy.reportProgress();
    tailer.reportApplied(txid);
    advanceRole();
  }

  @Override
  public void reportProgress() {
    policy.reportProgress();
  }

  @Override
  public void setEligible(boolean eligible) {
    policy.setEligible(eligible);
    advanceRole();
  }

  @Override
  public boolean handOver(@Nullable String successorId) {
    boolean started =
        role instanceof Active active
            && active.startHandover(
                standby -> successorId == null || successorId.equals(standby.id()));
    advanceRole();
    return started;
  }

  @Override
  public void publishReport(boolean isPreferred, List<Long> values) {
    context.peers().publishReport(isPreferred, values);
  }

  @Override
  public PeerView samplePeerView() {
    long appliedTxid = role instanceof Active ? Long.MAX_VALUE : tailer.getAppliedTxid();
    PeerView view = context.peers().sampleView(tailer.getKnownCommitTxid(), appliedTxid);
    // After a step-down the tailer assumes that every committed edit has been applied.
    return policy.isRequestPathStuck()
        ? new PeerView(view.roundTripNanos(), PeerView.UNKNOWN, view.reports())
        : view;
  }

  @Override
  public void reportClientContact() {
    context.contactMonitor().reportClientContact();
  }

  @Override
  public void reportRetriedCalls() {
    context.contactMonitor().reportRetriedCalls();
  }

  @Override
  public void purge(long txid) {
    purgeTxid = Math.max(purgeTxid, txid);
    links.sendProbes();
  }

  @Override
  public void setServerIds(List<String> serverIds) {
    links.setServerIds(serverIds);
  }

  @Override
  public void enableMemberChanges() {
    areMemberChangesEnabled = true;
  }

  @Override
  public @Nullable String changeMembers(MemberChange change, StoredCheckpoint checkpoint) {
    return role instanceof Active active && mayIssueList()
        ? active.changeMembers(change, checkpoint)
        : "the server is not active, or member changes are not yet enabled";
  }

  private boolean mayIssueList() {
    return areMemberChangesEnabled || links.getMembership().isJournaled();
  }

  @Override
  public boolean forceClaim(Set<String> excludedIds, long checkpointTxid) {
    return role instanceof Standby
        && findLeaseHolder() == null
        && policy.forceClaim(new ClaimOverride(excludedIds, checkpointTxid));
  }

  @Override
  public void reportUsedIncarnation(long incarnation) {
    policy.getEpochSelector().reportUsedIncarnation(incarnation);
  }

  @Override
  public void endIncarnation(long epoch) {
    policy.getEpochSelector().endIncarnation(epoch);
  }

  private void handleTick() {
    links.handleTick();
    if (role instanceof Active active && mayIssueList()) {
      active.renewMemberList();
    }
    role.handleTick();
    standbyRounds.handleTick();
    // An active that has decided to claim again reports that before it steps down.
    reportExpectedTakeover();
    policy.expireOverride();
    advanceRole();
  }

  private void advanceRole() {
    // A transition that closes links is notified of that, and must not start another transition.
    if (advancing) {
      return;
    }
    advancing = true;
    for (ClientRole next = role.advance(); !next.equals(role); next = role.advance()) {
      role = next;
      if (next instanceof Active active) {
        lastTakeover = active.getTakeover();
      }
    }
    advancing = false;
    reportExpectedTakeover();
    if (isEligibleStandby() != advertisedEligible) {
      advertisedEligible = !advertisedEligible;
      links.sendProbes();
    }
    standbyRounds.advanceRounds();
    tailer.setUrgent(reportedTakeoverExpected || standbyRounds.isAwaitingEdits());
    tailer.requestEdits();
  }

  private void reportExpectedTakeover() {
    if (role.isTakeoverExpected() != reportedTakeoverExpected) {
      reportedTakeoverExpected = !reportedTakeoverExpected;
      listener.onActiveSuspected(reportedTakeoverExpected);
    }
  }

  private boolean isEligibleStandby() {
    return !(role instanceof Active) && policy.isEligible();
  }

  @Override
  public JournalStatus getStatus() {
    long epoch = 0;
    for (ServerLink link : links.getOpenLinks()) {
      epoch = Math.max(epoch, link.getStatus().promisedEpoch());
    }
    long commitTxid = tailer.getKnownCommitTxid();
    long appliedTxid = tailer.getAppliedTxid();
    if (role instanceof Active active) {
      epoch = active.getWriter().getEpoch();
      commitTxid = active.getWriter().getCommitTxid();
      appliedTxid = commitTxid;
    }
    JournalStatus.Role roleName =
        switch (role) {
          case Standby _ -> JournalStatus.Role.STANDBY;
          case Candidate _ -> JournalStatus.Role.CANDIDATE;
          case Recovering _ -> JournalStatus.Role.RECOVERING;
          case Active _ -> JournalStatus.Role.ACTIVE;
        };
    String holderId = findLeaseHolder();
    return new JournalStatus(
        links.getJournalId(),
        roleName,
        epoch,
        commitTxid,
        appliedTxid,
        tailer.getReceivedPosition().epoch(),
        holderId,
        findNoClaimReason(holderId != null),
        links.getServerStatuses(),
        policy.getOtherStandbys(),
        lastTakeover,
        context.environment().counters().getCounts(),
        links.getOtherStatuses());
  }

  /** A server that refuses this client explains the wait better than its absence does. */
  private @Nullable String findNoClaimReason(boolean leaseHeld) {
    String reason = policy.findNoClaimReason(leaseHeld);
    if (reason == null) {
      return null;
    }
    return links.getServerStatuses().stream()
        .map(JournalStatus.Server::refusal)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(reason);
  }

  private @Nullable String findLeaseHolder() {
    Map<String, Integer> serverCounts = new HashMap<>();
    for (ServerLink link : links.getOpenLinks()) {
      String holderId = link.getStatus().leaseHolderId();
      if (holderId != null
          && serverCounts.merge(holderId, 1, Integer::sum) >= context.quorums().getMajority()) {
        return holderId;
      }
    }
    return null;
  }

  private final class LinkListener implements ServerLinks.Listener {
    @Override
    public void handleMessage(ServerLink link, Message message) {
      if (message instanceof Message.Edits edits) {
        tailer.handleEdits(link, edits);
      } else if (message instanceof Message.Published published) {
        context.peers().handleAnswer(link, published);
      } else if (message instanceof Message.RolledBack(Rollback rollback)) {
        tailer.handleRolledBack(link, rollback);
      } else if (link.isMember() || role instanceof Active) {
        role.handleMessage(link, message);
      }
      advanceRole();
    }

    @Override
    public void handleLinkClosed(ServerLink link) {
      tailer.handleLinkClosed(link);
      context.peers().handleLinkClosed(link);
      role.handleLinkClosed(link);
      advanceRole();
    }

    @Override
    public void handleMembersChanged() {
      purgeTxid = 0;
    }

    @Override
    public boolean isWriting() {
      return role instanceof Recovering || role instanceof Active;
    }

    @Override
    public Message.Probe createProbe(long probeId) {
      return new Message.Probe(
          probeId,
          isEligibleStandby(),
          tailer.getAppliedTxid(),
          context.contactMonitor().hasRetriedCalls(),
          purgeTxid,
          tailer.getReceivedPosition().getIncarnation());
    }
  }
}
