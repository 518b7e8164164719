package io.qjfs.server.pipeline;

import io.qjfs.journal.protocol.Rollback;
<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/pipeline/PipelineListener.java
import io.qjfs.namespace.ServerAction;
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/pipeline/PipelineListener.java
import io.qjfs.journal.protocol.LogPosition;
=======
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/pipeline/RebuildListener.java
import io.qjfs.server.state.StateVersion;

/** Learns that the loaded state must be replaced. Called on the sequencer; must not block. */
public interface RebuildListener {

  /** The local digest differs from the journaled one. The server no longer claims an epoch. */
  void onDigestMismatch(StateVersion localVersion);

  /** Tailing has stopped. The server needs a checkpoint at or above purgedTxid. */
  void onEditsPurged(long purgedTxid);

<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/pipeline/PipelineListener.java
  /** Tailing has stopped. The server needs a checkpoint that {@code rollback} does not drop. */
  void onRolledBack(Rollback rollback);

  /** A background change with this effect has committed. */
  default void onServerAction(ServerAction action) {}
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/pipeline/PipelineListener.java
  /** Tailing has stopped. The server needs a checkpoint that is not rolled back by rollback. */
  void onRolledBack(LogPosition rollback);
=======
  /** Tailing has stopped. The server needs a checkpoint that is not rolled back by rollback. */
  void onRolledBack(Rollback rollback);
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/pipeline/RebuildListener.java
}
