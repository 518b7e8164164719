package io.qjfs.server;

import com.sun.management.ThreadMXBean;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointScrubber;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.checkpoint.CheckpointPeers;
import io.qjfs.server.checkpoint.JournalCoverage;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.ProcessStatus;
import java.io.IOException;
import java.io.SyncFailedException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What both kinds of server have: a locked data directory, a key, an admin port, checkpoints. */
public record ServerResources(
    LiveConfig config,
    DataDirectory dataDirectory,
    TlsIdentity identity,
    AdminServer adminServer,
    AdminClient adminClient,
    CheckpointPeers checkpoints,
    CheckpointScrubber scrubber)
    implements AutoCloseable {

  private static final Duration DISK_RETRY_INTERVAL = Duration.ofSeconds(2);

  @FunctionalInterface
  private interface DiskOperation<T> {
    T run() throws IOException;
  }

  static DataDirectory lockDirectory(ClusterConfig config, ServerConfig server) throws IOException {
    return waitForDisk(
        () -> DataDirectory.open(server.dataDirectory(), config.clusterId(), server.id()));
  }

  /** Waits while the disk is full or failing, as a running server does. */
  private static <T> T waitForDisk(DiskOperation<T> operation) throws IOException {
    while (true) {
      try {
        return operation.run();
      } catch (SyncFailedException e) {
        LoggerFactory.getLogger(ServerResources.class)
            .error("Waiting for the disk: {}", e.getMessage());
        LockSupport.parkNanos(DISK_RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Takes ownership of {@code directory}, also on failure. */
  static ServerResources open(LiveConfig liveConfig, ServerConfig server, DataDirectory directory)
      throws IOException {
    ClusterConfig config = liveConfig.get();
    try {
      TlsIdentity identity = TlsIdentity.load(config, server.id());
      CheckpointRepository repository =
          waitForDisk(() -> openRepository(directory, config.clusterId()));
      AdminClient client = new AdminClient(liveConfig, identity);
      CheckpointTransfer transfer = new CheckpointTransfer(repository, client);
      AdminServer adminServer =
          AdminServer.start(server.getBindAddress(server.adminPort()), identity);
      adminServer.grantAccess(
          AdminApi.STATUS_PATH, MemberRole.NAMESPACE_SERVER, MemberRole.JOURNAL_SERVER);
      adminServer.grantAccess(AdminApi.FAILOVER_PATH, MemberRole.NAMESPACE_SERVER);
      adminServer.grantAccess(AdminApi.HANDOVER_NOTICE_PATH, MemberRole.NAMESPACE_SERVER);
      // For systemctl reload, on a machine without the administrator's certificate.
      adminServer.grantAccess(
          AdminApi.RELOAD_PATH,
          server instanceof JournalServerConfig
              ? MemberRole.JOURNAL_SERVER
              : MemberRole.NAMESPACE_SERVER);
      transfer.setJournalFilter(_ -> false);
      transfer.setLegacyListingCondition(() -> !(server instanceof JournalServerConfig));
      transfer.addHandlers(adminServer, CheckpointPeers.RETAINED_CHECKPOINT_COUNT);
      // A namespace server verifies its checkpoint by loading it.
      var scrubber = new CheckpointScrubber(repository, server instanceof JournalServerConfig);
      scrubber.start();
      identity.followReloads(liveConfig);
      return new ServerResources(
          liveConfig,
          directory,
          identity,
          adminServer,
          client,
          new CheckpointPeers(liveConfig, server, repository, transfer),
          scrubber);
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /** Opens the checkpoints of a data directory that the caller has locked. */
  public static CheckpointRepository openRepository(DataDirectory directory, String clusterId)
      throws IOException {
    return CheckpointRepository.open(directory.getPath().resolve("checkpoints"), clusterId);
  }

  /** Without {@code coverage}, no checkpoint counts as a copy. */
  ProcessStatus getProcessStatus(@Nullable JournalCoverage coverage) {
    return new ProcessStatus(
        ProcessHandle.current().pid(),
        identity.getExpiryTime().toEpochMilli(),
        dataDirectory.getPath().toFile().getUsableSpace(),
        ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes(),
        coverage != null && scrubber.getVerifiedCheckpoints().stream().anyMatch(coverage::isMetBy),
        FeatureLevel.LATEST.getNumber(),
        config.findWarning());
  }

  @Override
  public void close() throws IOException {
    scrubber.close();
    adminServer.close();
    dataDirectory.close();
  }
}
