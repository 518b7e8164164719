package io.qjfs.bench.scenario;

import static java.util.Objects.requireNonNull;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.Polling;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The administration endpoints of a qjfs cluster's namespace servers. Thread-safe. */
final class ServerAdmin implements ServerProbe {
  private static final Pattern LOAD_MESSAGE =
      Pattern.compile("Loaded the checkpoint: .*durationMillis=(\\d+)");
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(30);

  private final ClusterConfig config;
  private final AdminClient client;
  private final Map<Long, Takeover> takeoversByEpoch = new ConcurrentSkipListMap<>();

  /** A promotion of {@code serverId}, with the time of that server's clock. */
  record Takeover(String serverId, long timeMillis, JournalStatus.Takeover phases) {}

  ServerAdmin(Path configFile) throws IOException {
    config = ClusterConfig.load(configFile);
    client = new AdminClient(config, TlsIdentity.load(config, ClusterConfig.ADMIN_NAME));
  }

  ClusterConfig getConfig() {
    return config;
  }

  List<String> getServerIds() {
    return config.namespaceServers().stream().map(ServerConfig::id).toList();
  }

  NamespaceServerStatus getStatus(String id) throws IOException {
    NamespaceServerStatus status =
        client.call(
            getAddress(id), AdminApi.STATUS_PATH, NamespaceServerStatus.class, STATUS_TIMEOUT);
    for (NamespaceServerStatus.Takeover takeover : status.takeovers()) {
      takeoversByEpoch.put(
          takeover.phases().epoch(), new Takeover(id, takeover.timeMillis(), takeover.phases()));
    }
    return status;
  }

  /**
   * Returns the takeovers in every status so far, because a server retains only its recent ones.
   */
  List<Takeover> getSeenTakeovers(long startMillis) {
    return takeoversByEpoch.values().stream()
        .filter(takeover -> takeover.timeMillis() >= startMillis)
        .toList();
  }

  NamespaceServerStatus.Namespace getNamespace(String id) throws IOException {
    NamespaceServerStatus.Namespace namespace = getStatus(id).namespace();
    if (namespace == null) {
      throw new IOException("The server is loading its namespace: id=" + id);
    }
    return namespace;
  }

  /** Returns the status of every server, all of which must be running. */
  List<NamespaceServerStatus> getStatuses() throws IOException {
    List<NamespaceServerStatus> statuses = new ArrayList<>();
    for (String id : getServerIds()) {
      statuses.add(getStatus(id));
    }
    return statuses;
  }

  /** Adds the longest silences of an active that a running journal server has seen. */
  void putMaxSilences(ScenarioResult result) {
    ClusterReport report = new ClusterReporter(config, client).collectReport();
    long leaseMicros = 0;
    long machineMicros = 0;
    for (JournalProcessStatus status : ServerReport.getStatuses(report.journalServers())) {
      leaseMicros = Math.max(leaseMicros, status.maxLeaseSilenceMicros());
      machineMicros = Math.max(machineMicros, status.maxMachineSilenceMicros());
    }
    result.putFigure("maxLeaseSilenceMs", leaseMicros / 1e3);
    result.putFigure("maxMachineSilenceMs", machineMicros / 1e3);
  }

  void handOver(String activeId) throws IOException {
    client.call(
        getAddress(activeId),
        AdminApi.FAILOVER_PATH,
        new AdminApi.FailoverRequest(null),
        AdminApi.FailoverReply.class,
        COMMAND_TIMEOUT);
  }

  /** Returns the time in seconds that the server takes to write a checkpoint. */
  CompletableFuture<Double> startCheckpoint(String id) {
    return ScenarioRun.startTimedTask(
        () ->
            client.call(getAddress(id), AdminApi.CHECKPOINT_PATH, JsonNode.class, COMMAND_TIMEOUT));
  }

  AdminApi.VerifyReply verifyState(String id) throws IOException {
    return client.call(
        getAddress(id), AdminApi.VERIFY_PATH, AdminApi.VerifyReply.class, COMMAND_TIMEOUT);
  }

  CheckpointInfo storeImage(String id) throws IOException {
    return client.call(getAddress(id), AdminApi.IMAGE_PATH, CheckpointInfo.class, COMMAND_TIMEOUT);
  }

  @Override
  public long getAppliedTxid(String id) throws IOException {
    return getNamespace(id).appliedTxid();
  }

  @Override
  public long getCheckpointTxid(String id) throws IOException {
    CheckpointInfo checkpoint = getStatus(id).lastCheckpoint();
    return checkpoint == null ? 0 : checkpoint.txid();
  }

  @Override
  public long getOffHeapBytes(String id) throws IOException {
    return getNamespace(id).storeBytes();
  }

  @Override
  public Duration parseLoadDuration(String log) {
    return Duration.ofMillis(
        Long.parseLong(LOAD_MESSAGE.matcher(log).results().toList().getLast().group(1)));
  }

  /**
   * Returns an upper bound of the time that the standby needs to reach the active's current txid.
   */
  double measureLagMillis(String activeId, String standbyId) throws IOException {
    long txid = getNamespace(activeId).appliedTxid();
    long startNanos = System.nanoTime();
    waitForTxid(standbyId, txid);
    return ScenarioRun.getSecondsSince(startNanos) * 1e3;
  }

  /** Waits until all servers are at the same txid, and returns their digests. */
  List<Long> getDigestsAtEqualTxid() {
    List<NamespaceServerStatus.Namespace> namespaces =
        Polling.waitForValue(
            "equal txids on all namespace servers",
            TargetCluster.TIMEOUT,
            () -> getStatuses().stream().map(status -> requireNonNull(status.namespace())).toList(),
            list ->
                list.stream()
                    .allMatch(
                        namespace -> namespace.appliedTxid() == list.getFirst().appliedTxid()));
    return namespaces.stream().map(NamespaceServerStatus.Namespace::digest).toList();
  }

  private InetSocketAddress getAddress(String id) {
    return config.getNamespaceServer(id).getAdminAddress();
  }
}
