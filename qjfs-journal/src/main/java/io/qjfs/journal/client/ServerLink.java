package io.qjfs.journal.client;

import io.qjfs.common.Epochs;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.Message;

/**
 * One connection to a journal server. A reconnect creates a new link, so state that is keyed by
 * link never outlives the connection on which it was established.
 */
final class ServerLink {
  final String serverId;
  final Connection connection;
  final int protocolVersion;
  private Message.Status status;
  private long statusNanos;
  private long commitTxid;
  private boolean hasSeenHolder;
  private boolean isMember;

  ServerLink(
      String serverId,
      Connection connection,
      int protocolVersion,
      Message.Status status,
      long nowNanos) {
    this.serverId = serverId;
    this.connection = connection;
    this.protocolVersion = protocolVersion;
    this.status = status;
    updateStatus(status, nowNanos);
  }

  void updateStatus(Message.Status newStatus, long nowNanos) {
    if (newStatus.server().getLogEnd().getIncarnation() != getIncarnation()) {
      // A rollback may have removed committed batches.
      commitTxid = 0;
    }
    status = newStatus;
    statusNanos = nowNanos;
    hasSeenHolder |= newStatus.server().leaseHolderId() != null;
    advanceCommit(newStatus.server().commitTxid());
  }

  /** Records that the server can send committed batches through {@code txid}. */
  void advanceCommit(long txid) {
    commitTxid = Math.max(commitTxid, txid);
  }

  long getCommitTxid() {
    return commitTxid;
  }

  /** Returns whether the client's member list has this server. */
  boolean isMember() {
    return isMember;
  }

  void setMember(boolean newIsMember) {
    isMember = newIsMember;
  }

  /** Returns the list that the server has reported. */
  Membership getMembership() {
    return getStatus().supersessions().membership();
  }

  JournalServerStatus getStatus() {
    return status.server();
  }

  /** Returns the incarnation in which the server's log ends. */
  long getIncarnation() {
    return Epochs.getIncarnation(getStatus().lastLogEpoch());
  }

  boolean isDiskFull() {
    return status.isDiskFull();
  }

  long getAnsweredProbeId() {
    return status.probeId();
  }

  boolean hasSeenHolder() {
    return hasSeenHolder;
  }

  /** Returns when the server last heard from a lease holder, on the client's tick clock. */
  long getHolderContactNanos() {
    return statusNanos - status.holderSilenceNanos();
  }
}
