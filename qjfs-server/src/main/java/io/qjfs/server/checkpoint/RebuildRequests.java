package io.qjfs.server.checkpoint;

import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.server.pipeline.RebuildListener;
import io.qjfs.server.state.StateVersion;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the namespace in memory must be replaced by a checkpoint. Thread-safe. */
public final class RebuildRequests implements RebuildListener {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildRequests.class);

  private boolean isRebuildRequested;
  private CheckpointRequirement requirement = CheckpointRequirement.NONE;
  private int digestMismatchCount;

  /** The first mismatch may be damaged memory, which a rebuild repairs. Later ones only alarm. */
  @Override
  public synchronized void onDigestMismatch(StateVersion localVersion) {
    if (++digestMismatchCount == 1) {
      LOG.error("The local digest differs from the journaled one; rebuilding: {}", localVersion);
      requestRebuild();
    } else {
      LOG.error(
          "The local digest differs from the journaled one again; only an operator can promote this"
              + " server: {}",
          localVersion);
    }
  }

  @Override
  public synchronized void onEditsPurged(long purgedTxid) {
    LOG.warn("The next edits are purged; rebuilding from a checkpoint: purgedTxid={}", purgedTxid);
    requirement = CheckpointRequirement.createAfterPurge(purgedTxid);
    requestRebuild();
  }

  @Override
  public synchronized void onRolledBack(Rollback rollback) {
    LOG.warn("A forced claim has dropped applied edits; rebuilding: rollback={}", rollback);
    requirement = CheckpointRequirement.createAfterRollback(rollback);
    requestRebuild();
  }

  /** Requests the checkpoint at {@code position}, or a newer one. */
  public synchronized void requestCheckpoint(LogPosition position) {
    requirement = CheckpointRequirement.createFrom(position);
    requestRebuild();
  }

  /** Waits for the next request and returns which checkpoints are usable. */
  public synchronized CheckpointRequirement awaitRequest() throws InterruptedException {
    while (!isRebuildRequested) {
      wait();
    }
    isRebuildRequested = false;
    return requirement;
  }

  /** Waits up to {@code timeout} for a request, and returns whether there is one. */
  public synchronized boolean pollRequest(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!isRebuildRequested && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return isRebuildRequested;
  }

  public synchronized int getDigestMismatchCount() {
    return digestMismatchCount;
  }

  public synchronized void requestRebuild() {
    isRebuildRequested = true;
    notifyAll();
  }
}
