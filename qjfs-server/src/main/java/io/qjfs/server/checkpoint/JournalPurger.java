package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalStatus;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Purges the journal after a majority of the journal servers has just confirmed a checkpoint, so
 * that every majority can serve one. If their disks are too full to store it, any f + 1 servers
 * suffice. Not thread-safe.
 */
public final class JournalPurger {
  private static final Logger LOG = LoggerFactory.getLogger(JournalPurger.class);

  /** Every server gets a copy of a checkpoint this small, such as that of a new cluster. */
  private static final long SMALL_CHECKPOINT_BYTES = 16 << 20;

  /** Confirming reads every copy, so it waits until this share of retainedEdits can be purged. */
  private static final double MIN_PURGE_FRACTION = 0.125;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Time in which the space that a purge has freed is reported. */
  private static final long SHORTAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final CopyTargets targets;
  private final long retainedEdits;
  private final LongSupplier nanoClock;
  private @Nullable CopyRound round;

  /** A round ends with its epoch, so that no old confirmation counts after a promotion. */
  private long roundEpoch;

  private long roundStartNanos;
  private @Nullable CheckpointInfo confirmedCheckpoint;
  private long confirmedPurgeTxid;
  private long recentEditCount;
  private boolean isSpaceLow;
  private boolean isQuorumSpaceLow;
  private boolean hasRoundFailed;

  /** The last edit that was not retained when a majority ceased to have space. */
  private long unretainedTxid;

  private long shortageStartNanos;
  private boolean isRetentionSuspended;

  public JournalPurger(CopyTargets targets, long retainedEdits, LongSupplier nanoClock) {
    this.targets = targets;
    this.retainedEdits = retainedEdits;
    this.nanoClock = nanoClock;
  }

  /**
   * While a journal disk is nearly full, every possible purge is made. If that leaves no majority
   * with space, the retained edits are purged too, because service would otherwise stop.
   */
  public void setSpaceLow(boolean isLow, boolean isQuorumLow, long commitTxid, long purgedTxid) {
    isSpaceLow = isLow;
    long nowNanos = nanoClock.getAsLong();
    if (!isQuorumLow || !isQuorumSpaceLow) {
      unretainedTxid = commitTxid - retainedEdits;
      shortageStartNanos = nowNanos;
    } else if (Math.max(confirmedPurgeTxid, purgedTxid)
        < Math.min(unretainedTxid, commitTxid - retainedEdits)) {
      shortageStartNanos = nowNanos;
    }
    isQuorumSpaceLow = isQuorumLow;
    isRetentionSuspended = nowNanos - shortageStartNanos >= SHORTAGE_TIMEOUT_NANOS;
  }

  /** Retains this many edits if they are more than retainedEdits. */
  void setRecentEditCount(long editCount) {
    recentEditCount = editCount;
  }

  /** Returns the servers whose copies permit a purge. */
  Predicate<String> getEligibleServers(JournalStatus journal) {
    return isSpaceLow && hasRoundFailed ? _ -> true : journal::containsServer;
  }

  /**
   * Passes to purgeAction the txid through which the journal may be purged, once per checkpoint.
   * Never blocks; call it periodically with the latest checkpoint.
   */
  public void purgeJournal(CheckpointInfo latest, JournalStatus journal, LongConsumer purgeAction) {
    if (isSpaceLow && confirmedPurgeTxid < getPurgeTxid(latest, journal)) {
      confirmedCheckpoint = null;
    }
    if (round == null || roundEpoch != journal.appliedEpoch()) {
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
      confirmedPurgeTxid = Math.max(purgeTxid, 0);
      if (purgeTxid > 0) {
        LOG.info(
            "Purging the journal: txid={}, checkpointTxid={}",
            purgeTxid,
            confirmedCheckpoint.txid());
        purgeAction.accept(purgeTxid);
      }
      hasRoundFailed = false;
    } else if (result == CopyRound.Result.EXHAUSTED
        && nanoClock.getAsLong() - roundStartNanos >= RETRY_DELAY_NANOS) {
      hasRoundFailed = true;
      round = null;
    }
  }

  private boolean isRoundDue(CheckpointInfo checkpoint, JournalStatus journal) {
    // A checkpoint of an earlier incarnation may hold edits that were rolled back.
    if (checkpoint.equals(confirmedCheckpoint) || !isInIncarnation(checkpoint.epoch(), journal)) {
      return false;
    }
    long purgeableEdits =
        getPurgeTxid(checkpoint, journal) - JournalCoverage.fromStatus(journal).purgedTxid();
    return isSmall(checkpoint)
        || purgeableEdits > (isSpaceLow ? 0 : retainedEdits * MIN_PURGE_FRACTION);
  }

  private CopyRound startRound(CheckpointInfo checkpoint, JournalStatus journal) {
    roundEpoch = journal.appliedEpoch();
    roundStartNanos = nanoClock.getAsLong();
    CopyRound started = new CopyRound(targets, checkpoint, getEligibleServers(journal));
    if (isSmall(checkpoint)) {
      started.requestAllCopies();
    }
    return started;
  }

  static boolean isSmall(CheckpointInfo checkpoint) {
    return checkpoint.sizeBytes() <= SMALL_CHECKPOINT_BYTES;
  }

  static boolean isInIncarnation(long epoch, JournalStatus journal) {
    return Epochs.getIncarnation(epoch) == Epochs.getIncarnation(journal.epoch());
  }

  private long getPurgeTxid(CheckpointInfo checkpoint, JournalStatus journal) {
    if (isRetentionSuspended) {
      return checkpoint.txid();
    }
    return Math.min(
        checkpoint.txid(), journal.commitTxid() - Math.max(retainedEdits, recentEditCount));
  }
}
