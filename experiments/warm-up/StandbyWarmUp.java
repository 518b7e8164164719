package io.qjfs.server;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Failures;
import io.qjfs.common.JournalId;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.placement.CpuPlacement;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.runtime.JournalFormatter;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.protocol.Authentication;
import io.qjfs.protocol.GroupResolver;
import io.qjfs.protocol.RpcServer;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.warmup.ClassPreloader;
import io.qjfs.server.warmup.WarmUpLoad;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Makes two scratch servers inside this process hand over to each other under load, so that a real
 * takeover or step-down runs compiled code. The scratch cluster has its own ID, namespace and
 * journal, and listens on loopback for a few seconds. Its clients prove a secret that never leaves
 * this process. See journal/standby-warm-up.md.
 */
final class StandbyWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyWarmUp.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long HANDOVER_INTERVAL_MILLIS = 80;

  /** Short, so that entries expire, as most have by the time of a takeover. */
  private static final Duration GROUP_CACHE_TIME = Duration.ofSeconds(2);

  private StandbyWarmUp() {}

  /** A failure, also of a scratch server, costs only speed, so it is logged and not thrown. */
  static void runWarmUp(ServerContext realContext, BooleanSupplier isCancelled) {
    Runnable task = () -> runAndLogWarmUp(realContext, isCancelled);
    try {
      FailureDomain.runIsolated(
          "warm-up", () -> ScopedValue.where(CpuPlacement.BACKGROUND_SCOPE, true).run(task));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runAndLogWarmUp(ServerContext realContext, BooleanSupplier isCancelled) {
    long startNanos = System.nanoTime();
    Path directory =
        realContext
            .config()
            .journal()
            .markDirectory()
            .resolve(
                "qjfs-%s-%s.warm-up"
                    .formatted(realContext.config().clusterId(), realContext.server().id()));
    try {
      for (Class<?> member :
          List.of(
              RpcServer.class,
              JournalClient.class,
              NamespaceStore.class,
              BlockManager.class,
              ClientMethods.class,
              StandbyWarmUp.class)) {
        ClassPreloader.loadModule(member);
      }
      PrivateFiles.deleteTree(directory);
      LOG.info("Warming up: scratchDirectory={}", directory);
      try (var ports = new PortReservations()) {
        runScratchCluster(
            realContext,
            directory,
            createScratchConfig(directory, ports),
            () -> isCancelled.getAsBoolean() || System.nanoTime() - startNanos > TIMEOUT.toNanos());
      } finally {
        PrivateFiles.deleteTree(directory);
      }
      LOG.info(
          "Warmed up the serving path: durationMillis={}",
          (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOG.warn("The warm-up failed, so a takeover will be slower: {}", Failures.describeFailure(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runScratchCluster(
      ServerContext realContext, Path directory, ClusterConfig config, BooleanSupplier isCancelled)
      throws IOException, InterruptedException, ExecutionException {
    PrivateFiles.createDirectory(directory);
    JournalServerConfig journal = config.journalServers().getFirst();
    Path journalDirectory = directory.resolve(JournalServerProcess.JOURNAL_DIRECTORY);
    JournalFormatter.format(journalDirectory, config.clusterId());
    String secretRealm = UUID.randomUUID().toString();
    var security =
        new ClientSecurity(
            Authentication.createPrivate(
                new GroupResolver(Map.of(), GROUP_CACHE_TIME), secretRealm));
    try (ServerContext context = openScratchContext(realContext, config, 0, security);
        ServerContext otherContext = openScratchContext(realContext, config, 1, security);
        JournalServerRuntime _ =
            JournalServerRuntime.start(
                new JournalMember(config.clusterId(), journal.id(), List.of(journal.id())),
                journal.getBindAddress(journal.journalPort()),
                journalDirectory,
                directory,
                context.identity().newNettyServerContext(),
                JournalOptions.fromConfig(config.journal()),
                _ -> {},
                FatalErrors::handleFailure);
        NamespaceService first = startEmptyService(context);
        NamespaceService second = startEmptyService(otherContext);
        WarmUpLoad load = new WarmUpLoad(config.namespaceServers(), secretRealm)) {
      Future<?> jobs = load.startJobs(config.namespace().getSuperuser());
      while (!jobs.isDone()) {
        if (isCancelled.getAsBoolean()) {
          return;
        }
        (first.isActive() ? first : second).callJournal(client -> client.handOver(null));
        Thread.sleep(HANDOVER_INTERVAL_MILLIS);
      }
      jobs.get();
    }
  }

  private static ServerContext openScratchContext(
      ServerContext realContext, ClusterConfig config, int serverIndex, ClientSecurity security)
      throws IOException {
    NamespaceServerConfig server = config.namespaceServers().get(serverIndex);
    return ServerContext.open(
        config,
        server,
        realContext.identity(),
        security,
        ForwardingChannel.Connector.DISCONNECTED,
        NOPLogger.NOP_LOGGER);
  }

  private static NamespaceService startEmptyService(ServerContext context) throws IOException {
    BlockManager blocks = BlockManager.start(ServerSettings.getBlockOptions(context.config()));
    ReplicatedState state =
        new ReplicatedState(
            ServerSettings.createEmptyStore(context.config(), blocks.getBlockListener()),
            new RetryTable(ServerSettings.getRetryLimits(context.config())));
    // Compiles both replay paths, although scratch servers rarely lag.
    state.setCompactionPolicy(editCount -> editCount % 2 == 0);
    blocks.finishLoad(0);
    var identity =
        new ClusterIdentity(
            JournalId.createUnassigned(0, state.getCommittedVersion().digest()),
            StorageIdentity.deriveFrom(context.config().clusterId()));
    return new NamespaceService(
        context,
        identity,
        state,
        blocks,
        _ -> false,
        _ -> CompletableFuture.completedFuture(state));
  }

  static ClusterConfig createScratchConfig(Path directory, PortReservations ports)
      throws IOException {
    String yaml =
        """
        cluster-id: warm-up
        namespace-servers:
          - {id: warm-up-1, host: 127.0.0.1, client-port: %d, storage-port: %d, data-directory: a}
          - {id: warm-up-2, host: 127.0.0.1, client-port: %d, storage-port: %d, data-directory: b,
             admin-port: 1, http-port: 2}
        journal-servers:
          - {id: warm-up-journal, host: 127.0.0.1, journal-port: %d}
        journal: {segment-bytes: 4194304, mark-directory: marks}
        audit: {max-file-bytes: 1048576, max-files: 1}
        resources: {client-threads: 2, memory-limit-bytes: 268435456, retry-table-outcomes: 50000}
        """
            .formatted(
                ports.reservePort(),
                ports.reservePort(),
                ports.reservePort(),
                ports.reservePort(),
                ports.reservePort());
    return ClusterConfig.parse(yaml, directory);
  }
}
