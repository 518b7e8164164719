package io.qjfs.server.pipeline;

import io.qjfs.namespace.CallContext;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.EditBatch;
import io.qjfs.server.state.ReplicatedState;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The changes of one epoch on the active: queued, then applied in a batch that waits for its
 * commit, then answered. Runs on the sequencer.
 */
final class ChangeQueue {
  /** Bounds the time for which one batch delays commit notifications. */
  private static final int MAX_BATCH_EDITS = 128;

  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** With this many batches uncommitted, changes accumulate until they fill a batch. */
  private static final int MAX_PARTIAL_BATCHES = 4;

  private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

  private record UncommittedBatch(EditBatch batch, List<PlannedCall> calls) {}

  private final ReplicatedState state;
  private final InstantSource clock;
  private final Consumer<EditBatch> journalAppender;
  private final BatchWriter batchWriter;
  private final ChangePlanner planner;

  /** Bounded by the RPC server's limit on outstanding calls. */
  private final ArrayDeque<PendingChange> queuedChanges = new ArrayDeque<>();

  private final ArrayDeque<UncommittedBatch> uncommittedBatches = new ArrayDeque<>();
  private long uncommittedBytes;
  private long unrecordedServiceMillis;

  /** The store rejected an edit. Its batch is rolled back once the earlier ones have committed. */
  private boolean needsRollback;

  ChangeQueue(
      ReplicatedState state,
      CallContext context,
      InstantSource clock,
      Consumer<EditBatch> journalAppender) {
    this.state = state;
    this.clock = clock;
    this.journalAppender = journalAppender;
    batchWriter = new BatchWriter(state);
    planner = new ChangePlanner(state, batchWriter, context);
  }

  void addChanges(List<? extends PendingChange> changes) {
    queuedChanges.addAll(changes);
  }

  void addServiceTime(long millis) {
    unrecordedServiceMillis += millis;
  }

  boolean canWriteBatch() {
    if (queuedChanges.isEmpty() || uncommittedBytes > MAX_UNCOMMITTED_BYTES) {
      return false;
    }
    return needsRollback
        ? uncommittedBatches.isEmpty()
        : uncommittedBatches.size() < MAX_PARTIAL_BATCHES
            || queuedChanges.size() >= MAX_BATCH_EDITS;
  }

  /** Plans and applies the next queued changes, and appends them to the journal as one batch. */
  void writeBatch() {
    if (needsRollback) {
      state.rollback();
      needsRollback = false;
    }
    batchWriter.beginBatch(unrecordedServiceMillis);
    unrecordedServiceMillis = 0;
    long timeMillis = clock.millis();
    List<PlannedCall> calls = new ArrayList<>();
    int editCount = 0;
    for (PendingChange pending : queuedChanges) {
      try {
        switch (pending) {
          case PendingChange.FromClient request ->
              calls.add(new PlannedCall(request, planner.planCall(request, timeMillis)));
          case PendingChange.Background _ ->
              planner.planBackgroundChange(pending.change(), timeMillis);
        }
      } catch (RuntimeException e) {
        planner.rejectChange(pending.change(), CallFailures.toRemoteError(e));
        needsRollback = true;
        return;
      }
      if (++editCount == MAX_BATCH_EDITS || batchWriter.getSizeBytes() >= MAX_BATCH_BYTES) {
        break;
      }
    }
    EditBatch batch = batchWriter.sealBatch();
    for (; editCount > 0; editCount--) {
      queuedChanges.remove();
    }
    planner.clearRejectedChanges();
    uncommittedBatches.add(new UncommittedBatch(batch, calls));
    uncommittedBytes += batch.payload().capacity();
    journalAppender.accept(batch);
  }

  /** Publishes the batches through txid, and only then releases their replies. */
  void commitBatches(long txid) {
    state.commitBatches(txid);
    Map<RequestHandler, List<PlannedCall>> callsByHandler = new LinkedHashMap<>();
    while (!uncommittedBatches.isEmpty()
        && uncommittedBatches.element().batch().getLastTxid() <= txid) {
      UncommittedBatch committed = uncommittedBatches.remove();
      uncommittedBytes -= committed.batch().payload().capacity();
      for (PlannedCall call : committed.calls()) {
        callsByHandler.computeIfAbsent(call.request().handler(), _ -> new ArrayList<>()).add(call);
      }
    }
    callsByHandler.forEach(RequestHandler::submitReplies);
  }

  /**
   * Ends the epoch. An edit through lastSentTxid may still commit in a later epoch, so its call
   * gets no reply and its connection is closed. The other calls had no effect.
   */
  void abortChanges(long lastSentTxid) {
    state.rollback();
    for (UncommittedBatch uncommitted : uncommittedBatches) {
      for (PlannedCall call : uncommitted.calls()) {
        if (uncommitted.batch().firstTxid() <= lastSentTxid) {
          call.request().handler().submitDisconnect(call.request().call());
        } else {
          returnChange(call.request());
        }
      }
    }
    queuedChanges.forEach(ChangeQueue::returnChange);
  }

  /** Passes a change that had no effect back to its handler, which holds or rejects it. */
  static void returnChange(PendingChange pending) {
    if (pending instanceof PendingChange.FromClient request) {
      request.handler().submitRedispatch(request.call());
    }
  }
}
