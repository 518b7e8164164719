package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.protocol.Message;

/**
 * Has won an epoch. Waits until the epoch-start record is synced on a majority, which commits the
 * adopted log, and until the tailer has delivered that log.
 */
final class Recovering implements ClientRole {
  private final ClientContext context;
  private final QuorumWriter writer;
  private final TakeoverTimer timer;

  /** The claim was won without a majority of voters. */
  private final boolean needsAdmissions;

  private boolean committed;
  private boolean isAdmissionBlocked;

  /** A new connection could store a superseded journal ID on an empty disk. */
  private boolean mayHaveSupersededId;

  Recovering(
      ClientContext context, QuorumWriter writer, TakeoverTimer timer, boolean needsAdmissions) {
    this.context = context;
    this.writer = writer;
    this.timer = timer;
    this.needsAdmissions = needsAdmissions;
  }

  @Override
  public void handleMessage(ServerLink link, Message message) {
    writer.handleMessage(link, message);
  }

  @Override
  public void handleLinkClosed(ServerLink link) {
    writer.handleLinkClosed(link);
    mayHaveSupersededId |= !context.links().isJournalIdFinal();
    isAdmissionBlocked |= needsAdmissions && !committed && writer.isAdmissionBlocked();
  }

  @Override
  public void handleTick() {
    writer.handleTick();
  }

  @Override
  public ClientRole advance() {
    long epochStartTxid = writer.getLastTxid();
    Tailer tailer = context.tailer();
    if (!committed && writer.getCommitTxid() == epochStartTxid) {
      committed = true;
      timer.finishRecovery();
      writer.announceCommit();
      tailer.requestFromAllSources();
    }
    // Recovering servers confirm nothing while they catch up, so until then only a stall counts.
    boolean timedOut = committed ? writer.isConfirmTimedOut() : writer.isStalled();
    long receivedEpoch = tailer.getReceivedPosition().epoch();
    boolean superseded = writer.isFenced() || receivedEpoch > writer.getEpoch();
    if (timedOut
        || superseded
        || mayHaveSupersededId
        || isAdmissionBlocked
        || (!committed && context.claimPolicy().isSpaceLacking())
        || !context.claimPolicy().isEligible()) {
      return abandon();
    }
    if (!committed || receivedEpoch < writer.getEpoch()) {
      return this;
    }
    return new Active(context, writer, timer.finishReplay(writer.getEpoch(), epochStartTxid));
  }

  @Override
  public Standby abandon() {
    return Standby.createAfterFailure(context, JournalEvent.RECOVERY_FAILED);
  }

  @Override
  public boolean isTakeoverExpected() {
    return true;
  }
}
