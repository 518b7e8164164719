package io.qjfs.server;

import io.qjfs.journal.JournalStatus;
import io.qjfs.server.status.NamespaceServerStatus.Takeover;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the phases of every takeover and retains the recent ones. Thread-safe. */
final class TakeoverHistory {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverHistory.class);
  private static final int RETAINED_COUNT = 16;

  private final ArrayDeque<Takeover> takeovers = new ArrayDeque<>();

  synchronized void addTakeover(long timeMillis, JournalStatus.Takeover phases) {
    LOG.info("Completed {}", phases);
    takeovers.add(new Takeover(timeMillis, phases));
    if (takeovers.size() > RETAINED_COUNT) {
      takeovers.remove();
    }
  }

  synchronized List<Takeover> getTakeovers() {
    return List.copyOf(takeovers);
  }
}
