package io.qjfs.server.pipeline;

import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.server.dispatch.ActionObserver;
import io.qjfs.server.dispatch.JournalLink;
import io.qjfs.server.dispatch.PendingChange;
import io.qjfs.server.dispatch.RequestHandler;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.state.ReplayGroup;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of the replicated state, and the owner of the server's role. As a standby it
 * replays committed batches; as the active it runs a {@link ChangeQueue}. Only its queries may run
 * outside its executor.
 */
final class Sequencer {
  /** A standby that catches up publishes, and checks its digest, after this many edits. */
  private static final int MAX_UNPUBLISHED_EDITS = 16_384;

  private final ReplicatedState state;
  private final ClientMethods methods;
  private final InstantSource clock;
  private final TaskScheduler executor;
  private final JournalLink journal;
  private final List<RequestHandler> handlers;
  private final Consumer<ServerRole> roleListener;
  private final ActionObserver actionListener;
  private final RebuildListener listener;
  private volatile ServerRole role = new ServerRole.Standby();

  /** Present exactly while the role is active. */
  private @Nullable ChangeQueue changeQueue;

  private boolean isActiveSuspected;
  private volatile boolean hasDigestMismatch;
  private volatile boolean hasChangeBacklog;

  /** The override also covers the edits that only the following claim recovers. */
  private boolean isMismatchIgnored;

  private boolean isFlushScheduled;

  Sequencer(
      ReplicatedState state,
      ClientMethods methods,
      InstantSource clock,
      TaskScheduler executor,
      JournalLink journal,
      List<RequestHandler> handlers,
      Consumer<ServerRole> roleListener,
      ActionObserver actionListener,
      RebuildListener listener) {
    this.state = state;
    this.methods = methods;
    this.clock = clock;
    this.executor = executor;
    this.journal = journal;
    this.handlers = handlers;
    this.roleListener = roleListener;
    this.actionListener = actionListener;
    this.listener = listener;
  }

  ServerRole getRole() {
    return role;
  }

  boolean hasChangeBacklog() {
    return hasChangeBacklog;
  }

  boolean hasDigestMismatch() {
    return hasDigestMismatch;
  }

  void addChanges(List<? extends PendingChange> changes) {
    if (changeQueue == null) {
      changes.forEach(ChangeQueue::returnChange);
    } else {
      changeQueue.addChanges(changes);
      scheduleFlush();
    }
  }

  void commitBatches(long txid) {
    Objects.requireNonNull(changeQueue).commitBatches(txid);
    scheduleFlush();
  }

  void addServiceTime(long millis) {
    if (changeQueue != null) {
      changeQueue.addServiceTime(millis);
    }
  }

  void replayBatches(ReplayGroup group) {
    state.replayBatches(group, this::publishReplayedBatches);
    if (group.getLastTxid() - state.getCommittedVersion().txid() >= MAX_UNPUBLISHED_EDITS) {
      publishReplayedBatches();
    } else {
      scheduleFlush();
    }
  }

  void becomeActive(long epoch, long lastTxid) {
    publishReplayedBatches();
    if (state.getCommittedVersion().txid() != lastTxid) {
      throw new IllegalStateException(
          "Promotion with unapplied edits: lastTxid=%d, applied=%s"
              .formatted(lastTxid, state.getCommittedVersion()));
    }
    if (hasDigestMismatch) {
      // The mismatch was found after the claim. Restarting the client releases the lease.
      journal.submitCall(client -> client.start(new LogPosition(epoch, lastTxid)));
      return;
    }
    isMismatchIgnored = false;
    changeQueue =
        new ChangeQueue(
            epoch,
            state,
            methods.newContext(),
            methods.getAdmission(),
            clock,
            executor::getTimeNanos,
            actionListener,
            batch ->
                journal.submitCall(
                    client ->
                        client.append(
                            epoch, batch.firstTxid(), batch.editCount(), batch.payload())));
    methods.becomeActive(state.getStore().getLatestView());
    // Every active checks this, because the first one of the incarnation may have committed
    // nothing.
    IdFloors floors = new IdFloors(Epochs.getIncarnation(epoch));
    methods.setGenerationStamps(floors.createStamps(state.getStore().getLatestView()));
    if (!floors.areReachedIn(state.getStore().getLatestView())) {
      addChanges(List.of(new PendingChange.Background(floors)));
    }
    setRole(new ServerRole.Active(epoch));
  }

  void stepDown(long lastSentTxid) {
    methods.becomeStandby();
    ChangeQueue abortedQueue = changeQueue;
    changeQueue = null;
    setActiveSuspected(isActiveSuspected);
    if (abortedQueue != null) {
      abortedQueue.abortChanges(lastSentTxid);
    }
  }

  void setActiveSuspected(boolean suspected) {
    isActiveSuspected = suspected;
    if (changeQueue == null) {
      setRole(suspected ? new ServerRole.Candidate() : new ServerRole.Standby());
    }
  }

  /** Stops claiming epochs. An active hands over if a standby is ready. */
  void handleDigestMismatch(StateVersion localVersion) {
    if (hasDigestMismatch) {
      return;
    }
    hasDigestMismatch = true;
    isMismatchIgnored = false;
    journal.submitCall(client -> client.setEligible(false));
    if (changeQueue != null) {
      journal.submitCall(client -> client.handOver(null));
    }
    listener.onDigestMismatch(localVersion);
  }

  /** Operator override: permits promotion although the digest differs from the journaled one. */
  void ignoreDigestMismatch() {
    state.acceptLocalDigest();
    hasDigestMismatch = false;
    isMismatchIgnored = true;
    journal.submitCall(client -> client.setEligible(true));
  }

  /** Returns the state, with every committed batch published. */
  ReplicatedState getPublishedState() {
    if (changeQueue == null) {
      publishReplayedBatches();
    }
    return state;
  }

  /** The flush runs after the tasks already queued, so that their work forms one batch. */
  private void scheduleFlush() {
    if (!isFlushScheduled
        && (changeQueue == null || changeQueue.canWriteBatch(executor.getTimeNanos()))) {
      isFlushScheduled = true;
      executor.execute(this::flushWork);
    }
  }

  private void flushWork() {
    isFlushScheduled = false;
    if (changeQueue == null) {
      publishReplayedBatches();
    } else if (changeQueue.canWriteBatch(executor.getTimeNanos())) {
      changeQueue.writeBatch(executor.getTimeNanos());
      hasChangeBacklog = changeQueue.hasBacklog();
      scheduleFlush();
    }
  }

  private void publishReplayedBatches() {
    if (isMismatchIgnored && isActiveSuspected) {
      state.acceptLocalDigest();
    } else if (!state.publishReplayedBatches()) {
      handleDigestMismatch(state.getCommittedVersion());
    }
    long appliedTxid = state.getCommittedVersion().txid();
    journal.submitCall(client -> client.reportApplied(appliedTxid));
  }

  private void setRole(ServerRole newRole) {
    if (!newRole.equals(role)) {
      roleListener.accept(newRole);
      role = newRole;
      handlers.forEach(handler -> handler.submitRole(newRole));
    }
  }
}
