package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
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

  private final CopyTargets targets;
  private final long retainedEdits;
  private final LongSupplier nanoClock;
  private @Nullable CopyRound round;

  /** A round ends with its epoch, so that no old confirmation counts after a promotion. */
  private long roundEpoch;

  private long roundStartNanos;
  private @Nullable CheckpointInfo confirmedCheckpoint;

  public JournalPurger(CopyTargets targets, long retainedEdits, LongSupplier nanoClock) {
    this.targets = targets;
    this.retainedEdits = retainedEdits;
    this.nanoClock = nanoClock;
  }

  /**
   * Passes to purgeAction the txid through which the journal may be purged, once per checkpoint.
   * Never blocks; call it periodically with the latest local checkpoint.
   */
  public void purgeJournal(CheckpointInfo latest, JournalStatus journal, LongConsumer purgeAction) {
    if (round == null || roundEpoch != journal.epoch()) {
      round = isRoundDue(latest, journal) ? startRound(latest, journal) : null;
    }
    if (round == null) {
      return;
    }
    CopyRound.Result result = round.advanceRound(journal);
    if (result == CopyRound.Result.CONFIRMED) {
      confirmedCheckpoint = round.getCheckpoint();
      round = null;
      long purgeTxid = getPurgeTxid(confirmedCheckpoint, journal);
      if (purgeTxid > 0) {
        LOG.info(
            "Purging the journal: txid={}, checkpointTxid={}",
            purgeTxid,
            confirmedCheckpoint.txid());
        purgeAction.accept(purgeTxid);
      }
    } else if (result == CopyRound.Result.EXHAUSTED
        && nanoClock.getAsLong() - roundStartNanos >= RETRY_DELAY_NANOS) {
      round = null;
    }
  }

  private boolean isRoundDue(CheckpointInfo checkpoint, JournalStatus journal) {
    // A checkpoint of an earlier incarnation may hold edits that were rolled back.
    if (checkpoint.equals(confirmedCheckpoint) || !isInIncarnation(checkpoint.epoch(), journal)) {
      return false;
    }
    long purgeableEdits = getPurgeTxid(checkpoint, journal) - getPurgedTxid(journal);
    return isSmall(checkpoint) || purgeableEdits > retainedEdits * MIN_PURGE_FRACTION;
  }

  private CopyRound startRound(CheckpointInfo checkpoint, JournalStatus journal) {
    roundEpoch = journal.epoch();
    roundStartNanos = nanoClock.getAsLong();
    CopyRound started = new CopyRound(targets, checkpoint);
    if (isSmall(checkpoint)) {
      started.requestAllCopies();
    }
    return started;
  }

  private static boolean isSmall(CheckpointInfo checkpoint) {
    return checkpoint.sizeBytes() <= SMALL_CHECKPOINT_BYTES;
  }

  static boolean isInIncarnation(long epoch, JournalStatus journal) {
    return Epochs.getIncarnation(epoch) == Epochs.getIncarnation(journal.epoch());
  }

  private long getPurgeTxid(CheckpointInfo checkpoint, JournalStatus journal) {
    return Math.min(checkpoint.txid(), journal.commitTxid() - retainedEdits);
  }

  static long getPurgedTxid(JournalStatus journal) {
    return journal.servers().stream()
        .map(JournalStatus.Server::status)
        .filter(Objects::nonNull)
        .filter(status -> isInIncarnation(status.lastLogEpoch(), journal))
        .mapToLong(JournalServerStatus::purgedTxid)
        .max()
        .orElse(0);
  }
}
