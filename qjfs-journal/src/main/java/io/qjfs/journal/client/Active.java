package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends and confirms for the namespace server, until it steps down. It never resumes an epoch.
 */
final class Active implements ClientRole {
  private static final Logger LOG = LoggerFactory.getLogger(Active.class);

  private final ClientContext context;
  private final QuorumWriter writer;
  private final JournalStatus.Takeover takeover;
  private final long startNanos;
  private long reportedCommitTxid;
  private long reportedSequence = ConfirmRounds.NO_SEQUENCE;

  /** Set while draining for a handover. */
  private @Nullable String successorId;

  /** Set while draining in order to claim a higher epoch. */
  private boolean reclaiming;

  Active(ClientContext context, QuorumWriter writer, JournalStatus.Takeover takeover) {
    this.context = context;
    this.writer = writer;
    this.takeover = takeover;
    this.startNanos = context.clock().getNanos();
    this.reportedCommitTxid = writer.getCommitTxid();
    context.countEvent(JournalEvent.TAKEOVER_COMPLETED);
    context.tailer().stop();
    context.claimPolicy().withdrawOverride();
    context.contactMonitor().restartTimeout();
    context.listener().onActive(writer.getEpoch(), reportedCommitTxid);
  }

  QuorumWriter getWriter() {
    return writer;
  }

  JournalStatus.Takeover getTakeover() {
    return takeover;
  }

  void append(long firstTxid, int editCount, ByteBuffer payload) {
    if (!isDraining()) {
      writer.appendBatch(Batch.encode(writer.getEpoch(), firstTxid, editCount, payload));
    }
  }

  /** Starts to drain for a standby that matches, if there is one. Prefers a ready one. */
  boolean startHandover(Predicate<JournalServerStatus.Standby> filter) {
    return selectSuccessor(filter.and(this::isReady)) || selectSuccessor(filter);
  }

  private boolean isReady(JournalServerStatus.Standby standby) {
    return !context.peers().isReportedUnready(standby.id());
  }

  /** Selects the most caught-up standby that matches, and returns whether there is one. */
  private boolean selectSuccessor(Predicate<JournalServerStatus.Standby> filter) {
    JournalServerStatus.Standby best = null;
    for (JournalServerStatus.Standby standby : context.claimPolicy().getOtherStandbys()) {
      if (filter.test(standby) && (best == null || standby.appliedTxid() > best.appliedTxid())) {
        best = standby;
      }
    }
    if (best != null) {
      successorId = best.id();
    }
    return best != null;
  }

  /** Issues the member list in this epoch, once its syncs cannot prolong the takeover. */
  void renewMemberList() {
    if (!isDraining()
        && context.clock().hasElapsed(startNanos, context.getOptions().leaseTimeout())) {
      writer.getMemberChanges().renewList();
    }
  }

  @Nullable String changeMembers(MemberChange change, StoredCheckpoint checkpoint) {
    return isDraining()
        ? "the active is stepping down"
        : writer.getMemberChanges().advanceChange(change, checkpoint);
  }

  private boolean isDraining() {
    return successorId != null || reclaiming;
  }

  @Override
  public void handleMessage(ServerLink link, Message message) {
    writer.handleMessage(link, message);
    if (writer.getCommitTxid() > reportedCommitTxid) {
      reportedCommitTxid = writer.getCommitTxid();
      context.listener().onCommit(writer.getEpoch(), reportedCommitTxid);
    }
    if (writer.getConfirmedSequence() > reportedSequence) {
      reportedSequence = writer.getConfirmedSequence();
      context.listener().onConfirm(writer.getEpoch(), reportedSequence);
    }
  }

  @Override
  public void handleLinkClosed(ServerLink link) {
    writer.handleLinkClosed(link);
  }

  @Override
  public void handleTick() {
    writer.handleTick();
    if (isDraining()) {
      return;
    }
    // Otherwise one failed claim would exclude the server that promised it for good.
    boolean needsEpoch =
        writer.countHigherPromises() > 0
            || context.claimPolicy().getEpochSelector().isIncarnationEnded(writer.getEpoch());
    reclaiming = needsEpoch && context.claimPolicy().wouldClaimSucceed(0);
    boolean hasPeerRetries =
        context.claimPolicy().getOtherStandbys().stream()
            .anyMatch(JournalServerStatus.Standby::hasRetriedCalls);
    if (context.contactMonitor().pollTimeout(hasPeerRetries)
        && selectSuccessor(standby -> standby.hasRetriedCalls() && isReady(standby))) {
      LOG.warn("No client has reached this active, and a standby receives retried calls");
      context.countEvent(JournalEvent.HANDOVER_FOR_CLIENT_CONTACT);
      context.contactMonitor().backOff();
    }
  }

  @Override
  public ClientRole advance() {
    JournalEvent failure = findFailure();
    if (failure != null) {
      return stepDownAfter(failure);
    }
    boolean drained = writer.getCommitTxid() == writer.getLastTxid();
    if (successorId != null && drained) {
      writer.releaseLease(successorId);
      context.countEvent(JournalEvent.HANDOVER_COMPLETED);
      context.listener().onHandover();
      stepDown();
      return Standby.createAfterHandover(context);
    }
    if (reclaiming && (drained || !writer.hasVoterMajority())) {
      context.countEvent(JournalEvent.HOLDER_RECLAIMED);
      stepDown();
      return new Candidate(context, true);
    }
    return this;
  }

  private @Nullable JournalEvent findFailure() {
    if (writer.isFenced()) {
      return JournalEvent.STEP_DOWN_FENCED;
    }
    if (writer.isConfirmTimedOut()) {
      return JournalEvent.STEP_DOWN_CONFIRM_TIMEOUT;
    }
    if (writer.isCommitTimedOut()) {
      return JournalEvent.STEP_DOWN_COMMIT_TIMEOUT;
    }
    return context.claimPolicy().isRequestPathStuck()
        ? JournalEvent.STEP_DOWN_REQUEST_PATH_STUCK
        : null;
  }

  private Standby stepDownAfter(JournalEvent cause) {
    stepDown();
    LOG.warn(
        "Stepped down: cause={}, epoch={}, commitTxid={}, lastSentTxid={}",
        cause,
        writer.getEpoch(),
        writer.getCommitTxid(),
        writer.getLastTxid());
    return Standby.createAfterFailure(context, cause);
  }

  private void stepDown() {
    context.tailer().startAfter(new LogPosition(writer.getEpoch(), writer.getCommitTxid()));
    context.listener().onStepDown(writer.getEpoch(), writer.getCommitTxid(), writer.getLastTxid());
  }

  @Override
  public Standby abandon() {
    return stepDownAfter(JournalEvent.STEP_DOWN_RESTARTED);
  }

  @Override
  public boolean isTakeoverExpected() {
    return reclaiming;
  }
}
