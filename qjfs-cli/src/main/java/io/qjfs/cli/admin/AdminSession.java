package io.qjfs.cli.admin;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.FailoverReadiness;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Calls a cluster's servers with the administrator's certificate. */
record AdminSession(ClusterConfig config, AdminClient client) {
  /** Long enough for a checkpoint of the largest supported namespace on a slow disk. */
  private static final Duration CALL_TIMEOUT = Duration.ofHours(1);

  /** Longer than a pause after which a server is expected to continue. */
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

  static AdminSession open(ConfigOptions options) throws IOException {
    ClusterConfig config = options.loadConfig();
    return new AdminSession(
        config, new AdminClient(config, TlsIdentity.load(config, ClusterConfig.ADMIN_NAME)));
  }

  ClusterReport collectReport() {
    return new ClusterReporter(config, client).collectReport();
  }

  <T> T callServer(String id, String path, Object request, Class<T> replyType) throws IOException {
    InetSocketAddress address = config.getNamespaceServer(id).getAdminAddress();
    try {
      return MonitoredCall.runCall(
          () -> client.call(address, path, request, replyType, CALL_TIMEOUT),
          () -> client.call(address, AdminApi.STATUS_PATH, Object.class, PROBE_TIMEOUT),
          PROBE_INTERVAL);
    } catch (IOException e) {
      throw new IOException(id + ": " + Failures.describeFailure(e), e);
    }
  }

  /** Returns {@code requestedId}, or else a standby, or else the active. */
  String selectCheckpointServer(@Nullable String requestedId) throws IOException {
    if (requestedId != null) {
      return requestedId;
    }
    FailoverReadiness readiness = collectReport().readiness();
    String id =
        readiness.standbyIds().isEmpty() ? readiness.activeId() : readiness.standbyIds().getFirst();
    if (id == null) {
      throw new IOException(StatusText.formatReadiness(readiness));
    }
    return id;
  }

  CheckpointInfo writeCheckpoint(String id) throws IOException {
    try (ProgressReporter _ = new ProgressReporter("Writing a checkpoint on " + id)) {
      return callServer(id, AdminApi.CHECKPOINT_PATH, Map.of(), CheckpointInfo.class);
    }
  }

  /** Throws if no server is active. */
  String getActiveId() throws IOException {
    var readiness = collectReport().readiness();
    String activeId = readiness.activeId();
    if (activeId == null) {
      throw new IOException(StatusText.formatReadiness(readiness));
    }
    return activeId;
  }
}
