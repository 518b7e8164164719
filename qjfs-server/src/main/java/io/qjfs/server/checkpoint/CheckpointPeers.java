package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointListing;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.common.Failures;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's checkpoint repository, and its access to those of the other servers. */
public record CheckpointPeers(
    Supplier<ClusterConfig> configSource,
    ServerConfig localServer,
    CheckpointRepository repository,
    CheckpointTransfer transfer)
    implements CopyTargets, CheckpointServers {
  /** The journal is purged up to the newest checkpoint, so an older one could not be used. */
  public static final int RETAINED_CHECKPOINT_COUNT = 1;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointPeers.class);

  public ClusterConfig config() {
    return configSource.get();
  }

  @Override
  public String getLocalId() {
    return localServer.id();
  }

  @Override
  public List<String> getServerIds() {
    return config().getServers().stream().map(ServerConfig::id).toList();
  }

  @Override
  public CompletableFuture<Boolean> requestCopy(CheckpointInfo checkpoint, String serverId) {
    return requestCopy(checkpoint, getLocalId(), serverId);
  }

  @Override
  public CompletableFuture<Boolean> requestCopy(
      CheckpointInfo checkpoint, String sourceId, String serverId) {
    return CompletableFuture.supplyAsync(
            () ->
                confirmCopy(checkpoint, config().getServer(sourceId), config().getServer(serverId)),
            Thread.ofVirtual().name("checkpoint-copy-" + serverId)::start)
        // A reload may have removed either server.
        .exceptionally(_ -> false);
  }

  @Override
  public CompletableFuture<Optional<CheckpointListing>> requestListing(String serverId) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return Optional.of(transfer.getListing(config().getServer(serverId).getAdminAddress()));
          } catch (IOException | RuntimeException e) {
            LOG.debug("{} did not list its checkpoints: {}", serverId, Failures.describeFailure(e));
            return Optional.empty();
          }
        },
        Thread.ofVirtual().name("checkpoint-list-" + serverId)::start);
  }

  /** Returns whether server has just confirmed a synced, verified copy of checkpoint. */
  boolean confirmCopy(CheckpointInfo checkpoint, ServerConfig source, ServerConfig server) {
    try {
      transfer.replicateCheckpoint(checkpoint, source.getAdminAddress(), server.getAdminAddress());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "{} did not confirm the checkpoint at txid={}: {}",
          server.id(),
          checkpoint.txid(),
          Failures.describeFailure(e));
      return false;
    }
  }
}
