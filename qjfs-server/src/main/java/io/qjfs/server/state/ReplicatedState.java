package io.qjfs.server.state;

import io.qjfs.common.memory.RecordLog;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.NamespaceStore;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The store and the retry table, which change together and only through edits. The active creates
 * edits with a {@link BatchWriter}; a standby replays them. Only the sequencer calls this class,
 * unless a method says otherwise.
 */
public final class ReplicatedState implements AutoCloseable {
  private static final long MAX_REPLAYED_VERSION_BYTES = 1 << 20;

  private final NamespaceStore store;
  private final RetryTable retryTable;
  private final ArrayDeque<StateVersion> uncommittedVersions = new ArrayDeque<>();
  private volatile StateVersion committedVersion;
  private volatile boolean isDiverged;
  private CompactionPolicy compactionPolicy = CompactionPolicy.WHEN_LAGGING;

  /** End of the batches replayed so far, with the digest that their writer journaled. */
  private StateVersion journaledVersion;

  /** The epoch at journaledVersion. An active has replayed its own epoch-start record. */
  private long journaledEpoch;

  public ReplicatedState(NamespaceStore store, RetryTable retryTable) {
    this.store = store;
    this.retryTable = retryTable;
    journaledVersion =
        new StateVersion(
            store.getPublishedTxid(), store.getPublishedDigest() + retryTable.getDigest());
    committedVersion = journaledVersion;
  }

  public NamespaceStore getStore() {
    return store;
  }

  public RetryTable getRetryTable() {
    return retryTable;
  }

  /** Returns the version that readers see. Any thread. */
  public StateVersion getCommittedVersion() {
    return committedVersion;
  }

  /** Becomes true before readers can see a replayed version with a wrong digest. Any thread. */
  public boolean isDiverged() {
    return isDiverged;
  }

  /** Records the epoch in the header of the loaded checkpoint. */
  public void setCheckpointEpoch(long epoch) {
    journaledEpoch = epoch;
  }

  /** Must precede the start of the pipeline. */
  public void setCompactionPolicy(CompactionPolicy policy) {
    compactionPolicy = policy;
  }

  public LogPosition getJournaledPosition() {
    return new LogPosition(journaledEpoch, journaledVersion.txid());
  }

  /** Starts to prepare consecutive committed batches for {@link #replayBatches}. Any thread. */
  public ReplayGroup prepareReplay(List<Batch> batches) {
    ReplayGroup group = new ReplayGroup(store, compactionPolicy);
    group.tryAddBatches(batches);
    return group;
  }

  /** Applies committed batches. Readers see them after {@link #publishReplayedBatches}. */
  public void replayBatches(ReplayGroup group) {
    replayBatches(group, () -> {});
  }

  /** Also runs publishAction between batches, whenever their undo logs exceed a limit. */
  public void replayBatches(ReplayGroup group, Runnable publishAction) {
    group.sealGroup();
    if (group.getFirstTxid() != journaledVersion.txid() + 1 || !uncommittedVersions.isEmpty()) {
      throw new IllegalStateException(
          "Non-contiguous journal batch: firstTxid=%d, replayedTxid=%d, uncommittedVersions=%s"
              .formatted(group.getFirstTxid(), journaledVersion.txid(), uncommittedVersions));
    }
    try {
      group.splitIntoSteps().forEach(step -> replayStep(step, publishAction));
    } catch (RuntimeException e) {
      // Also for a plain group, which can fail on the wrong result of an earlier compacted one.
      compactionPolicy.reportReplayFailure();
      throw e;
    }
  }

  private void replayStep(ReplayGroup group, Runnable publishAction) {
    group.applyEdits(retryTable);
    journaledEpoch = group.getLastEpoch();
    journaledVersion =
        new StateVersion(group.getLastTxid(), group.getLastDigest(journaledVersion.digest()));
    if (store.getMemoryUsage().getUnpublishedBytes() > MAX_REPLAYED_VERSION_BYTES) {
      publishAction.run();
    }
  }

  /** Publishes the replayed batches. Returns whether the digest equals the journaled one. */
  public boolean publishReplayedBatches() {
    if (journaledVersion.txid() > committedVersion.txid()) {
      StateVersion version = sealVersion(journaledVersion.txid());
      if (!version.equals(journaledVersion)) {
        isDiverged = true;
      }
      publishVersion(version);
    }
    return committedVersion.equals(journaledVersion);
  }

  /** Operator override: treats the local state as correct although its digest differs. */
  public void acceptLocalDigest() {
    publishReplayedBatches();
    journaledVersion = committedVersion;
    isDiverged = false;
  }

  /** Publishes the active's own batches through txid. */
  public void commitBatches(long txid) {
    while (!uncommittedVersions.isEmpty() && uncommittedVersions.element().txid() <= txid) {
      journaledVersion = uncommittedVersions.remove();
      retryTable.releaseSavepoint();
    }
    publishVersion(journaledVersion);
  }

  /** Drops every uncommitted edit, including those of an unsealed batch. */
  public void rollback() {
    uncommittedVersions.clear();
    store.rollback();
    retryTable.rollback();
  }

  /** Pins the committed version. Replayed batches must be published first. */
  public StateSnapshot pinSnapshot() {
    return new StateSnapshot(
        journaledEpoch, journaledVersion, store.pinSnapshot(), retryTable.pinSnapshot());
  }

  /** Like {@link #pinSnapshot}, for a state in retained memory. {@code rowLog} must be empty. */
  public StateRestartPoint pinRestartPoint(RecordLog rowLog) {
    return new StateRestartPoint(
        journaledEpoch, journaledVersion, store.pinRestartPoint(rowLog), retryTable.pinSnapshot());
  }

  /** Any thread, once the sequencer has stopped. */
  @Override
  public void close() {
    store.close();
  }

  /** Ends a batch of editCount edits that the active has applied. */
  StateVersion sealUncommittedVersion(int editCount) {
    StateVersion previous =
        uncommittedVersions.isEmpty() ? committedVersion : uncommittedVersions.getLast();
    StateVersion version = sealVersion(previous.txid() + editCount);
    uncommittedVersions.add(version);
    return version;
  }

  private StateVersion sealVersion(long txid) {
    return new StateVersion(txid, store.sealVersion(txid) + retryTable.getDigest());
  }

  private void publishVersion(StateVersion version) {
    store.publishVersion(version.txid());
    committedVersion = version;
  }
}
