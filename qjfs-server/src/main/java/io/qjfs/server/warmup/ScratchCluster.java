package io.qjfs.server.warmup;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.JournalId;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.server.audit.AuditLog;
import io.qjfs.server.checkpoint.RebuildRequests;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.metrics.CallMetrics;
import io.qjfs.server.metrics.CallRecorders;
import io.qjfs.server.metrics.TakeoverHistory;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.service.ClientSecurity;
import io.qjfs.server.service.NamespaceService;
import io.qjfs.server.service.ServerContext;
import io.qjfs.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Two services with an empty namespace, their journal and their clients, all in this process. They
 * have no port and no file, and share no state with the real server.
 */
final class ScratchCluster implements AutoCloseable {
  private static final String YAML =
      """
      cluster-id: warm-up
      namespace-servers:
        - {id: warm-up-1, host: 127.0.0.1}
        - {id: warm-up-2, host: 127.0.0.2, client-port: 1, storage-port: 2}
      journal-servers: [{id: unused, host: 127.0.0.3}]
      journal: {segment-bytes: 1048576}
      security: {user-groups: {member: [users, group-2]}}
      resources: {memory-limit-bytes: 268435456, retry-table-outcomes: 20000}
      """;

  private final ClusterConfig config = ClusterConfig.parse(YAML, Path.of("/"));
  private final InProcessTransport transport;
  private final WarmUpLoad load;
  private final CallRecorders recorders;
  private final List<NamespaceService> services = new ArrayList<>();

  ScratchCluster() throws IOException {
    transport = new InProcessTransport(config);
    load = new WarmUpLoad(config.namespaceServers(), transport.createClient());
    recorders =
        new CallRecorders(
            new CallMetrics(), new CallMetrics(), AuditLog.openWithoutFiles(config, "warm-up-1"));
  }

  /** Starts the services, and jobs that run until {@link #close}. */
  void start() throws IOException {
    for (NamespaceServerConfig server : config.namespaceServers()) {
      services.add(startService(server));
    }
    load.startJobs(config.namespace().getSuperuser());
  }

  void handOver() {
    services.stream()
        .filter(NamespaceService::isActive)
        .findFirst()
        .ifPresent(active -> active.callJournal(client -> client.handOver(null)));
  }

  /** Throws the failure of a call, if there was one. */
  int getCallCount() throws IOException {
    return load.getCallCount();
  }

  private NamespaceService startService(NamespaceServerConfig server) throws IOException {
    LiveConfig liveConfig = LiveConfig.createFixed(config);
    var context =
        new ServerContext(
            liveConfig,
            server,
            transport,
            new ClientSecurity(liveConfig, server),
            AdminClient.DISCONNECTED,
            ForwardingChannel.Connector.DISCONNECTED,
            new RebuildRequests(),
            new TakeoverHistory(),
            recorders);
    BlockManager blocks =
        BlockManager.start(ServerSettings.getBlockOptions(liveConfig), RegionSource.PRIVATE);
    var state =
        new ReplicatedState(
            ServerSettings.createEmptyStore(config, blocks.getBlockListener()),
            new RetryTable(ServerSettings.getRetryLimits(config)));
    // Compiles both replay paths, although scratch servers rarely lag.
    state.setCompactionPolicy(editCount -> editCount % 2 == 0);
    blocks.finishLoad(0);
    var identity =
        new ClusterIdentity(
            JournalId.createUnassigned(0, state.getCommittedVersion().digest()),
            StorageIdentity.deriveFrom(config.clusterId()));
    return new NamespaceService(
        context,
        identity,
        state,
        blocks,
        (_, _) -> false,
        _ -> CompletableFuture.completedFuture(state));
  }

  @Override
  public void close() {
    // A maintenance thread may wait for the shared event loop.
    services.forEach(NamespaceService::stopMaintenance);
    services.forEach(NamespaceService::close);
    transport.close();
    recorders.close();
  }
}
