package io.qjfs.server;

import io.qjfs.blocks.BlockManager;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.memory.HeapCommitter;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointRequirement;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.CompactionFallback;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.copy.LoadEnvironment;
import io.qjfs.server.copy.StateCopier;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.service.NamespaceService;
import io.qjfs.server.service.ServerContext;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.warmup.TakeoverPreparation;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import io.qjfs.store.NamespaceStore;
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

  private final ServerContext context;
  private final AdminClient adminClient;
  private final Checkpointer checkpointer;
  private final ExecutorService backgroundThreads;
  private final CheckpointLoader loader;
  private final StateCopier copier;
  private final JournalIdFile journalIdFile;
  private final CompactionFallback compactionPolicy;
  private final TakeoverPreparation preparation;
  private final HeartbeatListener watchdog;
  private volatile @Nullable NamespaceService service;
  private volatile String loadingReason = "it is loading a checkpoint";

  ServiceSupervisor(
      ServerContext context,
      ServerResources resources,
      Checkpointer checkpointer,
      JournalIdFile journalIdFile,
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
    this.watchdog = watchdog;
    loader =
        new CheckpointLoader(
            resources.checkpoints(),
            this::requestJournalStatuses,
            ServerSettings.LOAD_THREAD_COUNT);
    compactionPolicy =
        new CompactionFallback(resources.dataDirectory().getPath(), context.rebuildRequests());
    copier =
        new StateCopier(
            config,
            server.id(),
            resources.identity(),
            resources.adminClient(),
            loader,
            journalIdFile,
            new LoadEnvironment(
                resources.checkpoints().repository(),
                (pool, binding, listener) ->
                    context.transport().connectJournal(pool, binding, server.id(), listener),
                ServerSettings.getMemoryLimitBytes(config),
                ServerSettings.getRetryLimits(config),
                ServerSettings.LOAD_THREAD_COUNT));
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

  /**
   * Tries to copy each current server once, and then checkpoints until one meets the requirement.
   */
  private NamespaceService loadService(CheckpointRequirement requirement)
      throws IOException, InterruptedException {
    ClusterConfig config = context.config();
    copier.clearAttempts();
    while (!backgroundThreads.isShutdown()) {
      // After a digest mismatch, only an independent replay shows which server is wrong.
      // After a rollback, the checkpoint load archives the local checkpoints with dropped edits.
      Optional<NamespaceServerConfig> source =
          context.rebuildRequests().getDigestMismatchCount() == 0 && requirement.rollback() == null
              ? copier.findSource(preparation::setActiveCallRate)
              : Optional.empty();
      loadingReason =
          source
              .map(server -> "it is copying the namespace from " + server.id())
              .orElse("it is loading a checkpoint");
      long startNanos = System.nanoTime();
      BlockManager blocks = BlockManager.start(ServerSettings.getBlockOptions(config));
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
        checkpointer.requireVerification(
            loaded.state().getCommittedVersion().txid(),
            Duration.ofNanos(System.nanoTime() - startNanos));
      }
      loaded.state().setCompactionPolicy(compactionPolicy);
      blocks.finishLoad(loaded.state().getStore().getLatestView().getLastBlockId());
      // Usually finished during the load. Until then, an allocation can stall the lease.
      HeapCommitter.commitHeap();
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

  private CheckpointLoader.Loaded loadCheckpoint(
      BlockManager blocks, CheckpointRequirement requirement) throws IOException {
    long limitBytes = ServerSettings.getMemoryLimitBytes(context.config());
    try (var stateLoader =
        new StateLoader(NamespaceStore.newLoader(limitBytes, blocks.getBlockListener()))) {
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
