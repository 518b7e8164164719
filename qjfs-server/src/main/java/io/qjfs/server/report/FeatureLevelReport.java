package io.qjfs.server.report;

import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.ProcessStatus;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * The cluster's feature level, and the servers that keep it from rising. The levels are numbers,
 * because a server can report one that this release does not know.
 *
 * @param level the highest level that a namespace server has applied
 * @param readableLevel the highest level that every configured server is known to read
 * @param latestLevel the highest level that any server reads
 * @param pendingServerIds the servers that are unreachable or cannot read {@code level + 1}; empty
 *     at the latest level
 */
public record FeatureLevelReport(
    int level, int readableLevel, int latestLevel, List<String> pendingServerIds) {

  static FeatureLevelReport evaluateServers(
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> journalServers) {
    Map<String, Integer> maxLevelsById = new LinkedHashMap<>();
    addMaxLevels(namespaceServers, NamespaceServerStatus::process, maxLevelsById);
    addMaxLevels(journalServers, JournalProcessStatus::process, maxLevelsById);
    int level =
        ServerReport.getStatuses(namespaceServers).stream()
            .map(NamespaceServerStatus::namespace)
            .filter(Objects::nonNull)
            .mapToInt(NamespaceServerStatus.Namespace::featureLevel)
            .max()
            .orElse(0);
    int latestLevel = Collections.max(maxLevelsById.values());
    return new FeatureLevelReport(
        level,
        Collections.min(maxLevelsById.values()),
        latestLevel,
        maxLevelsById.entrySet().stream()
            .filter(entry -> level < latestLevel && entry.getValue() <= level)
            .map(Map.Entry::getKey)
            .toList());
  }

  /** An unreachable server may return with any release, so it counts as level 0. */
  private static <T> void addMaxLevels(
      List<ServerReport<T>> servers,
      Function<T, ProcessStatus> processGetter,
      Map<String, Integer> maxLevelsById) {
    for (ServerReport<T> server : servers) {
      T status = server.status();
      maxLevelsById.put(
          server.id(), status == null ? 0 : processGetter.apply(status).maxFeatureLevel());
    }
  }

  public String getSummary() {
    return pendingServerIds.isEmpty()
        ? Integer.toString(level)
        : "%d; level %d waits until these servers run the new release: %s"
            .formatted(level, level + 1, String.join(", ", pendingServerIds));
  }
}
