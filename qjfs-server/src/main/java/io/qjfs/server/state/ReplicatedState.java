package io.qjfs.server.state;

import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.NamespaceStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The store and the retry table, which change together and only through edits. The active creates
 * edits with a {@link BatchWriter}; a standby replays them. Only the sequencer calls this class,
 * unless a method says otherwise.
 */
public final class ReplicatedState implements AutoCloseable {
  private final NamespaceStore store;
  private final RetryTable retryTable;
  private final ArrayDeque<StateVersion> uncommittedVersions = new ArrayDeque<>();
  private volatile StateVersion committedVersion;

  /** End of the batches replayed so far, with the digest that their writer journaled. */
  private StateVersion journaledVersion;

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

  /** Applies a committed batch. Readers see it after {@link #publishReplayedBatches}. */
  public void replayBatch(long firstTxid, long lastTxid, ByteBuffer batchPayload) {
    if (firstTxid != journaledVersion.txid() + 1 || !uncommittedVersions.isEmpty()) {
      throw new IllegalStateException(
          "Non-contiguous journal batch: firstTxid=%d, replayedTxid=%d, uncommittedVersions=%s"
              .formatted(firstTxid, journaledVersion.txid(), uncommittedVersions));
    }
    if (!batchPayload.hasRemaining()) {
      journaledVersion = new StateVersion(lastTxid, journaledVersion.digest());
      return;
    }
    ByteBuffer payload = batchPayload.slice();
    BatchHeader header = BatchHeader.readFrom(payload);
    retryTable.setServiceMillis(header.serviceMillis());
    for (long txid = firstTxid; txid <= lastTxid; txid++) {
      int length = applyOutcome(payload);
      store.applyDeferred(payload, payload.position(), length);
      payload.position(payload.position() + length);
    }
    for (int count = 0; count < header.evictionCount(); count++) {
      retryTable.evictOldestOutcome();
    }
    if (header.expiryCutoffMillis() > 0) {
      retryTable.expireClients(header.expiryCutoffMillis());
    }
    journaledVersion = new StateVersion(lastTxid, header.digest());
  }

  /** Publishes the replayed batches. Returns whether the digest equals the journaled one. */
  public boolean publishReplayedBatches() {
    if (journaledVersion.txid() > committedVersion.txid()) {
      publishVersion(sealVersion(journaledVersion.txid()));
    }
    return committedVersion.equals(journaledVersion);
  }

  /** Operator override: treats the local state as correct although its digest differs. */
  public void acceptLocalDigest() {
    publishReplayedBatches();
    journaledVersion = committedVersion;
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
    return new StateSnapshot(journaledVersion, store.pinSnapshot(), retryTable.pinSnapshot());
  }

  /** Any thread, once the sequencer has stopped. */
  @Override
  public void close() {
    store.close();
  }

  /**
   * Records the outcome of the edit at the buffer's position, advances to the edit's primitives and
   * returns their length.
   */
  int applyOutcome(ByteBuffer edit) {
    if (edit.get() == BatchHeader.EDIT_WITH_CALL) {
      ClientKey key = ClientKey.readFrom(edit);
      int callId = edit.getInt();
      int outcomeLength = edit.getChar();
      retryTable.recordOutcome(key, callId, edit, edit.position(), outcomeLength);
      edit.position(edit.position() + outcomeLength);
    }
    return edit.getInt();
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
    store.publish(version.txid());
    committedVersion = version;
  }
}
