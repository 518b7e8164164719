package io.qjfs.server.service;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.DamagedCheckpointException;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.JournalStatuses;
import io.qjfs.server.PortReservations;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointPeers;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checkpoints and shutdown of a standby on real threads. Its journal server never replies. */
@Timeout(100)
class NamespaceServiceTest {
  private static final Executor NEW_THREAD = Thread::startVirtualThread;

  /** Replaces one method of the store or of its snapshots. */
  private interface Interceptor {
    Object interceptCall(Callable<Object> original) throws Exception;
  }

  private final Map<String, Interceptor> interceptors = new ConcurrentHashMap<>();
  private final CountDownLatch callBlocked = new CountDownLatch(1);
  private final CountDownLatch callReleased = new CountDownLatch(1);
  @AutoClose private final PortReservations ports = new PortReservations();
  @AutoClose private ServerContext context;
  private NamespaceService service;
  private CheckpointRepository repository;
  private Checkpointer checkpointer;

  @BeforeEach
  void startService(@TempDir Path directory) throws IOException {
    ClusterConfig config = createConfig(directory);
    NamespaceServerConfig server = config.namespaceServers().getFirst();
    context =
        ServerContext.open(
            LiveConfig.createFixed(config),
            server,
            CertificateAuthority.generate(config.clusterId()).issueIdentity(server.id()));
    BlockManager blocks =
        BlockManager.start(
            ServerSettings.getBlockOptions(context.liveConfig()), RegionSource.PRIVATE);
    interceptors.put(
        "pinSnapshot", original -> createProxy(NamespaceSnapshot.class, original.call()));
    ReplicatedState state =
        new ReplicatedState(
            createProxy(
                NamespaceStore.class,
                ServerSettings.createEmptyStore(config, blocks.getBlockListener())),
            new RetryTable(ServerSettings.getRetryLimits(config)));
    blocks.finishLoad(0);
    service =
        new NamespaceService(
            context,
            ClusterIdentity.LEGACY,
            state,
            blocks,
            (_, _) -> false,
            _ -> new CompletableFuture<>());
    repository = CheckpointRepository.open(directory.resolve("checkpoints"), config.clusterId());
    checkpointer = new Checkpointer(new CheckpointPeers(() -> config, server, repository, null), 1);
  }

  private ClusterConfig createConfig(Path directory) throws IOException {
    return ClusterConfig.parse(
        """
        cluster-id: test
        namespace-servers:
          - {id: ns1, host: 127.0.0.1, client-port: %d, storage-port: %d, data-directory: ns1}
        journal-servers: [{id: jn1, host: 127.0.0.1, journal-port: %d}]
        journal: {mark-directory: marks}
        audit: {max-file-bytes: 1048576, max-files: 1}
        resources: {client-threads: 2, memory-limit-bytes: 268435456, retry-table-outcomes: 50000}
        """
            .formatted(ports.reservePort(), ports.reservePort(), ports.reservePort()),
        directory);
  }

  @AfterEach
  void stopService() {
    callReleased.countDown();
    service.close();
  }

  @Test
  void closeDoesNotUnmapTheStoreWhileTheSequencerUsesIt() throws Exception {
    blockMethod("pinSnapshot");
    var _ = checkpointer.requestCheckpoint(service.getSnapshots(), NEW_THREAD);
    callBlocked.await();
    CompletableFuture<Void> closing = CompletableFuture.runAsync(service::close, NEW_THREAD);
    // Longer than the timeout of Transport.shutdownGroup.
    SECONDS.sleep(12);
    assertThat(closing).isNotDone();
    callReleased.countDown();
    closing.get();
  }

  @Test
  void closeAbortsARunningCheckpointAndRefusesLaterOnes() throws Exception {
    blockMethod("writeChunks");
    var checkpoint = checkpointer.requestCheckpoint(service.getSnapshots(), NEW_THREAD);
    callBlocked.await();
    service.close();
    callReleased.countDown();
    assertThatThrownBy(checkpoint::get).hasMessageContaining("Snapshot is closed");
    assertThatThrownBy(() -> checkpointer.writeCheckpoint(service.getSnapshots()))
        .hasMessageContaining("stopping or rebuilding");
    assertThat(repository.listCheckpoints()).isEmpty();
  }

  @Test
  void secondMismatchPreventsPromotionAlsoWhenACheckpointFindsIt() throws Exception {
    context.rebuildRequests().onDigestMismatch(new StateVersion(0, 0));
    interceptors.put("writeChunks", original -> (long) original.call() + 1);
    assertThatThrownBy(() -> checkpointer.writeCheckpoint(service.getSnapshots()))
        .hasMessageContaining("digest differs");
    interceptors.clear();
    // The sequencer pins this snapshot after it has handled the mismatch.
    checkpointer.verifyState(service.getSnapshots());
    assertThat(service.getReadiness().getNotReadyReason()).contains("digest differs");
    assertThat(repository.listCheckpoints()).isEmpty();
  }

  @Test
  void refusedForcedClaimKeepsTheDigestMismatch() throws IOException {
    interceptors.put("writeChunks", original -> (long) original.call() + 1);
    checkpointer.verifyState(service.getSnapshots());
    interceptors.clear();
    // The sequencer pins this snapshot after it has handled the mismatch.
    checkpointer.verifyState(service.getSnapshots());
    var peers = new CheckpointPeers(context.liveConfig(), context.server(), repository, null);
    var claims =
        new ForcedClaims(
            new CheckpointLoader(peers, List::of, 1),
            checkpointer,
            peers,
            context.rebuildRequests());
    assertThatThrownBy(() -> claims.forceClaim(service, Set.of()))
        .hasMessageContaining("reaches no majority");
    assertThat(service.hasDigestMismatch()).isTrue();
  }

  @Test
  void drainingServerIsNotReady() {
    service.drainClients();
    assertThat(service.getReadiness().getNotReadyReason()).isEqualTo("it is stopping");
  }

  @Test
  void copyWhoseRecordsDifferFromItsDigestIsRebuilt() throws Exception {
    checkpointer.writeCheckpoint(service.getSnapshots());
    interceptors.put("writeChunks", original -> (long) original.call() + 1);

    checkpointer.requireVerification(1, Duration.ZERO);
    checkpointer.runPeriodicWork(service.getJournalStatus(), false, false, service.getSnapshots());

    interceptors.clear();
    // The sequencer pins this snapshot after it has handled the mismatch.
    checkpointer.verifyState(service.getSnapshots());
    assertThat(context.rebuildRequests().getDigestMismatchCount()).isOne();
  }

  @Test
  void damagedCheckpointIsDiscardedAfterACopy() throws Exception {
    Path file = repository.getPath(checkpointer.writeCheckpoint(service.getSnapshots()).txid());
    byte[] bytes = Files.readAllBytes(file);
    // In the first chunk, which follows the header's page.
    bytes[4097] ^= 1;
    Files.write(file, bytes);
    assertThat(repository.listCheckpoints()).hasSize(1);

    checkpointer.requireVerification(1, Duration.ZERO);
    assertThatThrownBy(
            () ->
                checkpointer.runPeriodicWork(
                    service.getJournalStatus(), false, false, service.getSnapshots()))
        .isInstanceOf(DamagedCheckpointException.class);
    assertThat(repository.listCheckpoints()).isEmpty();
  }

  @Test
  void copyNeedsACheckpointThatReachesThePurgedTxid() throws Exception {
    JournalStatus journal = service.getJournalStatus();
    checkpointer.requireVerification(9, Duration.ofHours(1));
    assertThat(checkpointer.isCopyUnsaved(journal)).isTrue();

    checkpointer.runPeriodicWork(journal, false, false, service.getSnapshots());

    assertThat(repository.listCheckpoints()).hasSize(1);
    assertThat(checkpointer.isCopyUnsaved(journal)).isFalse();
    assertThat(checkpointer.isCopyUnsaved(JournalStatuses.createPurgedStatus(5))).isTrue();
  }

  @Test
  void copyNoLongerWaitsForACheckpointThatCannotBeWritten() {
    JournalStatus journal = service.getJournalStatus();
    checkpointer.requireVerification(9, Duration.ZERO);
    interceptors.put(
        "writeChunks",
        _ -> {
          throw new IOException("No space left on device");
        });

    assertThatThrownBy(
            () -> checkpointer.runPeriodicWork(journal, false, false, service.getSnapshots()))
        .hasMessageContaining("No space");
    assertThat(checkpointer.isCopyUnsaved(journal)).isFalse();
  }

  @Test
  void waitingRequestsShareOneCheckpoint() {
    List<Runnable> tasks = new ArrayList<>();
    var first = checkpointer.requestCheckpoint(service.getSnapshots(), tasks::add);
    var second = checkpointer.requestCheckpoint(service.getSnapshots(), tasks::add);
    assertThat(tasks).hasSize(1);
    tasks.getFirst().run();
    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(checkpointer.requestCheckpoint(service.getSnapshots(), tasks::add)).isNotDone();
  }

  private void blockMethod(String name) {
    interceptors.put(
        name,
        original -> {
          callBlocked.countDown();
          callReleased.await();
          return original.call();
        });
  }

  private <T> T createProxy(Class<T> type, Object target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return interceptors
                    .getOrDefault(method.getName(), Callable::call)
                    .interceptCall(() -> method.invoke(target, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
