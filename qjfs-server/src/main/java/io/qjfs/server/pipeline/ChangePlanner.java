package io.qjfs.server.pipeline;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.CallFailures;
import io.qjfs.server.dispatch.OutcomeCodec;
import io.qjfs.server.dispatch.PendingChange;
import io.qjfs.server.retry.RetryLookup;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns each change into exactly one edit of the open batch. Runs on the sequencer. */
final class ChangePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(ChangePlanner.class);
  private static final int MAX_EDIT_BYTES = Batch.MAX_PAYLOAD_BYTES / 2;
  private static final ByteBuffer NO_PRIMITIVES = ByteBuffer.allocate(0);

  private final ReplicatedState state;
  private final BatchWriter batch;
  private final CallContext context;
  private final MemoryAdmission admission;
  private final EditBuilder edit = new EditBuilder();
  private final IdentityHashMap<Change, RemoteError> rejectedChanges = new IdentityHashMap<>();

  ChangePlanner(
      ReplicatedState state, BatchWriter batch, CallContext context, MemoryAdmission admission) {
    this.state = state;
    this.batch = batch;
    this.context = context;
    this.admission = admission;
  }

  /**
   * Returns the outcome of the call. A duplicate whose original was still queued gets an empty
   * edit: its commit proves that the original has committed, and that a majority accepted this
   * epoch after the duplicate arrived.
   */
  byte[] planCall(PendingChange.FromClient request, long timeMillis) {
    int callId = request.callId();
    return switch (state.getRetryTable().findCall(request.clientKey(), callId, request.isRetry())) {
      case RetryLookup.Absent.NEW_CALL -> executeCall(request, timeMillis);
      case RetryLookup.Recorded(byte[] outcome, _) -> addEmptyEdit(outcome);
      case RetryLookup.Absent.POSSIBLY_EVICTED ->
          refuseCall(
              ErrorType.IO,
              "Outcome unknown: callId=%d is older than the retry table's outcomes for this client"
                  .formatted(callId));
      case RetryLookup.Absent.NEW_CLIENT -> executeFirstCall(request, timeMillis);
    };
  }

  void planBackgroundChange(Change change, long timeMillis) {
    try {
      planEdit(change, timeMillis);
      batch.addEdit(edit.getPrimitives());
    } catch (RemoteError error) {
      LOG.info("Skipped a background change: {}", error.getMessage());
      batch.addEdit(NO_PRIMITIVES);
    }
  }

  /** Makes failure the outcome of a change whose edit the store has rejected. */
  void rejectChange(Change change, RuntimeException failure) {
    if (rejectedChanges.put(change, CallFailures.toRemoteError(failure)) != null) {
      // Another rollback would repeat the same batch without end.
      throw new IllegalStateException("Cannot apply an edit without primitives", failure);
    }
  }

  void clearRejectedChanges() {
    if (!rejectedChanges.isEmpty()) {
      rejectedChanges.clear();
    }
  }

  private byte[] executeFirstCall(PendingChange.FromClient request, long timeMillis) {
    RetryTable retryTable = state.getRetryTable();
    try {
      admission.admitClient(
          request.call().rpc().getCaller().user(),
          retryTable.getUserRecordBytes(request.clientKey()),
          retryTable.getFreeRecordBytes(),
          RetryTable.CLIENT_RECORD_BYTES);
    } catch (RemoteError refusal) {
      // The refusal cannot be recorded, so a delayed earlier attempt may still be executed.
      return refuseCall(
          ErrorType.IO, (request.isRetry() ? "Outcome unknown: " : "") + refusal.getMessage());
    }
    return executeCall(request, timeMillis);
  }

  private byte[] executeCall(PendingChange.FromClient request, long timeMillis) {
    byte[] outcome;
    ByteBuffer primitives;
    try {
      outcome =
          OutcomeCodec.encodeResult(request.methodName(), planEdit(request.change(), timeMillis));
      admission.admitEdit(
          edit.getCost(), () -> context.isSuperuser(request.call().rpc().getCaller()));
      primitives = edit.getPrimitives();
    } catch (RemoteError error) {
      outcome =
          state.getRetryTable().exceedsMeanOutcomeSize()
              ? OutcomeCodec.encodeShortError(error)
              : OutcomeCodec.encodeError(error);
      primitives = NO_PRIMITIVES;
    }
    batch.addCallEdit(request.clientKey(), request.callId(), outcome, primitives);
    return outcome;
  }

  private byte[] planEdit(Change change, long timeMillis) throws RemoteError {
    RemoteError rejection = rejectedChanges.isEmpty() ? null : rejectedChanges.get(change);
    if (rejection != null) {
      throw rejection;
    }
    NamespaceView view = state.getStore().getLatestView();
    context.reset(view, false);
    byte[] result;
    try {
      result = change.plan(context, timeMillis, edit.reset(view));
    } catch (RuntimeException e) {
      throw CallFailures.toRemoteError(e);
    }
    if (edit.getSizeBytes() > MAX_EDIT_BYTES
        || result.length > RetryTable.MAX_OUTCOME_BYTES - Character.BYTES) {
      throw new RemoteError(
          ErrorType.IO,
          "The change is too large: editBytes=%d, outcomeBytes=%d"
              .formatted(edit.getSizeBytes(), result.length));
    }
    return result;
  }

  private byte[] refuseCall(ErrorType type, String message) {
    return addEmptyEdit(OutcomeCodec.encodeError(new RemoteError(type, message)));
  }

  private byte[] addEmptyEdit(byte[] outcome) {
    batch.addEdit(NO_PRIMITIVES);
    return outcome;
  }
}
