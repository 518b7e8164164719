package io.qjfs.server.pipeline;

import io.qjfs.common.Epochs;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.Change;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.server.dispatch.ActionObserver;
import io.qjfs.server.dispatch.ActivityFlags;
import io.qjfs.server.dispatch.CallExecutor;
import io.qjfs.server.dispatch.CallForwarder;
import io.qjfs.server.dispatch.CallObserver;
import io.qjfs.server.dispatch.JournalLink;
import io.qjfs.server.dispatch.LongReadWorker;
import io.qjfs.server.dispatch.PendingChange;
import io.qjfs.server.dispatch.RequestHandler;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.StandbyReads;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.state.ReplayGroup;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateRestartPoint;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.server.state.StateVersion;
import io.qjfs.store.inode.NamespaceView;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connects the event loops, the sequencer and the journal client. It has no threads of its own.
 * Create the handlers and the journal client (with this object as its listener), then call {@link
 * #start}. The methods are thread-safe.
 */
public final class RequestPipeline implements JournalListener {
  private static final long TICK_MILLIS = 100;

  private final ReplicatedState state;
  private final ClientMethods methods;
  private final TaskScheduler sequencerThread;
  private final RebuildListener listener;
  private final JournalLink journal;
  private final ActivityFlags activity = new ActivityFlags();
  private final List<RequestHandler> handlers = new CopyOnWriteArrayList<>();
  private final List<TaskScheduler> eventLoops = new CopyOnWriteArrayList<>();
  private final AtomicInteger pendingProbeCount = new AtomicInteger();
  private final Sequencer sequencer;
  private volatile boolean isReadyForStandbyReads;
  private volatile boolean hasReadyStandby;

  /** Confined to the journal executor. */
  private @Nullable ReplayGroup lastReplayGroup;

  /**
   * Creates the pipeline of a standby.
   *
   * @param clock supplies the timestamps in edits; no timeout depends on it
   * @param roleListener runs on the sequencer, before {@link #getRole} or any call sees the role
   */
  public RequestPipeline(
      ReplicatedState state,
      ClientMethods methods,
      TaskScheduler sequencerThread,
      InstantSource clock,
      Consumer<ServerRole> roleListener,
      ActionObserver actionListener,
      RebuildListener listener) {
    this.state = state;
    this.methods = methods;
    this.sequencerThread = sequencerThread;
    this.listener = listener;
    journal = new JournalLink(() -> state.getCommittedVersion().txid(), sequencerThread);
    sequencer =
        new Sequencer(
            state,
            methods,
            clock,
            sequencerThread,
            journal,
            handlers,
            roleListener,
            actionListener,
            listener);
  }

  /** Returns the handler for the calls of one event loop, whose longest reads run on worker. */
  public RpcHandler createHandler(
      TaskScheduler eventLoop,
      TaskScheduler worker,
      CallObserver observer,
      CallForwarder forwarder) {
    Function<TaskScheduler, CallExecutor> executorFactory =
        thread ->
            new CallExecutor(thread, state.getStore().newReader(), methods.newContext(), observer);
    var standbyReads =
        new StandbyReads(
            eventLoop,
            journal,
            () -> isReadyForStandbyReads,
            state::isDiverged,
            () -> hasReadyStandby);
    RequestHandler handler =
        new RequestHandler(
            eventLoop,
            methods,
            executorFactory.apply(eventLoop),
            new LongReadWorker(worker, executorFactory.apply(worker)),
            journal,
            this::submitChanges,
            activity,
            forwarder,
            standbyReads);
    handlers.add(handler);
    watchEventLoop(eventLoop);
    return handler;
  }

  /** Makes the renewal of the lease depend on the progress of {@code eventLoop}. */
  public void watchEventLoop(TaskScheduler eventLoop) {
    eventLoops.add(eventLoop);
  }

  /** Around a handover a retried call is no sign of a failed active, so a standby holds none. */
  public void rejectRetriesFor(Duration duration) {
    handlers.forEach(handler -> handler.submitRetryRejection(duration.toNanos()));
  }

  /** Starts tailing after the loaded state, and permits claims. */
  public void start(JournalClient journalClient, Executor journalExecutor) {
    LogPosition applied = state.getJournaledPosition();
    long usedIncarnation = IdFloors.findUsedIncarnation(state.getStore().getLatestView());
    journal.bindClient(journalClient, journalExecutor);
    journal.submitCall(
        client -> {
          client.reportUsedIncarnation(usedIncarnation);
          client.start(applied);
          client.setEligible(true);
        });
    sequencerThread.execute(this::handleTick);
  }

  public ServerRole getRole() {
    return sequencer.getRole();
  }

  public boolean isActive() {
    return getRole() instanceof ServerRole.Active;
  }

  /** Returns whether clients' changes did not fit in the last batch. */
  public boolean hasChangeBacklog() {
    return sequencer.hasChangeBacklog();
  }

  public boolean hasDigestMismatch() {
    return sequencer.hasDigestMismatch();
  }

  /** Queues changes of the server itself. They are dropped unless the server is the active. */
  public void submitBackgroundChanges(List<Change> changes) {
    submitChanges(changes.stream().map(PendingChange.Background::new).toList());
  }

  /** Completes when a round sent after this call confirms epoch; fails if the epoch has ended. */
  public CompletableFuture<Long> confirmEpoch(long epoch) {
    CompletableFuture<Long> confirmation = new CompletableFuture<>();
    journal.submitConfirm(
        epoch,
        isConfirmed -> {
          if (isConfirmed) {
            confirmation.complete(epoch);
          } else {
            confirmation.completeExceptionally(
                new IllegalStateException("Not active in epoch=" + epoch));
          }
        });
    return confirmation;
  }

  /** While false, a standby sends readers elsewhere without a round. Affects no promise. */
  public void setReadyForStandbyReads(boolean isReady) {
    isReadyForStandbyReads = isReady;
  }

  /** While true, the active sends its former standby readers elsewhere. Affects no promise. */
  public void setHasReadyStandby(boolean isReady) {
    hasReadyStandby = isReady;
  }

  /** Pins the committed version. The caller closes the snapshot. */
  public CompletableFuture<StateSnapshot> pinSnapshot() {
    return pinSnapshot(() -> {});
  }

  /** Also runs {@code action} on the sequencer, before any later version is published. */
  public CompletableFuture<StateSnapshot> pinSnapshot(Runnable action) {
    return pinVersion(ReplicatedState::pinSnapshot, action);
  }

  /** Like {@link #pinSnapshot(Runnable)}, for the next process. */
  public CompletableFuture<StateRestartPoint> pinRestartPoint(RecordLog rowLog, Runnable action) {
    return pinVersion(published -> published.pinRestartPoint(rowLog), action);
  }

  private <T> CompletableFuture<T> pinVersion(
      Function<ReplicatedState, T> pinner, Runnable action) {
    // Unlike supplyAsync, this lets a violated invariant reach the sequencer's executor.
    CompletableFuture<T> snapshot = new CompletableFuture<>();
    sequencerThread.execute(
        () -> {
          T pinned = pinner.apply(sequencer.getPublishedState());
          action.run();
          snapshot.complete(pinned);
        });
    return snapshot;
  }

  /** Treats a recomputed digest that differs from the journaled one like a mismatch in replay. */
  public void reportDigestMismatch(StateVersion recomputedVersion) {
    sequencerThread.execute(() -> sequencer.handleDigestMismatch(recomputedVersion));
  }

  /** Operator override: permits promotion although the digest differs from the journaled one. */
  public void ignoreDigestMismatch() {
    sequencerThread.execute(sequencer::ignoreDigestMismatch);
  }

  /**
   * Starts a higher incarnation if storage nodes have reported a block ID or stamp that was never
   * allocated in this one. It stems from a rollback of which nothing else is left, such as an
   * earlier restore of the same backup. The confirm round excludes that a successor allocated it.
   */
  public void checkReportedIds(long epoch, long blockId, long generationStamp) {
    if (Epochs.getIncarnation(epoch) == 0) {
      return;
    }
    sequencerThread.execute(
        () -> {
          NamespaceView view = state.getStore().getLatestView();
          if (new IdFloors(Epochs.getIncarnation(epoch)).areReachedIn(view)
              && (blockId > view.getLastBlockId()
                  || generationStamp > view.getLastGenerationStamp())) {
            endIncarnationIfActive(epoch, IdFloors.findIncarnation(blockId, generationStamp));
          }
        });
  }

  private void endIncarnationIfActive(long epoch, long usedIncarnation) {
    journal.submitConfirm(
        epoch,
        isConfirmed -> {
          if (isConfirmed) {
            journal.submitCall(
                client -> {
                  client.reportUsedIncarnation(usedIncarnation);
                  client.endIncarnation(epoch);
                });
          }
        });
  }

  @Override
  public void onEdits(List<Batch> batches) {
    if (lastReplayGroup == null || !lastReplayGroup.tryAddBatches(batches)) {
      ReplayGroup group = state.prepareReplay(batches);
      lastReplayGroup = group;
      sequencerThread.execute(() -> sequencer.replayBatches(group));
    }
  }

  @Override
  public void onActive(long epoch, long lastTxid) {
    // Edits of a later epoch must not overtake the role changes.
    lastReplayGroup = null;
    journal.beginEpoch(epoch);
    sequencerThread.execute(() -> sequencer.becomeActive(epoch, lastTxid));
    journal.recordCommit(lastTxid);
  }

  @Override
  public void onCommit(long epoch, long txid) {
    sequencerThread.execute(() -> sequencer.commitBatches(txid));
    journal.recordCommit(txid);
  }

  @Override
  public void onConfirm(long epoch, long requestSequence) {
    journal.confirmRequests(requestSequence);
  }

  @Override
  public void onStandbyConfirm(long requestSequence, boolean isCurrent) {
    journal.completeStandbyRequests(requestSequence, isCurrent);
  }

  @Override
  public void onHandover() {
    handlers.forEach(RequestHandler::submitHandover);
  }

  @Override
  public void onStepDown(long epoch, long commitTxid, long lastSentTxid) {
    sequencerThread.execute(() -> sequencer.stepDown(lastSentTxid));
    journal.endEpoch();
  }

  @Override
  public void onActiveSuspected(boolean suspected) {
    sequencerThread.execute(() -> sequencer.setActiveSuspected(suspected));
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    sequencerThread.execute(() -> listener.onEditsPurged(purgedTxid));
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    sequencerThread.execute(() -> listener.onRolledBack(rollback));
  }

  private void submitChanges(List<? extends PendingChange> changes) {
    sequencerThread.execute(() -> sequencer.addChanges(changes));
  }

  /** The lease is renewed only while a probe passes through the sequencer and every event loop. */
  private void handleTick() {
    sequencer.addServiceTime(TICK_MILLIS);
    // Without changes, nothing else would free what restart points and checkpoints have retained.
    state.getStore().freeRetainedMemory();
    journal.submitCall(activity::reportTo);
    long usedIncarnation = IdFloors.findUsedIncarnation(state.getStore().getLatestView());
    journal.submitCall(client -> client.reportUsedIncarnation(usedIncarnation));
    if (pendingProbeCount.compareAndSet(0, eventLoops.size())) {
      eventLoops.forEach(eventLoop -> eventLoop.execute(this::completeProbe));
    }
    sequencerThread.scheduleTask(this::handleTick, TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
  }

  private void completeProbe() {
    if (pendingProbeCount.decrementAndGet() == 0) {
      journal.submitCall(JournalClient::reportProgress);
    }
  }
}
