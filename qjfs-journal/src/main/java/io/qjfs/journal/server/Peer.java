package io.qjfs.journal.server;

import io.qjfs.common.JournalId;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.PeerReport;
import io.qjfs.journal.protocol.Supersessions;
import org.jspecify.annotations.Nullable;

/** A journal server's state for one connected namespace server. */
final class Peer {
  final Connection connection;
  final String clientId;
  final String serverId;

  /** A client of release 0.2.0 cannot decode the fields that were added since. */
  final boolean isLegacy;

  JournalId journalId = JournalId.UNKNOWN;
  long lastMessageNanos;
  Message.Probe lastProbe = new Message.Probe(0, false, 0, false, 0, 0);

  @Nullable PeerReport lastReport;

  /** The request that waits for committed batches. */
  Message.@Nullable Tail pendingTail;

  Peer(Connection connection, Message.Hello hello, long nowNanos) {
    this.connection = connection;
    this.clientId = hello.clientId();
    this.serverId = hello.serverId();
    this.isLegacy = hello.identity().equals(JournalIdentity.LEGACY);
    this.lastMessageNanos = nowNanos;
  }

  JournalServerStatus adaptStatus(JournalServerStatus status) {
    return isLegacy ? status.withSupersessions(Supersessions.NONE) : status;
  }
}
