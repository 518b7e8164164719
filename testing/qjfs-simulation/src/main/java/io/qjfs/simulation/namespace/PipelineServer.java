package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.copy.IndexExport;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.server.dispatch.ActionObserver;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.failover.HandoverPolicy;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.forwarding.ForwardingService;
import io.qjfs.server.pipeline.RebuildListener;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.service.ServiceCore;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.server.state.StateVersion;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.store.NamespaceStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ServiceCore} on simulated threads, as NamespaceService does on Netty. */
final class PipelineServer implements RebuildListener {
  static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  static final long MEMORY_LIMIT_BYTES = 64 << 20;
  private static final int EVENT_LOOP_COUNT = 2;
  private static final Duration STALE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAINTENANCE_NANOS = 50 * MILLISECOND;

  private record ClientLoop(SimulatedThread thread, RpcHandler handler) {}

  /** Advances this server's clock within some tasks, so that turns and batches end early. */
  private static final class SlowTasks {
    private static final int CLOCK_READS_PER_STEP = 29;
    private static final long STEP_NANOS = 1_000_000;

    private long clockReadCount;

    long getOffsetNanos() {
      return ++clockReadCount / CLOCK_READS_PER_STEP * STEP_NANOS;
    }
  }

  /** Runs {@code afterTask} after each task that is submitted without a delay. */
  private record ThreadAdapter(SimulatedThread thread, Runnable afterTask, SlowTasks slowTasks)
      implements TaskScheduler {
    @Override
    public void execute(Runnable task) {
      thread.execute(
          () -> {
            task.run();
            afterTask.run();
          });
    }

    @Override
    public long getTimeNanos() {
      return thread.getTimeNanos() + slowTasks.getOffsetNanos();
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
      thread.schedule(delayNanos, task);
    }
  }

  private final SlowTasks slowTasks = new SlowTasks();
  private final NamespaceWorkload workload;
  private final SimulationEnvironment environment;
  private final NamespaceNode node;
  private final SimulatedProcess process;
  private final SimulatedThread sequencer;
  private final SimulatedThread maintenance;
  private final BlockManager blocks;
  private final ReplicatedState state;
  private final ServiceCore core;
  private final RequestPipeline pipeline;
  private final FailoverMonitor failoverMonitor;
  private final ForwardingService forwarding;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final List<StateSnapshot> pinnedSnapshots = new ArrayList<>();

  /** Starts from {@code copy}, or else from the local checkpoint. */
  PipelineServer(
      NamespaceWorkload workload,
      NamespaceNode node,
      SimulatedProcess process,
      @Nullable StateCopy copy) {
    this.workload = workload;
    this.environment = workload.environment;
    this.node = node;
    this.process = process;
    sequencer = createThread();
    maintenance = createThread();
    blocks =
        new BlockManager(
            drawBlockOptions(), process::getClockNanos, createThread(), environment::getRandom);
    if (copy != null) {
      state = copy.loadState(blocks, workload, node);
    } else {
      Map.Entry<LogPosition, Checkpoint> checkpoint = workload.checkpoints.getLocalCheckpoint(node);
      var loader =
          new StateLoader(NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, blocks.getBlockListener()));

      state =
          checkpoint
              .getValue()
              .loadState(
                  loader,
                  checkpoint.getKey().txid(),
                  workload.retryLimits,
                  environment.getRandom());
      state.setCheckpointEpoch(checkpoint.getKey().epoch());
    }
    state.setCompactionPolicy(this::shouldCompact);
    blocks.finishLoad(state.getStore().getLatestView().getLastBlockId());
    var methods =
        new ClientMethods(
            NamespaceOptions.createDefault(SimulatedCall.CALLER.user()),
            blocks,
            MemoryAdmission.createUnlimited(state.getStore()),
            CompletableFuture::new);
    failoverMonitor =
        new FailoverMonitor(
            blocks,
            () -> false,
            () -> 0,
            _ -> false,
            new HandoverPolicy(
                StorageSession.HEARTBEAT_INTERVAL,
                handover ->
                    environment.countPath(
                        "handover." + handover.cause().name().toLowerCase(Locale.ROOT))),
            process::getClockNanos);
    forwarding =
        new ForwardingService(
            node.getId(),
            workload.cluster.getNamespaceNodes().size(),
            (serverId, listener) ->
                SimulatedChannel.openChannel(workload, node, serverId, listener),
            CompletableFuture::completedFuture);
    core =
        new ServiceCore(
            state,
            blocks,
            methods,
            failoverMonitor,
            forwarding,
            new ThreadAdapter(sequencer, this::checkDigest, slowTasks),
            () -> START_TIME.plusNanos(environment.getTimeNanos()),
            new ServiceCore.RoleListener() {},
            ActionObserver.NONE,
            this);
    pipeline = core.getPipeline();
  }

  /** Simulated groups are too small for the production rule, so their parity selects the path. */
  private boolean shouldCompact(long editCount) {
    boolean isCompacted = editCount % 2 == 0;
    environment.countPath(isCompacted ? "replay.compacted" : "replay.plain");
    return isCompacted;
  }

  private BlockOptions drawBlockOptions() {
    return BlockOptions.newBuilder()
        .setHeartbeatInterval(StorageSession.HEARTBEAT_INTERVAL)
        .setStaleTimeout(STALE_TIMEOUT)
        .setDeadTimeout(Duration.ofSeconds(5))
        .setTransferTimeout(Duration.ofSeconds(2))
        .setReportThreadCount(1)
        .setMinReusableSlots(4)
        .setMaxReportsPerSecond(environment.drawBoolean(0.25) ? 1 : Long.MAX_VALUE)
        .setMinChecksumReplicas(environment.drawBoolean(0.5) ? 0 : Long.MAX_VALUE)
        .build();
  }

  /** Threads differ in speed, so that the order of tasks across threads varies. */
  private SimulatedThread createThread() {
    long maxLatencyNanos = environment.drawLogUniform(5 * MICROSECOND, MILLISECOND);
    return process.createThread(() -> environment.getRandom().nextLong(maxLatencyNanos));
  }

  void start() {
    for (int index = 0; index < EVENT_LOOP_COUNT; index++) {
      SimulatedThread thread = createThread();
      var eventLoop = new ThreadAdapter(thread, () -> {}, slowTasks);
      loops.add(
          new ClientLoop(thread, core.createHandler(eventLoop, eventLoop, (_, _, _, _) -> {})));
    }
    SimulatedThread journalThread = process.createThread();
    core.start(
        node.createClient(journalThread, sequencer, pipeline),
        journalThread,
        new ThreadAdapter(maintenance, () -> {}, slowTasks));
    node.watchJournalId(
        id ->
            new ClusterIdentity(id, null)
                .findStorageIdentity(SimulatedCluster.CLUSTER_ID)
                .ifPresent(blocks::setStorageIdentity));
    maintenance.execute(this::runMaintenance);
    process.addExitHandler(
        _ -> {
          pinnedSnapshots.forEach(StateSnapshot::close);
          blocks.close();
          state.close();
        });
  }

  BlockManager getBlocks() {
    return blocks;
  }

  Readiness getReadiness() {
    return failoverMonitor.getReadiness();
  }

  boolean isCopySource() {
    return core.getReadinessAsCopySource() instanceof Readiness.Ready;
  }

  /** Calls {@code receiver} later, unless this server exits first. */
  void writeCopy(Consumer<StateCopy> receiver) {
    IndexExport export = blocks.getCopies().newExport();
    process.addExitHandler(_ -> export.close());
    pipeline
        .pinSnapshot(export::pinVersion)
        .thenAccept(
            snapshot -> {
              pinnedSnapshots.add(snapshot);
              new StateCopy.Writer(
                      environment,
                      maintenance,
                      snapshot,
                      export,
                      receiver.andThen(_ -> pinnedSnapshots.remove(snapshot)))
                  .start();
            });
  }

  ForwardingService getForwarding() {
    return forwarding;
  }

  void receiveCall(String sourceHost, SimulatedCall call) {
    ClientLoop loop = environment.drawElement(loops);
    process.addExitHandler(
        closeSockets -> {
          if (closeSockets) {
            call.close();
          }
        });
    workload
        .cluster
        .getNetwork()
        .createPipe(sourceHost, node.getId(), loop.thread())
        .execute(
            () -> {
              if (call.getProtocol().equals(Protocols.CLIENT)) {
                loop.handler().handleCall(call);
                loop.thread().execute(loop.handler()::handleReadComplete);
              } else {
                blocks.handleCall(call, loop.thread());
              }
            });
  }

  private void checkDigest() {
    StateVersion version = state.getCommittedVersion();
    // This workload loses no edit, so a txid denotes the same state in every incarnation.
    workload
        .invariants
        .sameNamespace()
        .checkDigest(node, new LogPosition(0, version.txid()), version.digest());
  }

  private void runMaintenance() {
    maintenance.schedule(MAINTENANCE_NANOS, this::runMaintenance);
    blocks.runMaintenance();
    node.callClient(client -> core.updateReadiness(client, client.getStatus()));
    workload.checkpoints.purgeJournal(node);
    if (workload.checkpoints.isCheckpointDue()) {
      // The snapshot stays pinned while edits, step-downs and takeovers go on.
      CompletableFuture<StateSnapshot> snapshot = pipeline.pinSnapshot();
      snapshot.thenAccept(pinnedSnapshots::add);
      long durationNanos = environment.drawLogUniform(MILLISECOND, SECOND);
      snapshot.whenComplete(
          (_, _) -> maintenance.schedule(durationNanos, () -> writeCheckpoint(snapshot.join())));
    }
  }

  private void writeCheckpoint(StateSnapshot snapshot) {
    pinnedSnapshots.remove(snapshot);
    workload.checkpoints.addCheckpoint(
        node,
        new LogPosition(snapshot.epoch(), snapshot.journaledVersion().txid()),
        Checkpoint.writeSnapshot(snapshot));
  }

  @Override
  public void onDigestMismatch(StateVersion localVersion) {
    throw new AssertionError(
        "P6: %s differs from the journaled digest: %s".formatted(node, localVersion));
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    throw new AssertionError("P1: %s lost edits at %s".formatted(node, rollback));
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    workload.checkpoints.fetchCheckpoint(node, purgedTxid);
    environment.schedule(
        0,
        () -> {
          node.kill();
          node.start();
        });
  }
}
