package io.qjfs.server;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.Failures;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.runtime.JournalFormatter;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.protocol.Authentication;
import io.qjfs.protocol.GroupResolver;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.warmup.WarmUpLoad;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a standby take over and serve once, in a scratch cluster inside its own process, so that a
 * real takeover runs compiled code. The scratch cluster has its own ID, namespace and journal, and
 * listens on loopback for a few seconds. Its clients prove a secret that never leaves this process.
 * See journal/standby-warm-up.md.
 */
final class StandbyWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyWarmUp.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private StandbyWarmUp() {}

  /** A failure costs only speed, so it is logged and not thrown. */
  static void runWarmUp(ServerContext realContext, BooleanSupplier isCancelled) {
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
      PrivateFiles.deleteTree(directory);
      try {
        runScratchCluster(
            realContext,
            directory,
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
      ServerContext realContext, Path directory, BooleanSupplier isCancelled)
      throws IOException, InterruptedException, ExecutionException {
    ClusterConfig config = createScratchConfig(directory);
    PrivateFiles.createDirectory(directory);
    JournalServerConfig journal = config.journalServers().getFirst();
    Path journalDirectory = directory.resolve(JournalServerProcess.JOURNAL_DIRECTORY);
    JournalFormatter.format(journalDirectory, config.clusterId());
    String secretRealm = UUID.randomUUID().toString();
    var security =
        new ClientSecurity(Authentication.createPrivate(new GroupResolver(Map.of()), secretRealm));
    try (ServerContext context =
            ServerContext.open(
                config, config.namespaceServers().getFirst(), realContext.identity(), security);
        JournalServerRuntime _ =
            JournalServerRuntime.start(
                config.clusterId(),
                journal.id(),
                journal.getBindAddress(journal.journalPort()),
                journalDirectory,
                directory,
                context.identity().newNettyServerContext(),
                JournalOptions.fromConfig(config.journal()),
                failure -> LOG.warn("The warm-up journal failed", failure));
        NamespaceService service = startEmptyService(context)) {
      while (!service.isActive()) {
        if (isCancelled.getAsBoolean()) {
          return;
        }
        Thread.sleep(10);
      }
      WarmUpLoad.runJobs(
          context.server().getClientAddress(),
          config.namespace().getSuperuser(),
          secretRealm,
          isCancelled);
    }
  }

  private static NamespaceService startEmptyService(ServerContext context) throws IOException {
    BlockManager blocks = BlockManager.start(ServerSettings.getBlockOptions(context.config()));
    ReplicatedState state =
        new ReplicatedState(
            ServerSettings.createEmptyStore(context.config(), blocks.getBlockListener()),
            new RetryTable(ServerSettings.getRetryLimits(context.config())));
    blocks.finishLoad(0);
    return new NamespaceService(
        context, state, blocks, _ -> CompletableFuture.completedFuture(state));
  }

  static ClusterConfig createScratchConfig(Path directory) throws IOException {
    String yaml =
        """
        cluster-id: warm-up
        namespace-servers:
          - {id: warm-up, host: 127.0.0.1, client-port: %d, storage-port: %d, data-directory: data}
        journal-servers:
          - {id: warm-up-journal, host: 127.0.0.1, journal-port: %d}
        journal: {segment-bytes: 4194304}
        resources: {client-threads: 2, memory-limit-bytes: 268435456, retry-table-outcomes: 50000}
        """
            .formatted(findFreePort(), findFreePort(), findFreePort());
    return ClusterConfig.parse(yaml, directory);
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
