package io.qjfs.server;

import io.qjfs.blocks.BlockManager;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.Failures;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointReplicator;
import io.qjfs.server.checkpoint.CheckpointRequirement;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.JournalCoverage;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.forwarding.AdminPortAcceptor;
import io.qjfs.server.monitor.ClusterReporter;
import io.qjfs.server.monitor.ServerReport;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.NamespaceServerStatus.State;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import io.qjfs.store.BlockListener;
import io.qjfs.store.NamespaceSnapshot;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A namespace server process. It loads a checkpoint into a {@link NamespaceService}, replaces that
 * service when a rebuild is requested, and serves the administration endpoints throughout.
 */
public final class NamespaceServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceServer.class);
  private static final Duration LOAD_RETRY_DELAY = Duration.ofSeconds(1);

  private static final long STOP_TIMEOUT_SECONDS = 5;

  private final ServerResources resources;
  private final ServerContext context;
  private final CheckpointLoader loader;
  private final Checkpointer checkpointer;
  private final CheckpointReplicator replicator;
  private final JournalIdFile journalIdFile;
  private final CompactionFallback compactionPolicy;
  private final TakeoverPreparation preparation;
  private final ScheduledExecutorService backgroundThreads =
      Executors.newScheduledThreadPool(
          7, Thread.ofPlatform().name("background-", 0).daemon().factory());
  private final HeartbeatListener watchdog;
  private final Thread supervisorThread;
  private volatile @Nullable NamespaceService service;
  private volatile String loadObstacle = "it is loading a checkpoint";

  private NamespaceServer(
      ClusterConfig config, NamespaceServerConfig server, HeartbeatListener watchdog)
      throws IOException {
    this.watchdog = watchdog;
    resources = ServerResources.open(config, server);
    context = ServerContext.open(config, server, resources.identity());
    loader =
        new CheckpointLoader(
            resources.checkpoints(), this::requestJournalIds, ServerSettings.LOAD_THREAD_COUNT);
    checkpointer =
        new Checkpointer(resources.checkpoints(), ServerSettings.CHECKPOINT_THREAD_COUNT);
    replicator =
        new CheckpointReplicator(
            resources.checkpoints(), config.checkpoint().retainedEdits(), System::nanoTime);
    compactionPolicy =
        new CompactionFallback(resources.dataDirectory().getPath(), context.rebuildRequests());
    journalIdFile = new JournalIdFile(resources.dataDirectory().getPath());
    preparation = new TakeoverPreparation(context);
    addAdminHandlers(resources.adminServer());
    resources.checkpoints().transfer().setJournalFilter(this::belongsToJournal);
    backgroundThreads.scheduleAtFixedRate(
        () -> FatalErrors.runOrTerminate(context.recorders()::closeInterval),
        1,
        1,
        TimeUnit.SECONDS);
    scheduleServiceTask(this::maintainCheckpoints, Duration.ofMillis(500));
    // This task uses no disk, so it continues while the local disk hangs.
    scheduleServiceTask(this::maintainCopies, Duration.ofMillis(250));
    scheduleServiceTask(preparation::warmUpIfNeeded, Duration.ofMillis(100));
    scheduleServiceTask(preparation::prefetchGroupsIfDue, Duration.ofSeconds(1));
    supervisorThread = Thread.ofPlatform().name("supervisor").start(this::superviseService);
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
  public static NamespaceServer start(ClusterConfig config, String id, HeartbeatListener watchdog)
      throws IOException {
    return new NamespaceServer(config, config.getNamespaceServer(id), watchdog);
  }

  /** Does not block. */
  public NamespaceServerStatus getStatus() {
    NamespaceService current = service;
    Readiness readiness = current == null ? null : current.getReadiness();
    State state =
        switch (readiness) {
          case null -> State.LOADING;
          case Readiness.Ready _ ->
              current != null && current.isActive() ? State.ACTIVE : State.STANDBY;
          case Readiness.Diverged _ -> State.DIVERGED;
          default -> State.CATCHING_UP;
        };
    return new NamespaceServerStatus(
        context.server().id(),
        state,
        readiness == null ? loadObstacle : readiness.getNotReadyReason(),
        loader.getProgress(),
        current == null ? null : current.getStatus(),
        context.rebuildRequests().getDigestMismatchCount(),
        context.recorders().auditLog().getDroppedCount(),
        checkpointer.getLatestCheckpoint(),
        context.recorders().reads().getCalls(),
        context.recorders().changes().getCalls(),
        context.takeovers().getTakeovers(),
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
    NamespaceService current = service;
    if (current == null) {
      return false;
    }
    JournalId localId = current.getSnapshots().getIdentity().journalId();
    return localId.isCompatibleWith(journalId) && (localId.hasNonce() || !journalId.hasNonce());
  }

  /** Stops the server. An active first hands over to a standby, if one is ready. */
  @Override
  public void close() throws IOException {
    NamespaceService current = service;
    if (current != null && current.isActive()) {
      try {
        LOG.info(
            "Handed over before stopping: {}",
            context.failoverControl().handOverBeforeStop(current));
      } catch (IOException e) {
        LOG.warn("Stopping without a handover: {}", Failures.describeFailure(e));
      }
    }
    if (current != null && !current.isActive()) {
      current.drainClients();
    }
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

  /** Repeats {@code task} while a namespace is loaded. */
  private void scheduleServiceTask(Consumer<NamespaceService> task, Duration interval) {
    backgroundThreads.scheduleWithFixedDelay(
        () -> FatalErrors.runOrTerminate(() -> Optional.ofNullable(service).ifPresent(task)),
        0,
        interval.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  private void addAdminHandlers(AdminServer admin) {
    admin.addHandler(AdminApi.STATUS_PATH, this::getStatus);
    AdminPortAcceptor.addHandlers(admin, () -> getService().getForwarding());
    admin.addHandler(
        AdminApi.PRECONNECT_PATH,
        () -> {
          getService().rejectRetriesFor(FailoverControl.REJECTION_DURATION);
          return getStatus();
        });
    admin.addHandler(
        AdminApi.FAILOVER_PATH,
        AdminApi.FailoverRequest.class,
        request -> context.failoverControl().handOver(getService(), request.target()));
    admin.addHandler(
        AdminApi.CHECKPOINT_PATH, () -> checkpointer.writeCheckpoint(getService().getSnapshots()));
    admin.addHandler(
        AdminApi.FORCE_RECOVERY_PATH,
        AdminApi.RecoveryRequest.class,
        request -> getService().forceRecoveries(request));
    admin.addHandler(
        AdminApi.VERIFY_PATH, () -> checkpointer.verifyState(getService().getSnapshots()));
    var forcedClaims =
        new ForcedClaims(loader, checkpointer, resources.checkpoints(), context.rebuildRequests());
    admin.addHandler(
        AdminApi.FORCE_CLAIM_PATH,
        AdminApi.OverrideRequest.class,
        request -> forcedClaims.forceClaim(getService(), request.excludedIds()));
  }

  private NamespaceService getService() throws AdminException {
    NamespaceService current = service;
    if (current == null) {
      throw new AdminException(
          AdminException.UNAVAILABLE,
          "%s is unavailable: %s".formatted(context.server().id(), loadObstacle));
    }
    return current;
  }

  private void superviseService() {
    try {
      CheckpointRequirement requirement = CheckpointRequirement.NONE;
      while (true) {
        try (NamespaceService current = loadService(requirement)) {
          current.setWatchdog(watchdog);
          service = current;
          try {
            requirement = context.rebuildRequests().awaitRequest();
          } finally {
            service = null;
          }
        }
      }
    } catch (InterruptedException e) {
      LOG.info("Stopped");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Repeats until a checkpoint that meets the requirement is loaded. */
  private NamespaceService loadService(CheckpointRequirement requirement)
      throws IOException, InterruptedException {
    ClusterConfig config = context.config();
    while (!backgroundThreads.isShutdown()) {
      loadObstacle = "it is loading a checkpoint";
      BlockManager blocks = BlockManager.start(ServerSettings.getBlockOptions(config));
      CheckpointLoader.Loaded loaded;
      try (StateLoader stateLoader =
          new StateLoader(
              NamespaceStore.newLoader(
                  ServerSettings.getMemoryLimitBytes(config), blocks.getBlockListener()))) {
        loaded = loader.loadState(stateLoader, requirement, ServerSettings.getRetryLimits(config));
      } catch (IOException e) {
        blocks.close();
        loadObstacle = Failures.describeFailure(e);
        LOG.warn("Cannot load a checkpoint yet: {}", loadObstacle);
        Thread.sleep(LOAD_RETRY_DELAY);
        continue;
      }
      loaded.state().setCompactionPolicy(compactionPolicy);
      blocks.finishLoad(loaded.state().getStore().getLatestView().getLastBlockId());
      return new NamespaceService(
          context,
          journalIdFile.completeIdentity(loaded.identity()),
          loaded.state(),
          blocks,
          preparation::needsWarmUp,
          this::startCheckpoint);
    }
    throw new InterruptedException();
  }

  private List<JournalId> requestJournalIds() {
    var reporter = new ClusterReporter(context.config(), resources.adminClient());
    return ServerReport.getStatuses(reporter.collectReport().journalServers()).stream()
        .map(JournalProcessStatus::identity)
        .filter(Objects::nonNull)
        .map(JournalIdentity::journalId)
        .toList();
  }

  private CompletableFuture<CheckpointInfo> startCheckpoint(NamespaceService current) {
    return checkpointer.requestCheckpoint(current.getSnapshots(), backgroundThreads);
  }

  private void maintainCopies(NamespaceService current) {
    if (!current.hasDigestMismatch()) {
      try {
        replicator.maintainCopies(current.getJournalStatus(), current::purgeJournal);
      } catch (RejectedExecutionException e) {
        LOG.info("The purge is postponed, because the namespace is closing");
      }
    }
  }

  private void maintainCheckpoints(NamespaceService current) {
    JournalId journalId = current.getSnapshots().getIdentity().journalId();
    loader.setJournalId(journalId);
    journalIdFile.storeId(journalId);
    if (current.hasDigestMismatch()) {
      return;
    }
    try {
      JournalStatus journal = current.getJournalStatus();
      boolean isUrgent =
          replicator.isCheckpointUrgent() && (!current.isActive() || journal.standbys().isEmpty());
      checkpointer.runPeriodicWork(journal, current.isActive(), isUrgent, current.getSnapshots());
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "Checkpoint maintenance failed and will be repeated: {}", Failures.describeFailure(e));
    }
  }
}
