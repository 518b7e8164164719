package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.journal.JournalServerStatus;
import io.qjfs.journal.JournalStatus;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Purges the journal, on the active, after f + 1 servers have just confirmed a checkpoint. Journal
 * servers store copies when namespace servers are too few. Not thread-safe.
 */
public final class JournalPurger {
  private static final Logger LOG = LoggerFactory.getLogger(JournalPurger.class);

  /** Every server gets a copy of a checkpoint this small, such as that of a new cluster. */
  private static final long SMALL_CHECKPOINT_BYTES = 16 << 20;

  /** Confirming reads every copy, so it waits until this share of retainedEdits can be purged. */
  private static final double MIN_PURGE_FRACTION = 0.125;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CheckpointPeers peers;
  private long confirmedTxid = -1;
  private long nextAttemptNanos = System.nanoTime();

  public JournalPurger(CheckpointPeers peers) {
    this.peers = peers;
  }

  /**
   * Passes to purgeAction the txid through which the journal may be purged, once per checkpoint.
   */
  public void purgeJournal(
      CheckpointInfo checkpoint, JournalStatus journal, LongConsumer purgeAction) {
    long retainedEdits = peers.config().checkpoint().retainedEdits();
    long purgeTxid = Math.min(checkpoint.txid(), journal.commitTxid() - retainedEdits);
    boolean isSmall = checkpoint.sizeBytes() <= SMALL_CHECKPOINT_BYTES;
    if (checkpoint.txid() == confirmedTxid
        || System.nanoTime() - nextAttemptNanos < 0
        || (!isSmall && purgeTxid - getPurgedTxid(journal) <= retainedEdits * MIN_PURGE_FRACTION)) {
      return;
    }
    int requiredCount = peers.config().journalServers().size() / 2 + 1;
    int confirmedCount = 0;
    for (ServerConfig server : peers.config().getServers()) {
      if ((isSmall || confirmedCount < requiredCount) && peers.confirmCopy(checkpoint, server)) {
        confirmedCount++;
      }
    }
    if (confirmedCount < requiredCount) {
      nextAttemptNanos = System.nanoTime() + RETRY_DELAY_NANOS;
      return;
    }
    confirmedTxid = checkpoint.txid();
    if (purgeTxid > 0) {
      LOG.info(
          "Purging the journal: txid={}, checkpointTxid={}, copyCount={}",
          purgeTxid,
          confirmedTxid,
          confirmedCount);
      purgeAction.accept(purgeTxid);
    }
  }

  private static long getPurgedTxid(JournalStatus journal) {
    return journal.servers().stream()
        .map(JournalStatus.Server::status)
        .filter(Objects::nonNull)
        .mapToLong(JournalServerStatus::purgedTxid)
        .max()
        .orElse(0);
  }
}
