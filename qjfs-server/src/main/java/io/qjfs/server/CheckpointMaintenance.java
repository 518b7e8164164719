package io.qjfs.server;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Failures;
import io.qjfs.server.checkpoint.CheckpointPeers;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.checkpoint.JournalPurger;
import io.qjfs.server.checkpoint.JournalServerCopies;
import io.qjfs.server.service.NamespaceService;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic tasks that write and copy checkpoints, and purge the journal. */
record CheckpointMaintenance(
    Checkpointer checkpointer,
    CheckpointPeers peers,
    JournalIdFile journalIdFile,
    JournalPurger purger,
    JournalServerCopies journalServerCopies) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointMaintenance.class);

  void maintainCheckpoints(NamespaceService current) {
    journalIdFile.storeId(current.getSnapshots().getIdentity().journalId());
    if (current.hasDigestMismatch()) {
      return;
    }
    try {
      checkpointer.runPeriodicWork(
          current.getJournalStatus(), current.isActive(), current.getSnapshots());
      CheckpointInfo checkpoint = checkpointer.getLatestCheckpoint();
      if (checkpoint != null && current.isActive()) {
        purger.purgeJournal(checkpoint, current.getJournalStatus(), current::purgeJournal);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "Checkpoint maintenance failed and will be repeated: {}", Failures.describeFailure(e));
    }
  }

  void restoreCheckpointCopy(NamespaceService current) {
    CheckpointInfo checkpoint = checkpointer.getLatestCheckpoint();
    if (checkpoint != null && current.isActive() && !current.hasDigestMismatch()) {
      journalServerCopies.restoreCopy(
          checkpoint,
          current.getJournalStatus(),
          server -> peers.requestCopy(checkpoint, server.id()).join());
    }
  }
}
