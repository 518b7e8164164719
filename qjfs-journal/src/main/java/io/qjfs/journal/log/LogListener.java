package io.qjfs.journal.log;

import java.io.IOException;

/** Events of a {@link JournalLog}, delivered on the state machine's thread. */
public interface LogListener {
  /** A group of writes has become durable. */
  void onSync();

  /** A write or sync has failed. No later write completes; the log must be recovered again. */
  void onDiskFailure(IOException cause);
}
