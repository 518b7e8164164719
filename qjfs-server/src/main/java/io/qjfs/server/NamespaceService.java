package io.qjfs.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutorGroup;
import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.BlockRecoveries;
import io.qjfs.blocks.ReportedIds;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.common.placement.CpuPlacement;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.journal.runtime.JournalEndpoint;
import io.qjfs.namespace.BlockedRecovery;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.MemoryAdmission;
import io.qjfs.namespace.MemoryLimits;
import io.qjfs.namespace.SafeMode;
import io.qjfs.namespace.ServerAction;
import io.qjfs.namespace.token.StoreTokenVerifier;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.RpcServer;
import io.qjfs.server.checkpoint.SnapshotSource;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.failover.HandoverPolicy;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.forwarding.ForwardingService;
import io.qjfs.server.pipeline.BackgroundChanges;
import io.qjfs.server.pipeline.CallObserver;
import io.qjfs.server.pipeline.PipelineListener;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.pipeline.ServerRole;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import io.qjfs.store.NamespaceReader;
import io.qjfs.store.NamespaceView;
import io.qjfs.store.Summary;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** One loaded namespace in service: the request pipeline with its threads, sockets and journal. */
final class NamespaceService implements PipelineListener, AutoCloseable {
  private static final long TASK_TIMEOUT_SECONDS = 120;

  private final ServerContext context;
  private final ReplicatedState state;
  private final BlockManager blocks;
  private final long memoryLimitBytes;
  private final MemoryAdmission admission;
  private final List<EventLoopGroup> threadGroups = new ArrayList<>();
  private final NettyScheduler maintenanceThread;
  private final ClientMethods methods;
  private final RequestPipeline pipeline;
  private final FailoverMonitor failoverMonitor;
  private final ForwardingService forwarding;
  private final ShutdownDrain drain = new ShutdownDrain();
  private final SnapshotSource snapshots;
  private final JournalClientRuntime journal;
  private final RpcServer clientServer;
  private final RpcServer storageServer;
  private volatile HeartbeatListener watchdog = HeartbeatListener.NONE;
  private volatile ServerRole role = new ServerRole.Standby();
  private volatile ClusterIdentity clusterIdentity;
  private volatile JournalStatus journalStatus;
  private volatile Summary rootSummary;
  private volatile boolean isSafeMode;
  private volatile long rejectionEndNanos = System.nanoTime();
  private volatile boolean hasDigestMismatch;

  /** Starts the service, which takes ownership of state and blocks. */
  NamespaceService(
      ServerContext context,
      ClusterIdentity loadedIdentity,
      ReplicatedState state,
      BlockManager blocks,
      Predicate<NamespaceService> needsWarmUp,
      Function<NamespaceService, CompletableFuture<?>> checkpointStarter)
      throws IOException {
    this.context = context;
    this.state = state;
    this.blocks = blocks;
    setClusterIdentity(loadedIdentity);
    ClusterConfig config = context.config();
    memoryLimitBytes = ServerSettings.getMemoryLimitBytes(config);
    admission =
        new MemoryAdmission(
            new MemoryLimits(memoryLimitBytes, HeapBudget.OPEN_FILE_BYTES),
            state.getStore(),
            blocks::getIndexBytes,
            state.getRetryTable()::getClientRecordBytes);
    rootSummary = state.getStore().getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY);
    maintenanceThread =
        new NettyScheduler(addThreads(Transport.newEventLoopGroup("maintenance", 1)).next());
    methods =
        new ClientMethods(
            ServerSettings.getNamespaceOptions(config),
            blocks,
            admission,
            () -> checkpointStarter.apply(this));
    pipeline =
        new RequestPipeline(
            state,
            methods,
            new NettyScheduler(
                addThreads(Transport.newPollingEventLoopGroup("sequencer", 1, this::isActive))
                    .next()),
            InstantSource.system(),
            this);
    snapshots = new SnapshotSource(pipeline, () -> clusterIdentity);
    EventLoopGroup clientLoops =
        addThreads(
            Transport.newPollingEventLoopGroup(
                "client", ServerSettings.getClientThreadCount(config), this::isActive));
    EventLoopGroup storageLoops =
        addThreads(
            Transport.newReportEventLoopGroup(
                "storage",
                ServerSettings.STORAGE_THREAD_COUNT,
                ServerSettings.STORAGE_THREADS_PER_CPU,
                this::isActive));
    context
        .security()
        .enableTokens(
            methods,
            new StoreTokenVerifier(
                state.getStore().newReader(), InstantSource.system(), this::confirmActive));
    context.security().enableBlockTokens(methods, blocks, state.getStore().getLatestView());
    failoverMonitor =
        new FailoverMonitor(
            blocks,
            this::hasDigestMismatch,
            () -> needsWarmUp.test(this),
            new HandoverPolicy(
                config.storage().heartbeatInterval(), context.takeovers()::logHandover),
            System::nanoTime);
    forwarding =
        new ForwardingService(
            context.server().id(),
            context.forwardingConnector(),
            context::authorizeForwardedCaller);
    journal = connectJournal();
    journalStatus = callJournal(JournalClient::getStatus);
    var descriptors = new DescriptorBudget(Transport.getDescriptorLimit());
    storageServer =
        RpcServer.start(
            context.server().getBindAddress(context.server().storagePort()),
            storageLoops,
            eventLoop -> createRouter(eventLoop, false),
            context.security().getStorageAuthentication(),
            descriptors.getStorageLimits());
    clientServer =
        RpcServer.start(
            context.server().getBindAddress(context.server().clientPort()),
            clientLoops,
            eventLoop -> createRouter(eventLoop, true),
            context.security().getClientAuthentication(),
            descriptors.getClientLimits());
    pipeline.start(journal.getClient(), journal.getExecutor());
    maintenanceThread.execute(() -> refreshStatus(state.getStore().newReader()));
    new BackgroundChanges(
            maintenanceThread, pipeline, methods, state.getStore().newReader(), this::isActive)
        .start();
  }

  void setWatchdog(HeartbeatListener watchdog) {
    this.watchdog = watchdog;
  }

  ServerRole getRole() {
    return role;
  }

  boolean isActive() {
    return role instanceof ServerRole.Active;
  }

  long getInodeCount() {
    Summary summary = rootSummary;
    return summary.fileCount() + summary.directoryCount();
  }

  Set<String> getKnownOwners() {
    return state.getStore().getKnownOwners();
  }

  boolean hasDigestMismatch() {
    return hasDigestMismatch;
  }

  /** Operator override. Returns whether there was a mismatch. */
  boolean ignoreDigestMismatch() {
    if (!hasDigestMismatch) {
      return false;
    }
    hasDigestMismatch = false;
    pipeline.ignoreDigestMismatch();
    return true;
  }

  /** Returns the journal client's status, at most FailoverMonitor.PERIOD_NANOS old. */
  JournalStatus getJournalStatus() {
    return journalStatus;
  }

  Readiness getReadiness() {
    return isActive() ? new Readiness.Ready() : failoverMonitor.getReadiness();
  }

  NamespaceServerStatus.Namespace getStatus() {
    StateVersion version = state.getCommittedVersion();
    return new NamespaceServerStatus.Namespace(
        version.txid(),
        version.digest(),
        rootSummary.fileCount(),
        rootSummary.directoryCount(),
        state.getStore().getUsedBytes(),
        memoryLimitBytes,
        isSafeMode,
        admission.getStatistics(),
        journalStatus,
        blocks.getStatistics(),
        clientServer.getStatistics());
  }

  RpcServer getClientServer() {
    return clientServer;
  }

  /** Around a handover a retried call is no sign of a failed active, so a standby holds none. */
  void rejectRetriesFor(Duration duration) {
    rejectionEndNanos = System.nanoTime() + duration.toNanos();
  }

  /** For a standby that stops. It takes over no more. */
  void drainClients() {
    failoverMonitor.markStopping();
    journal.getExecutor().execute(() -> journal.getClient().setEligible(false));
    drain.waitForClients(clientServer);
  }

  ForwardingService getForwarding() {
    return forwarding;
  }

  SnapshotSource getSnapshots() {
    return snapshots;
  }

  /** Runs call on the journal client's thread and waits for its result. */
  <T> T callJournal(Function<JournalClient, T> call) {
    return CompletableFuture.supplyAsync(
            () -> call.apply(journal.getClient()), journal.getExecutor())
        .orTimeout(TASK_TIMEOUT_SECONDS, SECONDS)
        .join();
  }

  void purgeJournal(long txid) {
    journal.getExecutor().execute(() -> journal.getClient().purge(txid));
  }

  AdminApi.RecoveryReply forceRecoveries(AdminApi.RecoveryRequest request) throws AdminException {
    BlockRecoveries recoveries = blocks.findRecoveries();
    if (recoveries == null) {
      throw new AdminException(AdminException.UNAVAILABLE, "The server is not active");
    }
    try (var reader = state.getStore().newReader()) {
      var files = BlockedRecovery.listRecoveries(reader, recoveries, request.path());
      if (request.acceptsDataLoss()) {
        for (BlockedRecovery file : files) {
          recoveries.forceRecovery(file.blockId());
        }
      }
      return new AdminApi.RecoveryReply(files, files.size() < BlockedRecovery.MAX_LISTED_COUNT);
    }
  }

  @Override
  public void onRoleChange(ServerRole newRole) {
    CpuPlacement.announceBurst();
    if (newRole instanceof ServerRole.Active(long epoch)) {
      context.takeovers().startClientPhases();
      blocks.becomeActive(epoch, () -> pipeline.confirmEpoch(epoch));
    } else if (isActive()) {
      drain.recordStepDown();
      blocks.becomeStandby();
    }
    role = newRole;
    long timeMillis = System.currentTimeMillis();
    maintenanceThread.execute(() -> recordRoleChange(newRole, timeMillis));
  }

  @Override
  public void onDigestMismatch(StateVersion localVersion) {
    hasDigestMismatch = true;
    context.rebuildRequests().reportDigestMismatch(localVersion);
  }

  @Override
  public void onServerAction(ServerAction action) {
    context.recorders().auditLog().recordServerAction(action);
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    context.rebuildRequests().reportPurgedEdits(purgedTxid);
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    context.rebuildRequests().reportRollback(rollback);
  }

  @Override
  public void close() {
    clientServer.close();
    storageServer.close();
    // The maintenance thread waits for the journal, and the journal keeps the sequencer busy.
    stopThreads(maintenanceThread.executor());
    journal.close();
    threadGroups.forEach(NamespaceService::stopThreads);
    snapshots.close();
    blocks.close();
    state.close();
  }

  /** Has no timeout, because a thread that outlived the store would access unmapped memory. */
  private static void stopThreads(EventExecutorGroup group) {
    group.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  private EventLoopGroup addThreads(EventLoopGroup group) {
    threadGroups.add(group);
    return group;
  }

  private CompletableFuture<?> confirmActive() {
    return role instanceof ServerRole.Active(long epoch)
        ? pipeline.confirmEpoch(epoch)
        : CompletableFuture.failedFuture(new IllegalStateException("Not active"));
  }

  private RpcHandler createRouter(EventLoop eventLoop, boolean servesClients) {
    NettyScheduler scheduler = new NettyScheduler(eventLoop);
    CallObserver observer = context.recorders().createObserver(context.takeovers());
    RpcHandler clientHandler =
        servesClients
            ? forwarding.createHandler(
                scheduler, forwarder -> pipeline.createHandler(scheduler, observer, forwarder))
            : pipeline.createHandler(
                scheduler, observer, forwarding.createIdleForwarder(scheduler));
    return new ProtocolRouter(
        servesClients,
        scheduler,
        clientHandler,
        blocks,
        context.recorders().auditLog(),
        new HaService(this, context.failoverControl(), context.config().namespace()),
        drain,
        () -> role instanceof ServerRole.Standby && System.nanoTime() - rejectionEndNanos < 0);
  }

  private void setClusterIdentity(ClusterIdentity identity) {
    clusterIdentity = identity;
    identity
        .findStorageIdentity(context.config().clusterId())
        .ifPresent(blocks::setStorageIdentity);
  }

  private JournalClientRuntime connectJournal() throws IOException {
    ClusterConfig config = context.config();
    return new JournalClientRuntime(
        new JournalBinding(
            config.clusterId(),
            clusterIdentity.journalId(),
            journalId -> setClusterIdentity(clusterIdentity.withJournalId(journalId))),
        context.server().id(),
        config.journalServers().stream()
            .map(server -> new JournalEndpoint(server.id(), server.host(), server.journalPort()))
            .toList(),
        context.identity().newNettyClientContext(),
        JournalOptions.fromConfig(config.journal()),
        pipeline,
        FatalErrors::handleFailure);
  }

  private void recordRoleChange(ServerRole newRole, long timeMillis) {
    context.takeovers().logRoleChange(newRole);
    journalStatus = callJournal(JournalClient::getStatus);
    if (newRole instanceof ServerRole.Active) {
      context
          .takeovers()
          .addTakeover(
              timeMillis,
              Objects.requireNonNull(journalStatus.lastTakeover()),
              maintenanceThread,
              () -> clientServer.getStatistics().openConnections());
    }
  }

  private void refreshStatus(NamespaceReader reader) {
    if (role instanceof ServerRole.Active(long epoch)) {
      ReportedIds reported = blocks.getReportedIds();
      pipeline.checkReportedIds(epoch, reported.getBlockId(), reported.getGenerationStamp());
    }
    journal
        .getExecutor()
        .execute(
            () -> {
              journalStatus = journal.getClient().getStatus();
              failoverMonitor.update(journal.getClient(), journalStatus);
              forwarding.updateLeaseHolder(journalStatus, failoverMonitor.getReadiness());
              watchdog.recordHeartbeat(failoverMonitor.getReplacement());
            });
    NamespaceView view = reader.begin();
    rootSummary = view.getSummary(NamespaceView.ROOT_DIRECTORY);
    isSafeMode = SafeMode.isEnabled(view);
    context.security().refreshBlockKeys(view);
    reader.end();
    maintenanceThread.scheduleTask(() -> refreshStatus(reader), FailoverMonitor.PERIOD_NANOS);
  }
}
