package io.qjfs.journal.client;

import io.qjfs.common.Majority;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Remembers when each journal server last heard from a lease holder, also across its restarts. */
final class HolderContacts {
  private final int majority;
  private final Map<String, Long> contactNanosByServer = new HashMap<>();

  HolderContacts(int serverCount) {
    majority = Majority.computeSize(serverCount);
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
        .skip(majority - 1)
        .findFirst()
        .orElse(0L);
  }
}
