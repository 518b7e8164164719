package io.qjfs.server.state;

import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.replay.ReplayCost;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes the active's edits into batches, in the format of {@link BatchHeader}. Each edit is
 * applied from its encoded bytes before it can reach the journal.
 */
public final class BatchWriter {
  /**
   * Each eviction retains an undo record until the commit, so a table that exceeds a lowered limit
   * shrinks over many batches.
   */
  private static final int MAX_EXCESS_EVICTIONS = 64;

  /** The outcomes of a minute expire at once. Their eviction is spread over half a minute. */
  private static final int EXPIRIES_PER_EDIT = 2;

  private final ReplicatedState state;
  private final RetryTable retryTable;
  private final ReplayCost replayCost = new ReplayCost();
  private ByteBuffer payload = ByteBuffer.allocate(1024);
  private int editCount;
  private int lastLengthOffset;
  private long initialUndoBytes;

  public BatchWriter(ReplicatedState state) {
    this.state = state;
    this.retryTable = state.getRetryTable();
  }

  /** Starts a batch, elapsedServiceMillis of service after the previous one. */
  public void beginBatch(long elapsedServiceMillis) {
    retryTable.createSavepoint();
    retryTable.setServiceMillis(retryTable.getServiceMillis() + elapsedServiceMillis);
    payload.clear().position(BatchHeader.SIZE_BYTES);
    editCount = 0;
    initialUndoBytes = state.getStore().getMemoryUsage().getUndoBytes();
  }

  /** Adds the edit of a client call, whose outcome enters the retry table. */
  public void addCallEdit(ClientKey key, int callId, byte[] outcome, ByteBuffer primitives) {
    int editOffset = reserveBytes(ClientKey.SIZE_BYTES + outcome.length + primitives.remaining());
    key.writeTo(payload.put(BatchHeader.EDIT_WITH_CALL));
    payload.putInt(callId).putChar((char) outcome.length).put(outcome);
    finishEdit(editOffset, primitives);
  }

  /** Adds an edit that leaves the retry table unchanged. */
  public void addEdit(ByteBuffer primitives) {
    int editOffset = reserveBytes(primitives.remaining());
    payload.put(BatchHeader.EDIT_WITHOUT_CALL);
    finishEdit(editOffset, primitives);
  }

  public int getSizeBytes() {
    return payload.position();
  }

  /** Enforces the retry table's limits and seals the version. */
  public EditBatch sealBatch() {
    // An outcome takes fewer bytes in the table than in the batch, so the table cannot grow.
    int maxEvictionCount = getSizeBytes() / RetryTable.MIN_ENTRY_BYTES + MAX_EXCESS_EVICTIONS;
    int evictionCount = 0;
    while (evictionCount < maxEvictionCount
        && (retryTable.exceedsLimits()
            || (evictionCount < EXPIRIES_PER_EDIT * editCount && retryTable.hasExpiredOutcome()))) {
      retryTable.evictOldestOutcome();
      evictionCount++;
    }
    long serviceMillis = retryTable.getServiceMillis();
    long expiryCutoffMillis = retryTable.findExpiryCutoffMillis();
    if (expiryCutoffMillis > 0) {
      retryTable.expireClients(expiryCutoffMillis);
    }
    StateVersion version = state.sealUncommittedVersion(editCount);
    appendReplayMarkers();
    ByteBuffer sealed = ByteBuffer.wrap(Arrays.copyOf(payload.array(), payload.position()));
    new BatchHeader(serviceMillis, evictionCount, expiryCutoffMillis, version.digest())
        .writeTo(sealed);
    return new EditBatch(version.txid() - editCount + 1, editCount, sealed.rewind());
  }

  /** Extends the last edit. The markers change nothing, so they need not be applied. */
  private void appendReplayMarkers() {
    long undoBytes = state.getStore().getMemoryUsage().getUndoBytes() - initialUndoBytes;
    ByteBuffer markers = replayCost.createMarkers(undoBytes, getSizeBytes());
    if (markers.hasRemaining()) {
      reserveBytes(markers.remaining());
      payload.putInt(lastLengthOffset, payload.getInt(lastLengthOffset) + markers.remaining());
      payload.put(markers);
    }
  }

  /** Makes space for an edit with this many variable bytes, and returns its offset. */
  private int reserveBytes(int variableBytes) {
    int requiredBytes = payload.position() + 16 + variableBytes;
    if (requiredBytes > payload.capacity()) {
      payload = ByteBuffer.allocate(2 * requiredBytes).put(payload.flip());
    }
    return payload.position();
  }

  private void finishEdit(int editOffset, ByteBuffer primitives) {
    int length = primitives.remaining();
    lastLengthOffset = payload.position();
    payload.putInt(length).put(payload.position(), primitives, primitives.position(), length);
    EditReader.recordOutcome(payload.position(editOffset), retryTable);
    state.getStore().apply(primitives);
    EditReader.skipBytes(payload, payload.getInt());
    editCount++;
  }
}
