package io.qjfs.simulation.namespace;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.BlockOptions;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.MemoryAdmission;
import io.qjfs.namespace.NamespaceOptions;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.failover.HandoverPolicy;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.forwarding.ForwardingService;
import io.qjfs.server.pipeline.BackgroundChanges;
import io.qjfs.server.pipeline.PipelineListener;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.pipeline.ServerRole;
import io.qjfs.server.pipeline.TaskScheduler;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.server.state.StateVersion;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.World;
import io.qjfs.store.NamespaceStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Wires the production namespace server to simulated threads, as NamespaceService does to Netty.
 */
final class PipelineServer implements PipelineListener {
  static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  static final long MEMORY_LIMIT_BYTES = 64 << 20;
  private static final int EVENT_LOOP_COUNT = 2;
  private static final Duration STALE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAINTENANCE_NANOS = 50 * World.MILLISECOND;

  private record ClientLoop(SimulatedThread thread, RpcHandler handler) {}

  /** Runs {@code afterTask} after each task that is submitted without a delay. */
  private record ThreadAdapter(SimulatedThread thread, Runnable afterTask)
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
      return thread.getTimeNanos();
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
      thread.schedule(delayNanos, task);
    }
  }

  private final NamespaceWorkload workload;
  private final World world;
  private final NamespaceNode node;
  private final SimulatedProcess process;
  private final SimulatedThread sequencer;
  private final SimulatedThread maintenance;
  private final BlockManager blocks;
  private final ReplicatedState state;
  private final ClientMethods methods;
  private final RequestPipeline pipeline;
  private final FailoverMonitor failoverMonitor;
  private final ForwardingService forwarding;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final List<StateSnapshot> pinnedSnapshots = new ArrayList<>();
  private boolean active;

  PipelineServer(NamespaceWorkload workload, NamespaceNode node, SimulatedProcess process) {
    this.workload = workload;
    this.world = workload.world;
    this.node = node;
    this.process = process;
    sequencer = createThread();
    maintenance = createThread();
    blocks =
        new BlockManager(
            drawBlockOptions(), process::getClockNanos, createThread(), world::getRandom);
    Map.Entry<LogPosition, Checkpoint> checkpoint = workload.checkpoints.getLocalCheckpoint(node);
    var loader =
        new StateLoader(NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, blocks.getBlockListener()));
    state =
        checkpoint
            .getValue()
            .loadState(loader, checkpoint.getKey().txid(), workload.retryLimits, world.getRandom());
    state.setCheckpointEpoch(checkpoint.getKey().epoch());
    state.setCompactionPolicy(this::shouldCompact);
    blocks.finishLoad(state.getStore().getLatestView().getLastBlockId());
    methods =
        new ClientMethods(
            NamespaceOptions.createDefault(SimulatedCall.CALLER.user()),
            blocks,
            MemoryAdmission.createUnlimited(state.getStore()),
            CompletableFuture::new);
    failoverMonitor =
        new FailoverMonitor(
            blocks,
            () -> false,
            () -> false,
            new HandoverPolicy(
                StorageSession.HEARTBEAT_INTERVAL,
                handover ->
                    world.countPath(
                        "handover." + handover.cause().name().toLowerCase(Locale.ROOT))),
            process::getClockNanos);
    forwarding =
        new ForwardingService(
            node.getId(),
            (serverId, listener) ->
                SimulatedChannel.openChannel(workload, node, serverId, listener),
            CompletableFuture::completedFuture);
    pipeline =
        new RequestPipeline(
            state,
            methods,
            new ThreadAdapter(sequencer, this::checkDigest),
            () -> START_TIME.plusNanos(world.getTimeNanos()),
            this);
  }

  /** Simulated groups are too small for the production rule, so their parity selects the path. */
  private boolean shouldCompact(long editCount) {
    boolean isCompacted = editCount % 2 == 0;
    world.countPath(isCompacted ? "replay.compacted" : "replay.plain");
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
        .setMinChecksumReplicas(world.drawBoolean(0.5) ? 0 : Long.MAX_VALUE)
        .build();
  }

  /** Threads differ in speed, so that the order of tasks across threads varies. */
  private SimulatedThread createThread() {
    long maxLatencyNanos = world.drawLogUniform(5 * World.MICROSECOND, World.MILLISECOND);
    return process.createThread(() -> world.getRandom().nextLong(maxLatencyNanos));
  }

  void start() {
    for (int index = 0; index < EVENT_LOOP_COUNT; index++) {
      SimulatedThread thread = createThread();
      var eventLoop = new ThreadAdapter(thread, () -> {});
      RpcHandler handler =
          forwarding.createHandler(
              eventLoop,
              forwarder -> pipeline.createHandler(eventLoop, (_, _, _, _) -> {}, forwarder));
      loops.add(new ClientLoop(thread, handler));
    }
    SimulatedThread journalThread = process.createThread();
    pipeline.start(node.createClient(journalThread, sequencer, pipeline), journalThread);
    node.watchJournalId(
        id ->
            new ClusterIdentity(id, null)
                .findStorageIdentity(SimulatedCluster.CLUSTER_ID)
                .ifPresent(blocks::setStorageIdentity));
    new BackgroundChanges(
            new ThreadAdapter(maintenance, () -> {}),
            pipeline,
            methods,
            state.getStore().newReader(),
            () -> active)
        .start();
    maintenance.execute(this::runMaintenance);
    process.addExitHandler(
        _ -> {
          pinnedSnapshots.forEach(StateSnapshot::close);
          blocks.close();
          state.close();
        });
  }

  Readiness getReadiness() {
    return failoverMonitor.getReadiness();
  }

  ForwardingService getForwarding() {
    return forwarding;
  }

  void receiveCall(String sourceHost, SimulatedCall call) {
    ClientLoop loop = world.drawElement(loops);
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
    node.callClient(
        client -> {
          JournalStatus status = client.getStatus();
          failoverMonitor.update(client, status);
          forwarding.updateLeaseHolder(status, getReadiness());
        });
    workload.checkpoints.purgeJournal(node);
    if (workload.checkpoints.isCheckpointDue()) {
      // The snapshot stays pinned while edits, step-downs and takeovers go on.
      CompletableFuture<StateSnapshot> snapshot = pipeline.pinSnapshot();
      snapshot.thenAccept(pinnedSnapshots::add);
      long durationNanos = world.drawLogUniform(World.MILLISECOND, World.SECOND);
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
  public void onRoleChange(ServerRole role) {
    if (role instanceof ServerRole.Active(long epoch)) {
      blocks.becomeActive(epoch, () -> pipeline.confirmEpoch(epoch));
    } else if (active) {
      blocks.becomeStandby();
    }
    active = role instanceof ServerRole.Active;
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
    world.schedule(
        0,
        () -> {
          node.kill();
          node.start();
        });
  }
}
