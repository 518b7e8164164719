package io.qjfs.journal.server;

import io.qjfs.common.JournalId;
<<<<<<< HEAD
import io.qjfs.journal.JournalServerStatus;
||||||| 988b1ed
import io.qjfs.journal.PeerReport;
=======
>>>>>>> unreleased
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Message;
<<<<<<< HEAD
||||||| 988b1ed
=======
import io.qjfs.journal.protocol.PeerReport;
>>>>>>> unreleased
import io.qjfs.journal.protocol.Supersessions;
import org.jspecify.annotations.Nullable;

/** A journal server's state for one connected namespace server. */
final class Peer {
  final Connection connection;
  final String clientId;
  final String serverId;

<<<<<<< HEAD
  final boolean supportsLineage;
  final boolean supportsPushedReports;

  /** The longer of both ends' settings, which differ while a change is rolled out. */
  final long leaseTimeoutNanos;
||||||| 988b1ed
=======
  /** A client of release 0.2.0 cannot decode the fields that were added since. */
  final boolean isLegacy;
>>>>>>> unreleased

  JournalId journalId = JournalId.UNKNOWN;
  long lastMessageNanos;
  Message.Probe lastProbe = new Message.Probe(0, false, 0, false, 0, 0);

  Message.@Nullable Publish lastPublish;

  /** The request that waits for committed batches. */
  Message.@Nullable Tail pendingTail;

<<<<<<< HEAD
  Peer(Connection connection, Message.Hello hello, long nowNanos, long minLeaseTimeoutNanos) {
||||||| 988b1ed
  Peer(Connection connection, String clientId, long nowNanos) {
=======
  Peer(Connection connection, Message.Hello hello, long nowNanos) {
>>>>>>> unreleased
    this.connection = connection;
    this.clientId = hello.clientId();
    this.serverId = hello.serverId();
<<<<<<< HEAD
    this.supportsLineage = hello.supportsLineage();
    this.leaseTimeoutNanos = Math.max(minLeaseTimeoutNanos, hello.leaseTimeoutNanos());
    this.supportsPushedReports = hello.supportsPushedReports();
||||||| 988b1ed
    this.clientId = clientId;
=======
    this.isLegacy = hello.identity().equals(JournalIdentity.LEGACY);
>>>>>>> unreleased
    this.lastMessageNanos = nowNanos;
  }

  JournalServerStatus adaptStatus(JournalServerStatus status) {
<<<<<<< HEAD
    return supportsLineage ? status : status.withSupersessions(Supersessions.NONE);
||||||| 988b1ed
=======
    return isLegacy ? status.withSupersessions(Supersessions.NONE) : status;
>>>>>>> unreleased
  }
}
