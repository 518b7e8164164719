package io.qjfs.server;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.ReplicaMoves;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.memory.HeapCommitter;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointRequirement;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.CompactionFallback;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.copy.LoadEnvironment;
import io.qjfs.server.copy.StateCopier;
import io.qjfs.server.copy.StoredImage;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.restart.MemoryRetention;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.service.NamespaceService;
import io.qjfs.server.service.ServerContext;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.warmup.TakeoverPreparation;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the state into a {@link NamespaceService}, and replaces it when a rebuild is requested. */
final class ServiceSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceSupervisor.class);
  private static final Duration LOAD_RETRY_DELAY = Duration.ofSeconds(1);

  /** A server with retained memory needs no peer, so a silent one must not delay it for long. */
  private static final Duration ADOPTION_STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** Missing a busy peer costs a checkpoint load and every block report, which take minutes. */
  private static final Duration COPY_STATUS_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RENEWAL_POLL_INTERVAL = Duration.ofMillis(100);

  private final ServerContext context;
  private final AdminClient adminClient;
  private final Checkpointer checkpointer;
  private final ExecutorService backgroundThreads;
  private final CheckpointLoader loader;
  private final MemoryRetention retention;
  private final LoadEnvironment environment;
  private final StateCopier copier;
  private final StoredImage image;
  private final JournalIdFile journalIdFile;
  private final CompactionFallback compactionPolicy;
  private final TakeoverPreparation preparation;
  private final HeartbeatListener watchdog;
  private volatile @Nullable NamespaceService service;

  /** The moves that wait for the replay, if the service has started from the image. */
  private @Nullable ReplicaMoves storedMoves;

  private volatile String loadingReason = "it is loading a checkpoint";

  ServiceSupervisor(
      ServerContext context,
      ServerResources resources,
      Checkpointer checkpointer,
      JournalIdFile journalIdFile,
      MemoryRetention retention,
      StoredImage image,
      TakeoverPreparation preparation,
      HeartbeatListener watchdog,
      ExecutorService backgroundThreads)
      throws IOException {
    ClusterConfig config = context.config();
    NamespaceServerConfig server = context.server();
    this.context = context;
    adminClient = resources.adminClient();
    this.checkpointer = checkpointer;
    this.backgroundThreads = backgroundThreads;
    this.journalIdFile = journalIdFile;
    this.preparation = preparation;
    this.image = image;
    this.watchdog = watchdog;
    loader =
        new CheckpointLoader(
            resources.checkpoints(),
            this::requestJournalStatuses,
            ServerSettings.LOAD_THREAD_COUNT);
    compactionPolicy =
        new CompactionFallback(resources.dataDirectory().getPath(), context.rebuildRequests());
    this.retention = retention;
    environment =
        new LoadEnvironment(
            resources.checkpoints().repository(),
            image,
            (pool, binding, listener) ->
                context.transport().connectJournal(pool, binding, server.id(), listener),
            retention::createRegions,
            ServerSettings.getMemoryLimitBytes(config),
            ServerSettings.getRetryLimits(config),
            ServerSettings.LOAD_THREAD_COUNT);
    copier =
        new StateCopier(
            config,
            server.id(),
            resources.identity(),
            resources.adminClient(),
            loader,
            journalIdFile,
            environment);
  }

  CheckpointLoader getLoader() {
    return loader;
  }

  /** Says why {@link #findService} returns null. */
  String getLoadingReason() {
    return loadingReason;
  }

  @Nullable NamespaceService findService() {
    return service;
  }

  NamespaceService getService() throws AdminException {
    NamespaceService current = service;
    if (current == null) {
      throw new AdminException(
          AdminException.UNAVAILABLE,
          "%s is unavailable: %s".formatted(context.server().id(), loadingReason));
    }
    return current;
  }

  /** Runs until its thread is interrupted. */
  void superviseService() {
    try (retention) {
      Optional<NamespaceService> adopted = adoptService();
      CheckpointRequirement requirement =
          runService(adopted.isPresent() ? adopted.get() : loadService(CheckpointRequirement.NONE));
      while (true) {
        requirement = runService(loadService(requirement));
      }
    } catch (InterruptedException e) {
      LOG.info("Stopped");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Closes {@code current} when a rebuild is requested, and returns which checkpoints it may use.
   */
  private CheckpointRequirement runService(NamespaceService current)
      throws IOException, InterruptedException {
    try (current) {
      current.setWatchdog(watchdog);
      service = current;
      try {
        do {
          if (storedMoves != null) {
            storedMoves.applyPendingMoves();
          }
          boolean isReady = current.getReadiness() instanceof Readiness.Ready;
          retention.startPassesIfDue(isReady, context.rebuildRequests()::requestRebuild);
          if (current.hasDigestMismatch()) {
            retention.withdrawRestartPoint();
          } else {
            retention.renewRestartPoint(current.getRestartSource(), isReady);
          }
        } while (!context.rebuildRequests().pollRequest(RENEWAL_POLL_INTERVAL));
        CheckpointRequirement requirement = context.rebuildRequests().awaitRequest();
        retention.withdrawRestartPoint();
        return requirement;
      } catch (InterruptedException e) {
        retention.keepTables();
        throw e;
      } finally {
        service = null;
        storedMoves = null;
      }
    }
  }

  /** Continues with the tables of this server's previous process, if it has left usable ones. */
  private Optional<NamespaceService> adoptService() throws IOException {
    long startNanos = System.nanoTime();
    loadingReason = "it is taking over the memory of its previous process";
    var source =
        CompletableFuture.supplyAsync(
            () -> copier.findSource(ADOPTION_STATUS_TIMEOUT, preparation::setActiveCallRate),
            Thread.ofPlatform().name("copy-status").daemon()::start);
    Optional<MemoryRetention.Adopted> result =
        retention.finishAdoption(
            (identity, epoch) -> {
              checkpointer.refreshLatestCheckpoint();
              loader.checkOrigin(loader.findJournalId(journalIdFile), identity, epoch);
            },
            source.thenApply(Optional::isPresent));
    if (result.isEmpty()) {
      return Optional.empty();
    }
    MemoryRetention.Adopted adopted = result.get();
    requireVerification(adopted.state(), startNanos);
    return Optional.of(
        createService(adopted.header().identity(), adopted.state(), adopted.blocks()));
  }

  private BlockManager startBlocks(RegionSource regions) {
    return BlockManager.start(ServerSettings.getBlockOptions(context.liveConfig()), regions);
  }

  private void requireVerification(ReplicatedState state, long loadStartNanos) {
    checkpointer.requireVerification(
        state.getCommittedVersion().txid(),
        retention.getPassDuration().multipliedBy(2).plusNanos(System.nanoTime() - loadStartNanos));
  }

  private NamespaceService createService(
      ClusterIdentity identity, ReplicatedState state, BlockManager blocks) throws IOException {
    state.setCompactionPolicy(compactionPolicy);
    image.logMoves(blocks);
    // Usually finished during the load. Until then, an allocation can stall the lease.
    HeapCommitter.commitHeap();
    return new NamespaceService(
        context,
        journalIdFile.completeIdentity(identity),
        state,
        blocks,
        preparation::needsWarmUp,
        this::startCheckpoint);
  }

  /**
   * Tries to copy each current server once, then the stored image, and then checkpoints until one
   * meets the requirement.
   */
  private NamespaceService loadService(CheckpointRequirement requirement)
      throws IOException, InterruptedException {
    copier.clearAttempts();
    // After a digest mismatch, only an independent replay shows which server is wrong.
    // After a rollback, the checkpoint load archives the local checkpoints with dropped edits.
    boolean mayCopy =
        context.rebuildRequests().getDigestMismatchCount() == 0 && requirement.rollback() == null;
    if (!mayCopy) {
      image.deleteImage("The state that it was made from may be wrong or rolled back");
    }
    while (!backgroundThreads.isShutdown()) {
      Optional<NamespaceServerConfig> source =
          mayCopy
              ? copier.findSource(COPY_STATUS_TIMEOUT, preparation::setActiveCallRate)
              : Optional.empty();
      Optional<NamespaceService> stored =
          mayCopy && source.isEmpty() ? loadImage(requirement) : Optional.empty();
      if (stored.isPresent()) {
        return stored.get();
      }
      loadingReason =
          source
              .map(server -> "it is copying the namespace from " + server.id())
              .orElse("it is loading a checkpoint");
      long startNanos = System.nanoTime();
      BlockManager blocks = startBlocks(retention.createRegions());
      CheckpointLoader.Loaded loaded;
      try {
        checkpointer.refreshLatestCheckpoint();
        loaded =
            source.isPresent()
                ? copier.copyState(source.get(), blocks, requirement)
                : loadCheckpoint(blocks, requirement);
      } catch (IOException e) {
        blocks.close();
        if (source.isPresent()) {
          LOG.warn("Cannot copy from {}: {}", source.get().id(), Failures.describeFailure(e));
          continue;
        }
        loadingReason = Failures.describeFailure(e);
        LOG.warn("Cannot load a checkpoint yet: {}", loadingReason);
        Thread.sleep(LOAD_RETRY_DELAY);
        continue;
      }
      if (source.isPresent()) {
        requireVerification(loaded.state(), startNanos);
      }

      blocks.finishLoad(loaded.state().getStore().getLatestView().getLastBlockId());
      return createService(loaded.identity(), loaded.state(), blocks);
    }
    throw new InterruptedException();
  }

  private Optional<NamespaceService> loadImage(CheckpointRequirement requirement)
      throws IOException {
    long startNanos = System.nanoTime();
    BlockManager blocks = null;
    CheckpointLoader.Loaded loaded = null;
    try {
      checkpointer.refreshLatestCheckpoint();
      Optional<CheckpointInfo> info =
          environment.findCurrentImage().filter(each -> loader.isContinued(each, requirement));
      if (info.isEmpty()) {
        return Optional.empty();
      }
      loader.checkOrigin(
          loader.findJournalId(journalIdFile), info.get().identity(), info.get().epoch());
      loadingReason = "it is loading its image";
      blocks = startBlocks(retention.createRegions());
      loaded =
          image.loadState(
              info.get(),
              blocks,
              environment,
              (completed, total) ->
                  loader.reportProgress(context.server().id(), startNanos, completed, total));
      blocks.finishLoad(loaded.state().getStore().getLatestView().getLastBlockId());
      ReplicaMoves moves = blocks.getCopies().newReplicaMoves();
      image.readMoves(moves);
      storedMoves = moves;
    } catch (IOException e) {
      Optional.ofNullable(loaded).ifPresent(each -> each.state().close());
      Optional.ofNullable(blocks).ifPresent(BlockManager::close);
      if (!Thread.currentThread().isInterrupted()) {
        image.deleteImage(Failures.describeFailure(e));
      }
      return Optional.empty();
    } finally {
      loader.clearProgress();
    }

    requireVerification(loaded.state(), startNanos);
    return Optional.of(createService(loaded.identity(), loaded.state(), blocks));
  }

  private CheckpointLoader.Loaded loadCheckpoint(
      BlockManager blocks, CheckpointRequirement requirement) throws IOException {
    try (StateLoader stateLoader = environment.newCheckpointLoader(blocks.getBlockListener())) {
      return loader.loadState(
          stateLoader, requirement, ServerSettings.getRetryLimits(context.config()));
    }
  }

  private List<JournalProcessStatus> requestJournalStatuses() {
    return ServerReport.getStatuses(
        new ClusterReporter(context.config(), adminClient).collectJournalServers());
  }

  private CompletableFuture<CheckpointInfo> startCheckpoint(NamespaceService current) {
    return checkpointer.requestCheckpoint(current.getSnapshots(), backgroundThreads);
  }
}
