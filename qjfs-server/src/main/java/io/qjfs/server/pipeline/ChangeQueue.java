package io.qjfs.server.pipeline;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.server.dispatch.ActionObserver;
import io.qjfs.server.dispatch.ActionObserver.PendingAction;
import io.qjfs.server.dispatch.PendingChange;
import io.qjfs.server.dispatch.PlannedCall;
import io.qjfs.server.dispatch.RequestHandler;
import io.qjfs.server.retry.RetryLookup;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.EditBatch;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.store.tree.NamespacePrefetcher;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The changes of one epoch on the active: queued, then applied in a batch that waits for its
 * commit, then answered. Runs on the sequencer.
 */
final class ChangeQueue {
  /** Bounds the time for which one batch delays commit notifications. */
  private static final int MAX_BATCH_EDITS = 128;

  private static final long MAX_BATCH_NANOS = 1_000_000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int PREFETCH_GROUP_SIZE = 32;

  /** With this many batches uncommitted, changes accumulate until they fill a batch. */
  private static final int MAX_PARTIAL_BATCHES = 4;

  /** They do not accumulate for longer, or they would miss the next sync of a slow disk. */
  private static final long MAX_BATCH_INTERVAL_NANOS = 250_000;

  private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

  /** A small edit can queue an event for each block of a file, or retain a large open file. */
  private static final int MAX_UNPUBLISHED_HEAP_BYTES = 8 << 20;

  /** Queue length from which the calls of closed connections are removed. */
  private static final int MIN_PURGE_THRESHOLD = 16_384;

  /** The calls are grouped while they are planned, when they are still in this core's cache. */
  private record UncommittedBatch(
      EditBatch batch,
      Map<RequestHandler, List<PlannedCall>> callsByHandler,
      List<PendingAction> actions) {}

  private final long epoch;
  private final ReplicatedState state;
  private final InstantSource clock;
  private final LongSupplier nanoClock;
  private final Consumer<EditBatch> journalAppender;
  private final ActionObserver actionObserver;
  private final BatchWriter batchWriter;
  private final ChangePlanner planner;

  /** The changes of the next batch. Only the server's own changes can make it longer. */
  private final ArrayDeque<PendingChange> queuedChanges = new ArrayDeque<>();

  /** Bounded by the RPC server's limit on the outstanding calls of open connections. */
  private final ChangeBacklog backlog = new ChangeBacklog();

  private final ArrayDeque<UncommittedBatch> uncommittedBatches = new ArrayDeque<>();

  /** Retries whose originals are in uncommittedBatches. */
  private final List<PendingChange> waitingRetries = new ArrayList<>();

  private final long[] keyHashes = new long[PREFETCH_GROUP_SIZE];

  /** Written so that the compiler keeps the prefetching loads. */
  int prefetchedSum;

  private int purgeThreshold = MIN_PURGE_THRESHOLD;
  private long uncommittedBytes;
  private long lastBatchNanos;
  private long unrecordedServiceMillis;

  /** The store rejected an edit. Its batch is rolled back once the earlier ones have committed. */
  private boolean needsRollback;

  ChangeQueue(
      long epoch,
      ReplicatedState state,
      CallContext context,
      MemoryAdmission admission,
      InstantSource clock,
      LongSupplier nanoClock,
      ActionObserver actionObserver,
      Consumer<EditBatch> journalAppender) {
    this.actionObserver = actionObserver;
    this.epoch = epoch;
    this.state = state;
    this.clock = clock;
    this.nanoClock = nanoClock;
    this.journalAppender = journalAppender;
    batchWriter = new BatchWriter(state);
    planner = new ChangePlanner(state, batchWriter, context, admission);
  }

  void addChanges(List<? extends PendingChange> changes) {
    for (PendingChange pending : changes) {
      if (!(pending instanceof PendingChange.FromClient request)) {
        queuedChanges.add(pending);
      } else if (!handleRetry(request)) {
        queueRequest(request);
      }
    }
    if (backlog.getSize() >= purgeThreshold) {
      backlog.removeChanges(ChangeQueue::isAbandoned);
      purgeThreshold = Math.max(MIN_PURGE_THRESHOLD, 2 * backlog.getSize());
    }
  }

  private void queueRequest(PendingChange.FromClient request) {
    if (backlog.getSize() == 0 && queuedChanges.size() < MAX_BATCH_EDITS) {
      queuedChanges.add(request);
    } else {
      backlog.addChange(request);
    }
  }

  /**
   * Returns whether the call is a retry whose original has an outcome. Such a call needs no commit
   * of its own, so it is answered even while commits take longer than the client's timeout.
   */
  private boolean handleRetry(PendingChange.FromClient request) {
    long serviceMillis = state.getRetryTable().getServiceMillis() + unrecordedServiceMillis;
    if (!request.isRetry()
        || !(planner.findCall(request, serviceMillis) instanceof RetryLookup.Recorded original)) {
      return false;
    }
    if (original.isCommitted()) {
      request
          .handler()
          .submitRetryHit(planner.planRepeatedReply(request, original.outcome()), epoch);
    } else {
      waitingRetries.add(request);
    }
    return true;
  }

  private static boolean isAbandoned(PendingChange pending) {
    return pending instanceof PendingChange.FromClient request
        && !request.call().rpc().isConnectionOpen();
  }

  void addServiceTime(long millis) {
    if (unrecordedServiceMillis > 0) {
      // No batch since the last tick. The RPC server's byte budget excludes closed connections.
      queuedChanges.removeIf(ChangeQueue::isAbandoned);
      backlog.removeChanges(ChangeQueue::isAbandoned);
      waitingRetries.removeIf(ChangeQueue::isAbandoned);
    }
    unrecordedServiceMillis += millis;
  }

  boolean hasBacklog() {
    return backlog.getSize() > 0;
  }

  boolean canWriteBatch(long nowNanos) {
    int changeCount = queuedChanges.size() + backlog.getSize();
    if (changeCount == 0
        || uncommittedBytes > MAX_UNCOMMITTED_BYTES
        || (!uncommittedBatches.isEmpty() && exceedsUnpublishedHeap())) {
      return false;
    }
    return needsRollback
        ? uncommittedBatches.isEmpty()
        : uncommittedBatches.size() < MAX_PARTIAL_BATCHES
            || changeCount >= MAX_BATCH_EDITS
            || nowNanos - lastBatchNanos >= MAX_BATCH_INTERVAL_NANOS;
  }

  /** Plans and applies the next queued changes, and appends them to the journal as one batch. */
  void writeBatch(long nowNanos) {
    lastBatchNanos = nowNanos;
    if (needsRollback) {
      state.rollback();
      needsRollback = false;
    }
    batchWriter.beginBatch(unrecordedServiceMillis);
    unrecordedServiceMillis = 0;
    long timeMillis = clock.millis();
    Map<RequestHandler, List<PlannedCall>> calls = new LinkedHashMap<>();
    List<ServerAction> actions = new ArrayList<>();
    int editCount = 0;
    backlog.fillBatch(queuedChanges, MAX_BATCH_EDITS, nowNanos);
    long planStartNanos = nowNanos;
    Iterator<PendingChange> prefetchCursor = queuedChanges.iterator();
    for (PendingChange pending : queuedChanges) {
      if (editCount % PREFETCH_GROUP_SIZE == 0) {
        prefetchGroup(prefetchCursor);
        planStartNanos = nanoClock.getAsLong();
      }
      try {
        switch (pending) {
          case PendingChange.FromClient request ->
              calls
                  .computeIfAbsent(request.handler(), _ -> new ArrayList<>())
                  .add(planner.planCall(request, timeMillis));
          case PendingChange.Background _ ->
              actions.addAll(planner.planBackgroundChange(pending.change(), timeMillis));
        }
      } catch (RuntimeException e) {
        planner.rejectChange(pending.change(), e);
        needsRollback = true;
        return;
      }
      long planEndNanos = nanoClock.getAsLong();
      backlog.recordDuration(pending, planEndNanos - planStartNanos);
      planStartNanos = planEndNanos;
      if (++editCount == MAX_BATCH_EDITS
          || planEndNanos - nowNanos >= MAX_BATCH_NANOS
          || batchWriter.getSizeBytes() >= MAX_BATCH_BYTES
          || exceedsUnpublishedHeap()) {
        break;
      }
    }
    EditBatch batch = batchWriter.sealBatch();
    for (; editCount > 0; editCount--) {
      queuedChanges.remove();
    }
    backlog.returnChanges(queuedChanges);
    planner.clearRejectedChanges();
    uncommittedBatches.add(
        new UncommittedBatch(
            batch,
            calls,
            actions.isEmpty()
                ? List.of()
                : actions.stream().map(actionObserver::beginAction).toList()));
    uncommittedBytes += batch.payload().capacity();
    journalAppender.accept(batch);
  }

  private boolean exceedsUnpublishedHeap() {
    return state.getStore().getMemoryUsage().getUnpublishedBytes() > MAX_UNPUBLISHED_HEAP_BYTES;
  }

  private void prefetchGroup(Iterator<PendingChange> changes) {
    PendingChange[] group = new PendingChange[PREFETCH_GROUP_SIZE];
    int changeCount = 0;
    int keyCount = 0;
    while (changeCount < PREFETCH_GROUP_SIZE && changes.hasNext()) {
      group[changeCount++] = changes.next();
    }
    // No branch here depends on the method, so that the loads of all changes overlap.
    for (int i = 0; i < changeCount; i++) {
      prefetchedSum += group[i].change().getClass().getModifiers();
      if (group[i] instanceof PendingChange.FromClient request) {
        keyHashes[keyCount++] = request.clientKey().computeLocalHash();
      }
    }
    state.getRetryTable().prefetchClients(keyHashes, keyCount);
    NamespacePrefetcher prefetcher = state.getStore().getPrefetcher();
    for (int i = 0; i < changeCount; i++) {
      group[i].change().addPrefetchHints(prefetcher);
    }
    prefetcher.prefetchAll();
  }

  /** Publishes the batches through txid, and only then releases their replies. */
  void commitBatches(long txid) {
    state.commitBatches(txid);
    while (!uncommittedBatches.isEmpty()
        && uncommittedBatches.element().batch().getLastTxid() <= txid) {
      UncommittedBatch committed = uncommittedBatches.remove();
      uncommittedBytes -= committed.batch().payload().capacity();
      committed.actions().forEach(action -> action.finishAction(true));
      committed.callsByHandler().forEach(RequestHandler::submitReplies);
    }
    if (!waitingRetries.isEmpty()) {
      List<PendingChange> retries = List.copyOf(waitingRetries);
      waitingRetries.clear();
      addChanges(retries);
    }
  }

  /**
   * Ends the epoch. An edit through lastSentTxid may still commit in a later epoch, so its call
   * gets no reply and its connection is closed. The other calls had no effect.
   */
  void abortChanges(long lastSentTxid) {
    state.rollback();
    for (UncommittedBatch uncommitted : uncommittedBatches) {
      uncommitted.actions().forEach(action -> action.finishAction(false));
      for (PlannedCall call :
          uncommitted.callsByHandler().values().stream().flatMap(List::stream).toList()) {
        if (uncommitted.batch().firstTxid() <= lastSentTxid) {
          call.request().handler().submitDisconnect(call.request());
        } else {
          returnChange(call.request());
        }
      }
    }
    queuedChanges.forEach(ChangeQueue::returnChange);
    backlog.removeChanges(_ -> true).forEach(ChangeQueue::returnChange);
    waitingRetries.forEach(ChangeQueue::returnChange);
  }

  /** Passes a change that had no effect back to its handler, which holds or rejects it. */
  static void returnChange(PendingChange pending) {
    if (pending instanceof PendingChange.FromClient request) {
      request.handler().submitRedispatch(request);
    }
  }
}
