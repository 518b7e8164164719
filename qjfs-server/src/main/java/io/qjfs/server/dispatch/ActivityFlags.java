package io.qjfs.server.dispatch;

import io.qjfs.journal.JournalClient;
import java.util.concurrent.atomic.AtomicBoolean;

/** Records that client calls arrive, from which the journal detects an unreachable active. */
public final class ActivityFlags {
  private final AtomicBoolean hasCalls = new AtomicBoolean();
  private final AtomicBoolean hasRetriedCalls = new AtomicBoolean();

  /** Any thread. Writes only on a change, to keep the cache line shared between event loops. */
  void recordCallAtActive() {
    if (!hasCalls.get()) {
      hasCalls.set(true);
    }
  }

  /** Records a call at a standby whose client has failed at the current active. Any thread. */
  void recordReturnedCall() {
    if (!hasRetriedCalls.get()) {
      hasRetriedCalls.set(true);
    }
  }

  /** Reports and clears the flags. Runs on the journal executor. */
  public void reportTo(JournalClient client) {
    if (hasCalls.getAndSet(false)) {
      client.reportClientContact();
    }
    if (hasRetriedCalls.getAndSet(false)) {
      client.reportRetriedCalls();
    }
  }
}
