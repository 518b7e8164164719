package io.qjfs.server.service;

import io.qjfs.blocks.BlockManager;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.server.dispatch.ActionObserver;
import io.qjfs.server.dispatch.CallObserver;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.failover.Replacement;
import io.qjfs.server.forwarding.ForwardingService;
import io.qjfs.server.pipeline.BackgroundChanges;
import io.qjfs.server.pipeline.RebuildListener;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.state.ReplicatedState;
import java.time.InstantSource;
import java.util.concurrent.Executor;

/**
 * Connects the request pipeline to the block manager, the failover monitor and forwarding. It has
 * no threads and performs no I/O, so the simulation runs it too.
 *
 * <p>A takeover passes through these classes in order: the journal client, {@link
 * RequestPipeline#onActive}, the sequencer, this class with the block manager, and the request
 * handlers.
 */
public final class ServiceCore {
  /** Runs on the sequencer, before any client call is handled in the new role. */
  public interface RoleListener {
    /** Precedes the promotion of the block manager. */
    default void preparePromotion() {}

    default void onRoleChange(ServerRole role) {}
  }

  private final ReplicatedState state;
  private final BlockManager blocks;
  private final ClientMethods methods;
  private final FailoverMonitor failoverMonitor;
  private final ForwardingService forwarding;
  private final RoleListener roleListener;
  private final RequestPipeline pipeline;

  public ServiceCore(
      ReplicatedState state,
      BlockManager blocks,
      ClientMethods methods,
      FailoverMonitor failoverMonitor,
      ForwardingService forwarding,
      TaskScheduler sequencerThread,
      InstantSource clock,
      RoleListener roleListener,
      ActionObserver actionListener,
      RebuildListener rebuildListener) {
    this.state = state;
    this.blocks = blocks;
    this.methods = methods;
    this.failoverMonitor = failoverMonitor;
    this.forwarding = forwarding;
    this.roleListener = roleListener;
    pipeline =
        new RequestPipeline(
            state,
            methods,
            sequencerThread,
            clock,
            this::changeRole,
            actionListener,
            rebuildListener);
  }

  /** Returns the handler for the client calls of one event loop. */
  public RpcHandler createHandler(
      TaskScheduler eventLoop, TaskScheduler worker, CallObserver observer) {
    return forwarding.createHandler(
        eventLoop, forwarder -> pipeline.createHandler(eventLoop, worker, observer, forwarder));
  }

  /** The pipeline must be the listener of {@code journal}. */
  public void start(
      JournalClient journal, Executor journalExecutor, TaskScheduler maintenanceThread) {
    pipeline.start(journal, journalExecutor);
    new BackgroundChanges(maintenanceThread, pipeline, methods, state.getStore().newReader())
        .start();
  }

  /** Must run on the executor of {@code journal}, every {@link FailoverMonitor#PERIOD_NANOS}. */
  public void updateReadiness(JournalClient journal, JournalStatus status) {
    failoverMonitor.update(journal, status, forwarding.sampleForwardedRate());
    forwarding.updateLeaseHolder(status, failoverMonitor.getReadiness());
    pipeline.setReadyForStandbyReads(failoverMonitor.getReadiness().permitsReads());
    pipeline.setHasReadyStandby(
        status.role() == JournalStatus.Role.ACTIVE
            && failoverMonitor.getReplacement() == Replacement.READY);
  }

  Readiness getReadiness() {
    return pipeline.isActive() ? new Readiness.Ready() : failoverMonitor.getReadiness();
  }

  /** Unlike {@link #getReadiness}, this excludes an active whose digest differs. */
  public Readiness getReadinessAsCopySource() {
    return pipeline.hasDigestMismatch() ? new Readiness.Diverged() : getReadiness();
  }

  public RequestPipeline getPipeline() {
    return pipeline;
  }

  private void changeRole(ServerRole newRole) {
    if (newRole instanceof ServerRole.Active(long epoch)) {
      roleListener.preparePromotion();
      blocks.becomeActive(epoch, () -> pipeline.confirmEpoch(epoch));
    } else if (pipeline.isActive()) {
      blocks.becomeStandby();
    }
    roleListener.onRoleChange(newRole);
  }
}
