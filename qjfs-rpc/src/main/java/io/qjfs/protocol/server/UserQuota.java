package io.qjfs.protocol.server;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The outstanding calls of one user on one event loop; see {@link RpcLimits#maxCallsPerUser}. */
final class UserQuota {
  final String user;

  /** Connections with a call that waits for this quota, in arrival order. */
  final SequencedSet<ServerConnection> waitingConnections = new LinkedHashSet<>();

  int connectionCount;
  int outstandingWeight;

  UserQuota(String user) {
    this.user = user;
  }
}
