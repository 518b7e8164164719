package io.qjfs.server.copy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.Failures;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.CheckpointRequirement;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.NamespaceServerStatus.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the namespace and the block locations from the memory of another namespace server. */
public final class StateCopier {
  /** Each needs about 4 MiB of heap on the source, and 10 MiB on the receiver. */
  static final int SENDING_THREAD_COUNT =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() * 3 / 4,
              HeapShare.MAX_HEAP_BYTES / HeapShare.SMALL_HEAP_BYTES),
          1,
          16);

  private static final Logger LOG = LoggerFactory.getLogger(StateCopier.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterConfig config;
  private final String localId;
  private final TlsIdentity identity;
  private final AdminClient adminClient;
  private final CheckpointLoader checkpoints;
  private final JournalIdFile journalIdFile;
  private final LoadEnvironment environment;
  private final Set<String> excludedIds = new HashSet<>();
  private boolean mayLoadCheckpoint = true;

  public StateCopier(
      ClusterConfig config,
      String localId,
      TlsIdentity identity,
      AdminClient adminClient,
      CheckpointLoader checkpoints,
      JournalIdFile journalIdFile,
      LoadEnvironment environment) {
    this.environment = environment;
    this.journalIdFile = journalIdFile;
    this.config = config;
    this.localId = localId;
    this.identity = identity;
    this.adminClient = adminClient;
    this.checkpoints = checkpoints;
  }

  /** Lets {@link #findSource} return every server again. */
  public void clearAttempts() {
    excludedIds.clear();
    mayLoadCheckpoint = true;
  }

  /**
   * Returns a ready standby, or else the active, from which no copy was attempted.
   *
   * @param callRateListener receives the active's calls per second, on another thread
   */
  public Optional<NamespaceServerConfig> findSource(LongConsumer callRateListener) {
    var choice = new CompletableFuture<Optional<NamespaceServerConfig>>();
    var active = new AtomicReference<Optional<NamespaceServerConfig>>(Optional.empty());
    CompletableFuture<?>[] requests =
        config.namespaceServers().stream()
            .filter(server -> !server.id().equals(localId) && !excludedIds.contains(server.id()))
            .map(
                server ->
                    CompletableFuture.runAsync(
                        () -> proposeSource(server, choice, active, callRateListener),
                        Thread.ofPlatform().name("copy-status").daemon()::start))
            .toArray(CompletableFuture<?>[]::new);
    // A copy slows the source's clients, so the active is chosen only if no standby answers.
    var _ = CompletableFuture.allOf(requests).whenComplete((_, _) -> choice.complete(active.get()));
    return choice.join();
  }

  private void proposeSource(
      NamespaceServerConfig server,
      CompletableFuture<Optional<NamespaceServerConfig>> choice,
      AtomicReference<Optional<NamespaceServerConfig>> active,
      LongConsumer callRateListener) {
    try {
      NamespaceServerStatus status =
          adminClient.call(
              server.getAdminAddress(),
              AdminApi.STATUS_PATH,
              NamespaceServerStatus.class,
              STATUS_TIMEOUT);
      State state = status.state();
      if (state == State.ACTIVE) {
        callRateListener.accept(status.reads().perSecond() + status.changes().perSecond());
        active.set(Optional.of(server));
      } else if (state == State.STANDBY) {
        choice.complete(Optional.of(server));
      }
    } catch (IOException e) {
      LOG.debug("No status from {}: {}", server.id(), Failures.describeFailure(e));
    }
  }

  /** Makes one attempt. After a failure, {@code blocks} must be closed. */
  public CheckpointLoader.Loaded copyState(
      NamespaceServerConfig source, BlockManager blocks, CheckpointRequirement requirement)
      throws IOException, InterruptedException {
    excludedIds.add(source.id());
    long startNanos = System.nanoTime();
    var receiver =
        new ChunkReceiver(
            identity, source.getAdminAddress(), CopyHeader.PATH, localId, SENDING_THREAD_COUNT);

    JournalId journalId = checkpoints.findJournalId(journalIdFile);
    ByteBuffer headerBytes = receiver.readHeader();
    CopyHeader header = CopyHeader.readFrom(headerBytes);
    if (!requirement.isMetBy(new LogPosition(header.epoch(), header.version().txid()))) {
      throw new IOException("%s does not match %s".formatted(header, requirement));
    }
    checkpoints.checkOrigin(journalId, header.identity(), header.epoch());
    long sizeBytes = header.indexBytes() + header.namespaceBytes();
    LongConsumer progressListener =
        bytes ->
            checkpoints.reportProgress(source.id(), startNanos, bytes, Math.max(bytes, sizeBytes));
    try (var attempt =
        new CopyAttempt(
            receiver, header, blocks, environment, mayLoadCheckpoint, progressListener)) {
      Optional<ReplicatedState> state = attempt.receiveState(headerBytes);
      if (state.isEmpty()) {
        mayLoadCheckpoint = false;
        excludedIds.remove(source.id());
        throw new IOException("The local checkpoint has failed, so the namespace is needed too");
      }
      LOG.info(
          "Finished the copy: txid={}, source={}, durationMillis={}",
          header.version().txid(),
          source.id(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      return new CheckpointLoader.Loaded(header.identity(), state.get());
    } catch (RuntimeException e) {
      throw new IOException("The copy is invalid: " + e, e);
    } finally {
      checkpoints.clearProgress();
    }
  }
}
