package io.qjfs.server.report;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.common.Majority;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers "are clients being served?". */
public record ServiceHealth(Level level, String summary) {
  /** {@code LIMITED} means that some kinds of call fail. */
  public enum Level {
    SERVED,
    LIMITED,
    BLOCKED,
    UNKNOWN
  }

  static ServiceHealth evaluateServers(
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> journalServers,
      @Nullable String activeId) {
    List<NamespaceServerStatus> statuses = ServerReport.getStatuses(namespaceServers);
    for (NamespaceServerStatus status : statuses) {
      NamespaceServerStatus.Namespace namespace = status.namespace();
      if (namespace != null
          && status.id().equals(activeId)
          && status.id().equals(namespace.journal().leaseHolderId())) {
        return evaluateActive(status.id(), namespace);
      }
    }
    List<JournalServerStatus> voters =
        ServerReport.getStatuses(journalServers).stream()
            .filter(ServerStates::canVote)
            .flatMap(status -> Stream.ofNullable(status.journal()))
            .toList();
    int majority = Majority.computeSize(journalServers.size());
    for (ServerReport<NamespaceServerStatus> server : namespaceServers) {
      if (server.status() == null
          && voters.stream().filter(voter -> server.id().equals(voter.leaseHolderId())).count()
              >= majority) {
        return new ServiceHealth(
            Level.UNKNOWN,
            "Service is unknown: "
                + server.id()
                + " holds the lease, but is unreachable from here");
      }
    }
    if (voters.size() >= majority) {
      return new ServiceHealth(Level.BLOCKED, "Clients are not being served: no server is active");
    }
    return statuses.isEmpty()
        ? new ServiceHealth(
            Level.UNKNOWN, "Service is unknown: too few servers are reachable from here")
        : new ServiceHealth(
            Level.BLOCKED, "Clients are not being served: the journal servers have no majority");
  }

  private static ServiceHealth evaluateActive(
      String id, NamespaceServerStatus.Namespace namespace) {
    BlockStatistics blocks = namespace.blocks();
    boolean usesStorage = blocks.blockCount() + blocks.liveNodeCount() + blocks.deadNodeCount() > 0;
    if (usesStorage && namespace.silentNodeCount() >= blocks.liveNodeCount()) {
      return new ServiceHealth(
          Level.LIMITED, "Clients cannot read or write file data: no storage node reaches " + id);
    }
    if (namespace.safeMode()) {
      return new ServiceHealth(Level.LIMITED, "Clients can only read: " + id + " is in safe mode");
    }
    return new ServiceHealth(Level.SERVED, "Clients are being served by " + id);
  }
}
