package io.qjfs.faulttests.faults;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Calls the administration endpoints of a local or remote cluster. */
public final class ClusterProbe {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterConfig config;
  private final AdminClient client;

  public ClusterProbe(ClusterConfig config) throws IOException {
    this.config = config;
    client = new AdminClient(TlsIdentity.load(config, ClusterConfig.ADMIN_NAME));
  }

  public JsonNode getStatus(String serverId) throws IOException {
    return callServer(serverId, "/status", CALL_TIMEOUT);
  }

  public JsonNode callServer(String serverId, String path, Duration timeout) throws IOException {
    return client.call(config.getServer(serverId).getAdminAddress(), path, JsonNode.class, timeout);
  }

  /**
   * Waits until all namespace servers are at one txid, which needs an idle cluster. Returns a
   * description of each difference between their digests, incremental and recomputed.
   */
  public List<String> compareDigests() {
    try {
      return findDigestDifferences();
    } catch (IOException | IllegalStateException e) {
      return List.of("Cannot compare the digests: " + e.getMessage());
    }
  }

  private List<String> findDigestDifferences() throws IOException {
    Map<String, JsonNode> statuses =
        Polling.waitForValue(
            "all namespace servers at one txid",
            CATCH_UP_TIMEOUT,
            this::getNamespaceStatuses,
            current -> hasOneValue(current, "/namespace/appliedTxid"));
    List<String> violations = new ArrayList<>();
    if (!hasOneValue(statuses, "/namespace/digest")) {
      violations.add("Digests differ at one txid: " + statuses);
    }
    for (Map.Entry<String, JsonNode> entry : statuses.entrySet()) {
      JsonNode reply = callServer(entry.getKey(), "/verify", CALL_TIMEOUT);
      int mismatchCount = entry.getValue().required("digestMismatchCount").asInt();
      if (mismatchCount > 0
          || !reply.required("journaledDigest").equals(reply.required("recomputedDigest"))) {
        violations.add(
            "Digest mismatch: server=%s, digestMismatchCount=%d, verification=%s"
                .formatted(entry.getKey(), mismatchCount, reply));
      }
    }
    return violations;
  }

  private Map<String, JsonNode> getNamespaceStatuses() throws IOException {
    Map<String, JsonNode> statuses = new TreeMap<>();
    for (ServerConfig server : config.namespaceServers()) {
      statuses.put(server.id(), getStatus(server.id()));
    }
    return statuses;
  }

  private static boolean hasOneValue(Map<String, JsonNode> statuses, String pointer) {
    return statuses.values().stream().map(status -> status.requiredAt(pointer)).distinct().count()
        == 1;
  }
}
