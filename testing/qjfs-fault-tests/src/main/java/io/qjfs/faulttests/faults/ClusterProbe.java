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
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Calls the administration endpoints of a local or remote cluster. */
public final class ClusterProbe {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration VERIFY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  /** Bounds the workload's mean outcome size, in multiples of the retry table's 64 bytes. */
  private static final int OUTCOME_SIZE_FACTOR = 4;

  /** The namespace servers of a healthy cluster. */
  public record Roles(String activeId, List<String> standbyIds) {}

  private final ClusterConfig config;
  private final AdminClient client;

  public ClusterProbe(ClusterConfig config) throws IOException {
    this.config = config;
    client = new AdminClient(config, TlsIdentity.load(config, ClusterConfig.ADMIN_NAME));
  }

  public JsonNode getStatus(String serverId) throws IOException {
    return callServer(serverId, "/status", STATUS_TIMEOUT);
  }

  public JsonNode callServer(String serverId, String path, Duration timeout) throws IOException {
    return client.call(config.getServer(serverId).getAdminAddress(), path, JsonNode.class, timeout);
  }

  /** Returns each server's state in lower case; a journal server is a voter or recovering. */
  public Map<String, String> getStates() throws IOException {
    Map<String, String> states = new TreeMap<>();
    for (ServerConfig server : config.journalServers()) {
      boolean isVoter = getStatus(server.id()).at("/journal/voter").asBoolean(false);
      states.put(server.id(), isVoter ? "voter" : "recovering");
    }
    getNamespaceStatuses()
        .forEach(
            (id, status) ->
                states.put(id, status.required("state").asString().toLowerCase(Locale.ROOT)));
    return states;
  }

  /** Returns the roles if one server is active and each other one is a standby or a voter. */
  public static Optional<Roles> findHealthyRoles(Map<String, String> states) {
    Map<String, List<String>> idsByState =
        states.entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getValue,
                    Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
    List<String> activeIds = idsByState.getOrDefault("active", List.of());
    return activeIds.size() == 1
            && Set.of("active", "standby", "voter").containsAll(idsByState.keySet())
        ? Optional.of(
            new Roles(activeIds.getFirst(), idsByState.getOrDefault("standby", List.of())))
        : Optional.empty();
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

  /**
   * Returns a description if {@code expiredRepeats} changes were answered with "Outcome unknown"
   * although the cluster has too few edits to have filled its retry table.
   */
  public Optional<String> findEarlyEviction(long expiredRepeats) {
    if (expiredRepeats == 0) {
      return Optional.empty();
    }
    try {
      JsonNode status = getStatus(config.namespaceServers().getFirst().id());
      long txid = status.requiredAt("/namespace/appliedTxid").asLong();
      int capacity = config.resources().getRetainedOutcomeCount();
      return txid > capacity / OUTCOME_SIZE_FACTOR
          ? Optional.empty()
          : Optional.of(
              "The retry table evicted outcomes early: expiredRepeats=%d, txid=%d, capacity=%d"
                  .formatted(expiredRepeats, txid, capacity));
    } catch (IOException e) {
      return Optional.of("Cannot check the expired repeats: " + e.getMessage());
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
      JsonNode reply = callServer(entry.getKey(), "/verify", VERIFY_TIMEOUT);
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
