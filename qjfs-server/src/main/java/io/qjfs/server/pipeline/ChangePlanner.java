package io.qjfs.server.pipeline;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.CallFailures;
import io.qjfs.server.dispatch.OutcomeCodec;
import io.qjfs.server.dispatch.PendingChange;
import io.qjfs.server.dispatch.PlannedCall;
import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RequestFingerprint;
import io.qjfs.server.retry.RetryLookup;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns each change into an edit of the open batch. Runs on the sequencer. */
final class ChangePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(ChangePlanner.class);
  private static final int MAX_EDIT_BYTES = Batch.MAX_PAYLOAD_BYTES / 2;
  private static final ByteBuffer NO_PRIMITIVES = ByteBuffer.allocate(0);

  private final ReplicatedState state;
  private final BatchWriter batch;
  private final CallContext context;
  private final RetryMatcher matcher;
  private final MemoryAdmission admission;
  private final EditBuilder edit = new EditBuilder();
  private final IdentityHashMap<Change, RemoteError> rejectedChanges = new IdentityHashMap<>();

  ChangePlanner(
      ReplicatedState state, BatchWriter batch, CallContext context, MemoryAdmission admission) {
    this.state = state;
    this.batch = batch;
    this.context = context;
    this.admission = admission;
    matcher = new RetryMatcher(state.getRetryTable());
  }

  RetryLookup findCall(PendingChange.FromClient request, long serviceMillis) {
    return matcher.matchCall(request, serviceMillis).lookup();
  }

  /**
   * Returns the outcome of the call. A duplicate whose original was still queued gets an empty
   * edit: its commit proves that the original has committed, and that a majority accepted this
   * epoch after the duplicate arrived.
   */
  PlannedCall planCall(PendingChange.FromClient request, long timeMillis) {
    RetryMatcher.Match match = matcher.matchCall(request, state.getRetryTable().getServiceMillis());
    byte[] outcome = planOutcome(request, match, timeMillis);
    return match.lookup() instanceof RetryLookup.Recorded
        ? planRepeatedReply(request, outcome)
        : new PlannedCall(request, outcome, null);
  }

  /** Plans the reply to a call that has a recorded outcome. */
  PlannedCall planRepeatedReply(PendingChange.FromClient request, byte[] outcome) {
    RpcCall rpc = request.call().rpc();
    try {
      byte[] result = OutcomeCodec.decodeResult(request.methodName(), outcome);
      ChangeMethod.ReplyWriter replyWriter =
          ((ChangeMethod) request.call().method())
              .retryPolicy()
              .selectWriter(
                  state.getStore().getLatestView(), rpc.getCaller(), rpc.getRequest(), result);
      return new PlannedCall(request, outcome, replyWriter);
    } catch (RemoteError | RuntimeException e) {
      return new PlannedCall(
          request, OutcomeCodec.encodeError(CallFailures.toRemoteError(e)), null);
    }
  }

  private byte[] planOutcome(
      PendingChange.FromClient request, RetryMatcher.Match match, long timeMillis) {
    int callId = request.callId();
    return switch (match.lookup()) {
      case RetryLookup.Absent.NEW_CALL -> executeCall(request, match.key(), timeMillis);
      case RetryLookup.Recorded(byte[] outcome, _) -> addEmptyEdit(outcome);
      case RetryLookup.Absent.POSSIBLY_EVICTED ->
          refuseCall(
              ErrorType.IO,
              "Outcome unknown: callId=%d is older than the retry table's outcomes for this client"
                  .formatted(callId));
      case RetryLookup.Absent.POSSIBLY_REUSED ->
          refuseCall(
              ErrorType.IO,
              "Outcome unknown: callId=%d has an outcome that may belong to another call"
                  .formatted(callId));
      case RetryLookup.Absent.NEW_CLIENT -> executeFirstCall(request, match.key(), timeMillis);
    };
  }

  List<ServerAction> planBackgroundChange(Change change, long timeMillis) {
    try {
      planEdit(change, timeMillis);
      batch.addEdit(edit.getPrimitives());
      return change.getPlannedActions();
    } catch (RemoteError error) {
      LOG.info("Skipped a background change: {}", error.getMessage());
      batch.addEdit(NO_PRIMITIVES);
      return List.of();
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

  private byte[] executeFirstCall(
      PendingChange.FromClient request, ClientKey key, long timeMillis) {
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
    return executeCall(request, key, timeMillis);
  }

  private byte[] executeCall(PendingChange.FromClient request, ClientKey key, long timeMillis) {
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
    ClientKey outcomeKey = recordCounterJump(request) ? request.clientKey() : key;
    byte[] stamped = addStamp(outcome, request.requestHash(), request.retryCount());
    batch.addCallEdit(outcomeKey, request.callId(), stamped, primitives);
    return outcome;
  }

  /**
   * Returns whether the client's call counter has jumped. If so, adds an outcome that matches no
   * request, so that later call IDs do not map to the sequences of earlier calls.
   */
  private boolean recordCounterJump(PendingChange.FromClient request) {
    OptionalInt callId =
        state.getRetryTable().findIntermediateCallId(request.clientKey(), request.callId());
    if (request.retryCount() < 0 || callId.isEmpty()) {
      return false;
    }
    byte[] outcome = addStamp(OutcomeCodec.encodeResult("", new byte[0]), 0, 0);
    batch.addCallEdit(request.clientKey(), callId.getAsInt(), outcome, NO_PRIMITIVES);
    return true;
  }

  private byte[] addStamp(byte[] outcome, long requestHash, int retryCount) {
    return RequestFingerprint.create(
            requestHash, state.getRetryTable().getServiceMillis(), retryCount)
        .appendTo(outcome);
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
        || result.length
            > RetryTable.MAX_OUTCOME_BYTES - Character.BYTES - RequestFingerprint.SIZE_BYTES) {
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
