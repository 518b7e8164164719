package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.TickClock;

/** The components that all roles of one client share. */
record ClientContext(
    ClientEnvironment environment,
    JournalListener listener,
    TickClock clock,
    Quorums quorums,
    ServerLinks links,
    Tailer tailer,
    ClaimPolicy claimPolicy,
    ClientContactMonitor contactMonitor,
    PeerExchange peers) {

  JournalOptions getOptions() {
    return environment.options();
  }

  void countEvent(JournalEvent event) {
    environment.counters().countEvent(event);
  }
}
