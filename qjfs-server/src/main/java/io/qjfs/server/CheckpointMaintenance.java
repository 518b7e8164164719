package io.qjfs.server;

import io.qjfs.common.Failures;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointReplicator;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.service.NamespaceService;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic tasks that write and copy checkpoints, and purge the journal. */
record CheckpointMaintenance(
    Checkpointer checkpointer,
    CheckpointLoader loader,
    JournalIdFile journalIdFile,
    CheckpointReplicator replicator) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointMaintenance.class);

  void maintainCheckpoints(NamespaceService current) {
    JournalId journalId = current.getSnapshots().getIdentity().journalId();
    loader.setJournalId(journalId);
    journalIdFile.storeId(journalId);
    if (current.hasDigestMismatch()) {
      return;
    }
    try {
      JournalStatus journal = current.getJournalStatus();
      boolean isUrgent =
          replicator.isCheckpointUrgent() && (!current.isActive() || journal.standbys().isEmpty());
      checkpointer.runPeriodicWork(journal, current.isActive(), isUrgent, current.getSnapshots());
    } catch (IOException | RuntimeException e) {
      if (current.getSnapshots().isClosed()) {
        LOG.info("Checkpoint maintenance is postponed, because the namespace is closing");
      } else {
        LOG.warn(
            "Checkpoint maintenance failed and will be repeated: {}", Failures.describeFailure(e));
      }
    }
  }

  void maintainCopies(NamespaceService current) {
    if (!current.hasDigestMismatch()) {
      try {
        JournalStatus journal = current.getJournalStatus();
        replicator.maintainCopies(journal, txid -> current.purgeJournal(txid, journal));
      } catch (RejectedExecutionException e) {
        LOG.info("The purge is postponed, because the namespace is closing");
      }
    }
  }
}
