package io.qjfs.server;

import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.Failures;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.server.accesstime.AccessTimeService;
import io.qjfs.server.accesstime.AccessTimeUpdater;
import io.qjfs.server.checkpoint.CheckpointReplicator;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.JournalCoverage;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.copy.ImageSchedule;
import io.qjfs.server.copy.StateCopySource;
import io.qjfs.server.copy.StoredImage;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.forwarding.AdminPortAcceptor;
import io.qjfs.server.monitor.FsckHandler;
import io.qjfs.server.monitor.MonitoredServer;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.FailoverHistory;
import io.qjfs.server.restart.MemoryRetention;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.service.ForcedClaims;
import io.qjfs.server.service.MemberControl;
import io.qjfs.server.service.NamespaceService;
import io.qjfs.server.service.ServerContext;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.NamespaceServerStatus.State;
import io.qjfs.server.status.UsageStatus;
import io.qjfs.server.warmup.TakeoverPreparation;
import io.qjfs.server.warmup.WarmUp;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A namespace server process: its parts, its periodic tasks and its administration endpoints. */
public final class NamespaceServer implements MonitoredServer, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceServer.class);

  private static final long STOP_TIMEOUT_SECONDS = 5;

  private final ServerResources resources;
  private final ServerContext context;
  private final ServiceSupervisor supervisor;
  private final Checkpointer checkpointer;
  private final ImageMaintenance images;
  private final CheckpointReplicator replicator;
  private final WarmUp warmUp;
  private final ClusterReporter reporter;
  private final FailoverHistory failoverHistory;
  private final AccessTimeService accessTimes;
  private final ScheduledExecutorService backgroundThreads =
      Executors.newScheduledThreadPool(
          10, Thread.ofPlatform().name("background-", 0).daemon().factory());
  private final Thread supervisorThread;

  private NamespaceServer(
      LiveConfig liveConfig,
      NamespaceServerConfig server,
      WarmUp warmUp,
      HeartbeatListener watchdog)
      throws IOException {
    ClusterConfig config = liveConfig.get();
    this.warmUp = warmUp;
    DataDirectory directory = ServerResources.lockDirectory(config, server);
    MemoryRetention retention = MemoryRetention.open(directory.getPath(), liveConfig);
    resources = ServerResources.open(liveConfig, server, directory);
    context = ServerContext.open(liveConfig, server, resources.identity());
    checkpointer =
        new Checkpointer(resources.checkpoints(), ServerSettings.CHECKPOINT_THREAD_COUNT);
    var journalIdFile = new JournalIdFile(resources.dataDirectory().getPath());
    var image = new StoredImage(resources.dataDirectory().getPath(), config.clusterId());
    images = new ImageMaintenance(image, new ImageSchedule(), checkpointer);
    resources
        .checkpoints()
        .repository()
        .setSpaceReclaimer(() -> image.deleteImage("A checkpoint needs its space"));
    var preparation =
        new TakeoverPreparation(loadGroups(), context.recorders()::getCallsPerSecond, warmUp);
    supervisor =
        new ServiceSupervisor(
            context,
            resources,
            checkpointer,
            journalIdFile,
            retention,
            image,
            preparation,
            watchdog,
            backgroundThreads);
    replicator =
        new CheckpointReplicator(
            resources.checkpoints(),
            config.checkpoint().getRetainedEditCount(),
            config.checkpoint().getRetention(),
            System::nanoTime);
    liveConfig.addListener(
        next -> {
          Optional.ofNullable(supervisor.findService())
              .ifPresent(service -> MemberControl.checkReload(service, liveConfig.get(), next));
          return () -> {};
        });
    var checkpointMaintenance =
        new CheckpointMaintenance(checkpointer, supervisor.getLoader(), journalIdFile, replicator);
    warmUp.setTarget(() -> preparation.getWarmUpTarget(supervisor.findService()));
    reporter = new ClusterReporter(liveConfig, resources.adminClient());
    failoverHistory =
        new FailoverHistory(
            server.id(), resources.dataDirectory().getPath(), reporter::collectReport);
    accessTimes =
        new AccessTimeService(
            config, resources.adminServer(), context.adminClient(), this::findAccessTimeTarget);
    addAdminHandlers(resources.adminServer());
    resources.checkpoints().transfer().setJournalFilter(this::belongsToJournal);
    backgroundThreads.scheduleAtFixedRate(
        () -> FatalErrors.runOrTerminate(context.recorders()::closeInterval),
        1,
        1,
        TimeUnit.SECONDS);
    backgroundThreads.scheduleWithFixedDelay(
        () ->
            FatalErrors.runOrTerminate(
                () -> failoverHistory.observeStatus(getStatus(), System.currentTimeMillis())),
        0,
        FailoverHistory.PERIOD.toMillis(),
        TimeUnit.MILLISECONDS);
    scheduleServiceTask(checkpointMaintenance::maintainCheckpoints, Duration.ofMillis(500));
    // This task uses no disk, so it continues while the local disk hangs.
    scheduleServiceTask(checkpointMaintenance::maintainCopies, Duration.ofMillis(250));
    scheduleServiceTask(images::maintainImage, Duration.ofSeconds(1));
    scheduleServiceTask(_ -> image.flushMoves(), Duration.ofSeconds(1));
    scheduleServiceTask(preparation::prefetchGroupsIfDue, Duration.ofSeconds(1));
    scheduleServiceTask(
        service ->
            service
                .getFeatureLevelControl()
                .raiseIfReadable(() -> reporter.collectReport().getFeatureLevel()),
        Duration.ofSeconds(1));
    supervisorThread = Thread.ofPlatform().name("supervisor").start(supervisor::superviseService);
  }

  /** Returns the resolver, whose last known memberships outlive this process. */
  private GroupResolver loadGroups() {
    GroupResolver groups = context.security().getClientAuthentication().getGroupResolver();
    Path file = resources.dataDirectory().getPath().resolve("groups.json");
    groups.loadGroups(file);
    backgroundThreads.scheduleWithFixedDelay(
        () -> FatalErrors.runOrTerminate(() -> groups.saveGroups(file)), 10, 10, TimeUnit.SECONDS);
    return groups;
  }

  /** Creates the data directory with an empty namespace at txid 0. Refuses to overwrite data. */
  public static void format(ClusterConfig config, String id) throws IOException {
    try (DataDirectory directory =
            DataDirectory.format(
                config.getNamespaceServer(id).dataDirectory(), config.clusterId(), id);
        NamespaceStore store = ServerSettings.createEmptyStore(config, BlockListener.NONE);
        NamespaceSnapshot snapshot = store.pinSnapshot();
        CheckpointWriter writer =
            ServerResources.openRepository(directory, config.clusterId()).createWriter(0)) {
      writer.commit(snapshot.writeChunks(writer, 1));
    }
  }

  /** Returns once the admin port is open. The namespace loads in the background. */
  public static NamespaceServer start(
      LiveConfig config, String id, WarmUp warmUp, HeartbeatListener watchdog) throws IOException {
    if (HeapShare.MAX_HEAP_BYTES < HeapShare.MIN_HEAP_BYTES) {
      throw new IOException(
          "A namespace server needs at least -Xmx%dm: maxHeapBytes=%d"
              .formatted(HeapShare.MIN_HEAP_BYTES >> 20, HeapShare.MAX_HEAP_BYTES));
    }
    return new NamespaceServer(config, config.get().getNamespaceServer(id), warmUp, watchdog);
  }

  @Override
  public UsageStatus getUsage() {
    return new UsageStatus(
        context.recorders().loadMeter().getLoad(),
        accessTimes.getQueue().getUsedBytes(),
        accessTimes.getQueue().getDroppedCount());
  }

  @Override
  public List<NodeReport> getNodeReports(boolean isLive) {
    NamespaceService current = supervisor.findService();
    return current == null ? List.of() : current.getNodeReports(isLive);
  }

  @Override
  public UnhealthyBlockCounts.@Nullable Snapshot findBlockCounts() {
    NamespaceService current = supervisor.findService();
    return current == null ? null : current.getBlockCounts();
  }

  @Override
  public NamespaceServerStatus getStatus() {
    NamespaceService current = supervisor.findService();
    Readiness readiness = current == null ? null : current.getReadiness();
    State state =
        switch (readiness) {
          case null -> State.LOADING;
          case Readiness.Ready _ ->
              current != null && current.isActive() ? State.ACTIVE : State.STANDBY;
          case Readiness.Diverged _ -> State.DIVERGED;
          default -> State.CATCHING_UP;
        };
    String notReadyReason =
        readiness == null ? supervisor.getLoadingReason() : readiness.getNotReadyReason();
    // It can take over, but an operator must not yet replace the disk of another server.
    if (notReadyReason == null
        && current != null
        && checkpointer.isCopyUnsaved(current.getJournalStatus())) {
      state = state == State.STANDBY ? State.CATCHING_UP : state;
      notReadyReason =
          "it is writing a checkpoint, because its disk has none that the journal continues";
    }
    return new NamespaceServerStatus(
        context.server().id(),
        state,
        notReadyReason,
        supervisor.getLoader().getProgress(),
        current == null ? null : current.getStatus(),
        context.rebuildRequests().getDigestMismatchCount(),
        context.recorders().auditLog().getDroppedCount(),
        checkpointer.getLatestCheckpoint(),
        context.recorders().reads().getCalls(),
        context.recorders().changes().getCalls(),
        context.takeovers().getTakeovers(),
        failoverHistory.getFailovers(),
        context.takeovers().getLastStepDown(),
        resources.getProcessStatus(
            current == null ? null : findCoverage(current.getJournalStatus())));
  }

  /** Returns null if no journal server with a log accepts this server. */
  private static @Nullable JournalCoverage findCoverage(JournalStatus journal) {
    return JournalCoverage.listCurrentLogs(journal).isEmpty()
        ? null
        : JournalCoverage.fromStatus(journal);
  }

  /** Until this server knows its journal's nonce, it cannot recognize a foreign one. */
  private boolean belongsToJournal(JournalId journalId) {
    NamespaceService current = supervisor.findService();
    if (current == null) {
      return false;
    }
    JournalId localId = current.getSnapshots().getIdentity().journalId();
    return localId.isCompatibleWith(journalId) && (localId.hasNonce() || !journalId.hasNonce());
  }

  public ClusterReporter getReporter() {
    return reporter;
  }

  /** Reads the configuration, the certificates and, on the active, the exclude file. Blocks. */
  public LiveConfig.Reload reloadFiles() throws IOException {
    LiveConfig.Reload reload = context.liveConfig().reloadFiles();
    NamespaceService current = supervisor.findService();
    if (current != null
        && current.isActive()
        && current.getFeatureLevelControl().getLevel().includes(FeatureLevel.NODE_ADMINISTRATION)) {
      current.getStorageAdministration().reloadExcludeFile();
    }
    return reload;
  }

  public FsckHandler createFsckHandler() {
    return new FsckHandler(
        context.security().getHttpAuthenticator(),
        context.recorders().auditLog(),
        check -> {
          try {
            return supervisor.getService().runCheckRound(check);
          } catch (AdminException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  /** Stops the server. An active first hands over to a standby, if one is ready. */
  @Override
  public void close() throws IOException {
    NamespaceService current = supervisor.findService();
    if (current != null && current.isActive()) {
      try {
        LOG.info(
            "Handed over before stopping: {}", current.getFailoverControl().handOverBeforeStop());
      } catch (IOException e) {
        LOG.warn("Stopping without a handover: {}", Failures.describeFailure(e));
      }
    }
    if (current != null && !current.isActive()) {
      current.drainClients();
    }
    warmUp.close();
    accessTimes.close();
    backgroundThreads.shutdownNow();
    supervisorThread.interrupt();
    try (resources;
        context) {
      supervisorThread.join();
      // The tasks delete their temporary files, while the data directory is still locked.
      if (!backgroundThreads.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        LOG.warn("A background task is still running: timeoutSeconds={}", STOP_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private AccessTimeUpdater.@Nullable Target findAccessTimeTarget() {
    NamespaceService current = supervisor.findService();
    return current == null ? null : current.getAccessTimeTarget();
  }

  /** Repeats {@code task} while a namespace is loaded. */
  private void scheduleServiceTask(Consumer<NamespaceService> task, Duration interval) {
    backgroundThreads.scheduleWithFixedDelay(
        () ->
            FatalErrors.runOrTerminate(
                () -> Optional.ofNullable(supervisor.findService()).ifPresent(task)),
        0,
        interval.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  private void addAdminHandlers(AdminServer admin) {
    admin.addHandler(AdminApi.STATUS_PATH, this::getStatus);
    admin.addHandler(AdminApi.RELOAD_PATH, this::reloadFiles);
    StateCopySource.addHandler(
        admin,
        context.config(),
        () -> supervisor.getService().getCopySource(),
        context.recorders()::getP99Micros);
    AdminPortAcceptor.addHandlers(admin, () -> supervisor.getService().getForwarding());
    admin.addHandler(
        AdminApi.HANDOVER_NOTICE_PATH,
        () -> {
          supervisor.getService().getFailoverControl().expectHandover();
          return getStatus();
        });
    admin.addHandler(
        AdminApi.FAILOVER_PATH,
        AdminApi.FailoverRequest.class,
        request -> supervisor.getService().getFailoverControl().handOver(request.target()));
    admin.addHandler(
        AdminApi.CHECKPOINT_PATH,
        () -> checkpointer.writeCheckpoint(supervisor.getService().getSnapshots()));
    admin.addHandler(
        AdminApi.IMAGE_PATH, () -> images.storeImage(supervisor.getService().getCopySource()));
    admin.addHandler(
        AdminApi.MEMBERS_PATH,
        MemberChange.class,
        change -> MemberControl.advanceChange(supervisor.getService(), replicator, change));
    admin.addHandler(
        AdminApi.FORCE_RECOVERY_PATH,
        AdminApi.RecoveryRequest.class,
        request -> supervisor.getService().getStorageAdministration().forceRecoveries(request));
    admin.addHandler(
        AdminApi.VERIFY_PATH,
        () -> checkpointer.verifyState(supervisor.getService().getSnapshots()));
    admin.addHandler(
        AdminApi.FINALIZE_IMPORT_PATH,
        () -> supervisor.getService().getImportControl().finalizeImport());
    admin.addHandler(
        AdminApi.TOP_PATH, AdminApi.TopRequest.class, context.recorders().sampler()::sampleCalls);
    var forcedClaims =
        new ForcedClaims(
            supervisor.getLoader(),
            checkpointer,
            resources.checkpoints(),
            context.rebuildRequests());
    admin.addHandler(
        AdminApi.FORCE_CLAIM_PATH,
        AdminApi.OverrideRequest.class,
        request -> forcedClaims.forceClaim(supervisor.getService(), request.excludedIds()));
  }
}
