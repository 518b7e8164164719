package io.qjfs.server.pipeline;

import io.qjfs.journal.protocol.Rollback;
import io.qjfs.server.state.StateVersion;

/** Learns that the loaded state must be replaced. Called on the sequencer; must not block. */
public interface RebuildListener {

  /** The local digest differs from the journaled one. The server no longer claims an epoch. */
  void onDigestMismatch(StateVersion localVersion);

  /** Tailing has stopped. The server needs a checkpoint at or above purgedTxid. */
  void onEditsPurged(long purgedTxid);

  /** Tailing has stopped. The server needs a checkpoint that {@code rollback} does not drop. */
  void onRolledBack(Rollback rollback);
}
