package io.qjfs.server.pipeline;

import io.qjfs.journal.protocol.Rollback;
import io.qjfs.namespace.ServerAction;
import io.qjfs.server.state.StateVersion;

/** Events that the rest of the server acts on. Called on the sequencer; must not block. */
public interface PipelineListener {
  /** Called before any client call is handled in the new role. */
  void onRoleChange(ServerRole role);

  /** The local digest differs from the journaled one. The server no longer claims an epoch. */
  void onDigestMismatch(StateVersion localVersion);

  /** Tailing has stopped. The server needs a checkpoint at or above purgedTxid. */
  void onEditsPurged(long purgedTxid);

  /** Tailing has stopped. The server needs a checkpoint that {@code rollback} does not drop. */
  void onRolledBack(Rollback rollback);

  /** A background change with this effect has committed. */
  default void onServerAction(ServerAction action) {}
}
