package io.qjfs.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointPeers;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import io.qjfs.store.NamespaceSnapshot;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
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
  @AutoClose private ServerSocket journalSocket;
  @AutoClose private ServerContext context;
  private NamespaceService service;
  private CheckpointRepository repository;
  private Checkpointer checkpointer;

  @BeforeEach
  void startService(@TempDir Path directory) throws IOException {
    ClusterConfig config = StandbyWarmUp.createScratchConfig(directory, ports);
    NamespaceServerConfig server = config.namespaceServers().getFirst();
    journalSocket =
        new ServerSocket(
            config.journalServers().getFirst().journalPort(), 1, InetAddress.getLoopbackAddress());
    context =
        ServerContext.open(
            config,
            server,
            CertificateAuthority.generate(config.clusterId()).issueIdentity(server.id()));
    BlockManager blocks = BlockManager.start(ServerSettings.getBlockOptions(config));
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
            _ -> false,
            _ -> new CompletableFuture<>());
    repository = CheckpointRepository.open(directory.resolve("checkpoints"), config.clusterId());
    checkpointer = new Checkpointer(new CheckpointPeers(config, server, repository, null), 1);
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
    context.rebuildRequests().reportDigestMismatch(new StateVersion(0, 0));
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
  void refusedForcedClaimKeepsTheDigestMismatch() {
    service.onDigestMismatch(new StateVersion(0, 0));
    var peers = new CheckpointPeers(context.config(), context.server(), repository, null);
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
