package io.qjfs.server.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutorGroup;
import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.blocks.repair.ActiveEpoch;
import io.qjfs.blocks.report.ReportedIds;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.common.net.Transport;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.memory.MemoryLimits;
import io.qjfs.namespace.token.StoreTokenVerifier;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.server.accesstime.AccessTimeUpdater;
import io.qjfs.server.admin.FeatureLevelControl;
import io.qjfs.server.admin.ImportControl;
import io.qjfs.server.admin.StorageAdministration;
import io.qjfs.server.checkpoint.SnapshotSource;
import io.qjfs.server.copy.StateCopySource;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.failover.HandoverPolicy;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.failover.Replacement;
import io.qjfs.server.forwarding.ForwardingService;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.restart.RestartPoint;
import io.qjfs.server.runtime.DescriptorBudget;
import io.qjfs.server.runtime.NettyScheduler;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.NamespaceReader;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** One loaded namespace in service: a {@link ServiceCore} with its threads, sockets and journal. */
public final class NamespaceService implements ServiceCore.RoleListener, AutoCloseable {

  /** After a change of the role, clients need every processor for about this long. */
  private static final Duration RECONNECTION_DURATION = Duration.ofMillis(500);

  private final ServerContext context;
  private final ReplicatedState state;
  private final BlockManager blocks;
  private final long memoryLimitBytes;
  private final MemoryAdmission admission;
  private final EventLoopPool pool = new EventLoopPool("request");
  private final List<EventLoopGroup> loopGroups = new ArrayList<>();
  private final EventLoopGroup longReadLoops;
  private final NettyScheduler maintenanceThread;
  private final ClientMethods methods;
  private final ServiceCore core;
  private final RequestPipeline pipeline;
  private final FailoverMonitor failoverMonitor;
  private final ForwardingService forwarding;
  private final ShutdownDrain drain = new ShutdownDrain();
  private final SnapshotSource snapshots;
  private final ImportControl importControl;
  private final FeatureLevelControl featureLevelControl;
  private final StorageAdministration storageAdministration;
  private final JournalSession journal;
  private final FailoverControl failoverControl;
  private final RpcServer clientServer;
  private final RpcServer storageServer;
  private volatile HeartbeatListener watchdog = HeartbeatListener.NONE;
  private volatile Summary rootSummary;
  private volatile boolean isInSafeMode;
  private volatile int openFileCount;

  /** Starts the service, which takes ownership of state and blocks. */
  public NamespaceService(
      ServerContext context,
      ClusterIdentity loadedIdentity,
      ReplicatedState state,
      BlockManager blocks,
      BiPredicate<NamespaceService, Long> needsWarmUp,
      Function<NamespaceService, CompletableFuture<?>> checkpointStarter)
      throws IOException {
    this.context = context;
    this.state = state;
    this.blocks = blocks;
    ClusterConfig config = context.config();
    memoryLimitBytes = ServerSettings.getMemoryLimitBytes(config);
    admission =
        new MemoryAdmission(
            new MemoryLimits(memoryLimitBytes, HeapShare.OPEN_FILES.getLimitBytes()),
            state.getStore(),
            blocks::getIndexBytes,
            state.getRetryTable()::getClientRecordBytes);
    rootSummary = state.getStore().getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY);
    maintenanceThread = new NettyScheduler(Transport.newEventLoopGroup("maintenance", 1).next());
    methods =
        new ClientMethods(
            ServerSettings.getNamespaceOptions(config),
            blocks,
            admission,
            () -> checkpointStarter.apply(this));
    failoverMonitor =
        new FailoverMonitor(
            blocks,
            this::hasDigestMismatch,
            context.recorders()::getCallsPerSecond,
            callsPerSecond -> needsWarmUp.test(this, callsPerSecond),
            new HandoverPolicy(
                config.storage().heartbeatInterval(), context.takeovers()::logHandover),
            System::nanoTime);
    forwarding = createForwardingService(context);
    core =
        new ServiceCore(
            state,
            blocks,
            methods,
            failoverMonitor,
            forwarding,
            new NettyScheduler(addGroup(context.transport().newSequencerLoop(pool)).next()),
            InstantSource.system(),
            this,
            context.recorders().auditLog()::beginAction,
            context.rebuildRequests());
    pipeline = core.getPipeline();
    featureLevelControl = new FeatureLevelControl(state.getStore().getLatestView(), pipeline);
    importControl = new ImportControl(state.getStore().getLatestView(), pipeline, blocks);
    storageAdministration =
        new StorageAdministration(
            state.getStore(),
            methods,
            blocks,
            context.liveConfig(),
            context.recorders().auditLog());
    EventLoopGroup clientLoops = addLoops(ServerSettings.getClientThreadCount(config));
    longReadLoops = addLoops(Math.ceilDiv(ServerSettings.getClientThreadCount(config), 3));
    EventLoopGroup storageLoops = addLoops(ServerSettings.STORAGE_THREAD_COUNT);
    enableTokens();

    journal =
        new JournalSession(
            config.clusterId(),
            loadedIdentity,
            this::setStorageIdentity,
            binding ->
                context.transport().connectJournal(pool, binding, context.server().id(), pipeline));
    snapshots = new SnapshotSource(pipeline, journal::getIdentity);
    failoverControl =
        new FailoverControl(
            config,
            context.server().id(),
            context.adminClient(),
            core,
            journal,
            this::countClientConnections);
    importControl.start(journal.getRuntime());
    var descriptors = DescriptorBudget.forProcess(config.resources());
    storageServer =
        RpcServer.create(
            storageLoops,
            this::createStorageHandler,
            context.security().getStorageAuthentication(),
            descriptors.getStorageLimits());
    clientServer =
        RpcServer.create(
            clientLoops,
            this::createClientHandler,
            context.security().getClientAuthentication(),
            descriptors.getClientLimits());
    core.start(
        journal.getRuntime().getClient(), journal.getRuntime().getExecutor(), maintenanceThread);
    // Calls arrive at once, and may need the journal.
    context.transport().bindPort(clientServer, context.server().clientPort());
    maintenanceThread.execute(() -> refreshStatus(state.getStore().newReader()));
    // A DataNode that is refused for lack of an identity waits 5 s.
    journal.awaitStorageIdentity();
    context.transport().bindPort(storageServer, context.server().storagePort());
  }

  private static ForwardingService createForwardingService(ServerContext context) {
    return new ForwardingService(
        context.server().id(),
        context.config().namespaceServers().size(),
        context.forwardingConnector(),
        context::authorizeForwardedCaller);
  }

  private void setStorageIdentity(StorageIdentity identity) {
    blocks.setStorageIdentity(
        context.config().storage().federationId().map(identity::withClusterId).orElse(identity));
  }

  private void enableTokens() {
    context
        .security()
        .enableTokens(
            methods,
            new StoreTokenVerifier(
                state.getStore().newReader(), InstantSource.system(), this::confirmActive));
    context.security().enableBlockTokens(methods, blocks, state.getStore().getLatestView());
  }

  public void setWatchdog(HeartbeatListener watchdog) {
    this.watchdog = watchdog;
  }

  public boolean isActive() {
    return pipeline.isActive();
  }

  public long getInodeCount() {
    Summary summary = rootSummary;
    return summary.fileCount() + summary.directoryCount();
  }

  public Set<String> getKnownOwners() {
    return state.getStore().getKnownOwners();
  }

  public boolean hasDigestMismatch() {
    return pipeline.hasDigestMismatch();
  }

  /** Operator override. Returns whether there was a mismatch. */
  public boolean ignoreDigestMismatch() {
    if (!hasDigestMismatch()) {
      return false;
    }
    pipeline.ignoreDigestMismatch();
    return true;
  }

  /** Returns the journal client's status, at most FailoverMonitor.PERIOD_NANOS old. */
  public JournalStatus getJournalStatus() {
    return journal.getStatus();
  }

  public Readiness getReadiness() {
    return core.getReadiness();
  }

  public NamespaceServerStatus.Namespace getStatus() {
    StateVersion version = state.getCommittedVersion();
    ActiveEpoch activeEpoch = blocks.findActiveEpoch();
    BlockStatistics blockStatistics = blocks.getStatistics();
    return new NamespaceServerStatus.Namespace(
        version.txid(),
        version.digest(),
        rootSummary.fileCount(),
        rootSummary.directoryCount(),
        state.getStore().getUsedBytes(),
        memoryLimitBytes,
        admission.getStatistics(),
        journal.getStatus(),
        blockStatistics,
        clientServer.getStatistics(),
        Math.max(
            0, blockStatistics.liveNodeCount() - blocks.getStorageCoverage().reachableNodeCount()),
        isInSafeMode,
        importControl.isPending(),
        featureLevelControl.getLevel().getNumber(),
        openFileCount,
        activeEpoch == null ? 0 : activeEpoch.repairs().getCopiedBlockCount());
  }

  public List<NodeReport> getNodeReports(boolean isLive) {
    return blocks.getNodeReports(isLive);
  }

  public UnhealthyBlockCounts.Snapshot getBlockCounts() {
    return blocks.getTotals().blockCounts();
  }

  public AccessTimeUpdater.Target getAccessTimeTarget() {
    String holderId = journal.getStatus().leaseHolderId();
    return new AccessTimeUpdater.Target(
        methods.getAccessRecorder(),
        pipeline,
        state.getCommittedVersion().txid(),
        !isInSafeMode && featureLevelControl.getLevel().includes(FeatureLevel.NODE_ADMINISTRATION),
        context.server().id().equals(holderId) ? null : holderId,
        context.config().namespaceServers().size() > 1
            && failoverMonitor.getReplacement() != Replacement.READY);
  }

  public FailoverControl getFailoverControl() {
    return failoverControl;
  }

  /** For a standby that stops. It takes over no more. */
  public void drainClients() {
    failoverMonitor.markStopping();
    journal.submitCall(client -> client.setEligible(false));
    drain.waitForClients(clientServer);
  }

  public ForwardingService getForwarding() {
    return forwarding;
  }

  public StorageAdministration getStorageAdministration() {
    return storageAdministration;
  }

  public FeatureLevelControl getFeatureLevelControl() {
    return featureLevelControl;
  }

  public ImportControl getImportControl() {
    return importControl;
  }

  public CompletableFuture<String> runCheckRound(FileSystemCheck check) {
    return confirmActive().thenCompose(_ -> storageAdministration.runCheckRound(check));
  }

  public StateCopySource getCopySource() throws AdminException {
    String notReadyReason = core.getReadinessAsCopySource().getNotReadyReason();
    if (notReadyReason != null) {
      throw new AdminException(
          AdminException.UNAVAILABLE, "The server is no source, because " + notReadyReason);
    }
    return new StateCopySource(snapshots, state.getStore(), blocks);
  }

  public RestartPoint.Source getRestartSource() {
    return new RestartPoint.Source(
        snapshots::pinRestartPoint, snapshots::getIdentity, state.getStore(), blocks);
  }

  public SnapshotSource getSnapshots() {
    return snapshots;
  }

  /** Runs call on the journal client's thread and waits for its result. */
  public <T> T callJournal(Function<JournalClient, T> call) {
    return journal.callClient(call);
  }

  /** {@code counted} has the members whose checkpoint copies permit the purge. */
  public void purgeJournal(long txid, JournalStatus counted) {
    journal.submitCall(client -> client.purge(txid, counted.getMembership().memberIds()));
  }

  @Override
  public void preparePromotion() {
    context.takeovers().startClientPhases();
    storageAdministration.applyRoster(state.getStore().getLatestView());
  }

  @Override
  public void onRoleChange(ServerRole newRole) {
    if (isActive() && !(newRole instanceof ServerRole.Active)) {
      drain.recordStepDown();
    }
    state.getStore().pauseScans(RECONNECTION_DURATION);
    long timeMillis = System.currentTimeMillis();
    StateVersion version = state.getCommittedVersion();
    maintenanceThread.execute(() -> recordRoleChange(newRole, version, timeMillis));
  }

  @Override
  public void close() {
    clientServer.close();
    storageServer.close();
    // The maintenance thread waits for the journal, and the journal keeps the sequencer busy.
    stopMaintenance();
    journal.close();
    loopGroups.forEach(NamespaceService::stopLoops);
    pool.close();
    storageAdministration.close();
    snapshots.close();
    blocks.close();
    state.close();
  }

  public void stopMaintenance() {
    stopLoops(maintenanceThread.executor());
  }

  /** Has no timeout, because a thread that outlived the store would access unmapped memory. */
  private static void stopLoops(EventExecutorGroup group) {
    group.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  private EventLoopGroup addLoops(int loopCount) {
    return addGroup(context.transport().newEventLoopGroup(pool, loopCount));
  }

  private EventLoopGroup addGroup(EventLoopGroup group) {
    loopGroups.add(group);
    return group;
  }

  private CompletableFuture<?> confirmActive() {
    return pipeline.getRole() instanceof ServerRole.Active(long epoch)
        ? pipeline.confirmEpoch(epoch)
        : CompletableFuture.failedFuture(new IllegalStateException("Not active"));
  }

  private RpcHandler createClientHandler(EventLoop eventLoop) {
    var scheduler = new NettyScheduler(eventLoop);
    return new ClientPortHandler(
        scheduler,
        core.createHandler(
            scheduler,
            new NettyScheduler(longReadLoops.next()),
            context.recorders().createObserver(context.takeovers())),
        createHaService(),
        new UserMappingService(context.security().getClientAuthentication().getGroupResolver()),
        new ReloadService(
            context.liveConfig(),
            ServerSettings.getNamespaceOptions(context.config()),
            context.recorders().auditLog()),
        blocks,
        context.recorders().auditLog(),
        drain);
  }

  private RpcHandler createStorageHandler(EventLoop eventLoop) {
    var scheduler = new NettyScheduler(eventLoop);
    pipeline.watchEventLoop(scheduler);
    return new StoragePortHandler(
        scheduler,
        blocks,
        createHaService(),
        state.getStore().newReader(),
        context.recorders().auditLog());
  }

  private HaService createHaService() {
    return new HaService(
        core, failoverControl, ServerSettings.getNamespaceOptions(context.config()));
  }

  private int countClientConnections() {
    return clientServer.getStatistics().openConnections();
  }

  private void recordRoleChange(ServerRole newRole, StateVersion version, long timeMillis) {
    JournalStatus journalStatus = journal.callClient(journal::refreshStatus);
    context.takeovers().recordRoleChange(newRole, version, journalStatus.eventCounts());
    if (newRole instanceof ServerRole.Active) {
      context
          .takeovers()
          .addTakeover(
              timeMillis,
              Objects.requireNonNull(journalStatus.lastTakeover()),
              maintenanceThread,
              this::countClientConnections);
    }
  }

  private void refreshStatus(NamespaceReader reader) {
    if (pipeline.getRole() instanceof ServerRole.Active(long epoch)) {
      ReportedIds reported = blocks.getReportedIds();
      pipeline.checkReportedIds(epoch, reported.getBlockId(), reported.getGenerationStamp());
    }
    journal.submitCall(
        client -> {
          journal.getRuntime().refreshServers();
          if (featureLevelControl.getLevel().includes(MemberControl.REQUIRED_LEVEL)) {
            client.enableMemberChanges();
          }
          core.updateReadiness(client, journal.refreshStatus(client));
          watchdog.recordHeartbeat(failoverMonitor.getReplacement());
        });
    NamespaceView view = reader.beginRead();
    rootSummary = view.getSummary(NamespaceView.ROOT_DIRECTORY);
    context.security().refreshBlockKeys(view);
    openFileCount = view.getOpenFileCount();
    isInSafeMode = SafeMode.isEnabled(view);
    featureLevelControl.refreshLevel(view);
    forwarding.setFeatureLevel(featureLevelControl.getLevel());
    importControl.refreshRetention(view);
    blocks.setFeatureLevel(view.getFeatureLevel());
    storageAdministration.applyConfig();
    storageAdministration.applyRoster(view);
    reader.end();
    maintenanceThread.scheduleTask(() -> refreshStatus(reader), FailoverMonitor.PERIOD_NANOS);
  }
}
