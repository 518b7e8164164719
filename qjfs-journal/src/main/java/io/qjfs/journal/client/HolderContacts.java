package io.qjfs.journal.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Remembers when each journal server last heard from a lease holder, also across its restarts. */
final class HolderContacts {
  private final Quorums quorums;
  private final Map<String, Long> contactNanosByServer = new HashMap<>();

  HolderContacts(Quorums quorums) {
    this.quorums = quorums;
  }

  /** Without a holder, a server may be reporting the time since its own start. */
  void recordStatus(ServerLink link) {
    if (link.hasSeenHolder()) {
      contactNanosByServer.put(link.serverId, link.getHolderContactNanos());
    }
  }

  /**
   * Returns when a majority last heard from a holder, on the client's tick clock, or 0 if never.
   */
  long getMajorityContactNanos() {
    return contactNanosByServer.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(quorums.getMajority() - 1L)
        .findFirst()
        .orElse(0L);
  }
}
