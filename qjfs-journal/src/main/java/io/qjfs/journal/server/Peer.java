package io.qjfs.journal.server;

import io.qjfs.common.JournalId;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.protocol.MembershipVersion;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import org.jspecify.annotations.Nullable;

/** A journal server's state for one connected namespace server. */
final class Peer {
  final Connection connection;
  final String clientId;
  final String serverId;

  /** The longer of both ends' settings, which differ while a change is rolled out. */
  final long leaseTimeoutNanos;

  int protocolVersion = MessageCodec.MIN_VERSION;
  JournalId journalId = JournalId.UNKNOWN;
  MembershipVersion membershipVersion = MembershipVersion.NONE;
  long lastMessageNanos;
  long lastMachineHeartbeatNanos = Long.MIN_VALUE;
  Message.Probe lastProbe = new Message.Probe(0, false, 0, false, 0, 0);

  Message.@Nullable Publish lastPublish;

  /** The request that waits for committed batches. */
  Message.@Nullable Tail pendingTail;

  Peer(Connection connection, Message.Hello hello, long nowNanos, long minLeaseTimeoutNanos) {
    this.connection = connection;
    this.clientId = hello.clientId();
    this.serverId = hello.serverId();
    this.leaseTimeoutNanos = Math.max(minLeaseTimeoutNanos, hello.leaseTimeoutNanos());
    this.lastMessageNanos = nowNanos;
  }
}
