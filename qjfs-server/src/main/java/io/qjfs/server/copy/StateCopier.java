package io.qjfs.server.copy;

import io.qjfs.blocks.BlockManager;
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
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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

  /** Returns the choice of {@link SourceFinder} among the servers without an attempted copy. */
  public Optional<NamespaceServerConfig> findSource(
      Duration statusTimeout, LongConsumer callRateListener) {
    return new SourceFinder(adminClient, statusTimeout, callRateListener)
        .findSource(
            config.namespaceServers().stream()
                .filter(
                    server -> !server.id().equals(localId) && !excludedIds.contains(server.id()))
                .toList());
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
