package io.qjfs.server.report;

import io.qjfs.server.status.Failover;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.time.Instant;
import java.util.List;

/** What {@code qjfs admin status} and the status page show. */
public record ClusterReport(
    String clusterId,
    long timeMillis,
    ServiceHealth service,
    FailoverReadiness readiness,
    List<String> warnings,
    List<Failover> failovers,
    List<ServerReport<NamespaceServerStatus>> namespaceServers,
    List<ServerReport<JournalProcessStatus>> journalServers) {

<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/monitor/ClusterReport.java
  private static final int MAX_FAILOVER_COUNT = 8;

  /** A promotion of server {@code id}. */
  public record Failover(String id, long timeMillis, JournalStatus.Takeover phases) {}

  /**
   * Returns whether every server is active, is ready to take over, or votes, and a majority of the
   * journal servers holds a checkpoint.
   */
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/monitor/ClusterReport.java
  private static final int MAX_FAILOVER_COUNT = 8;

  /** A promotion of server {@code id}. */
  public record Failover(String id, long timeMillis, JournalStatus.Takeover phases) {}

  /** Returns whether every server is active, is ready to take over, or votes. */
=======
  /** Returns whether every server is active, is ready to take over, or votes. */
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/report/ClusterReport.java
  public boolean areAllServersReady() {
    return namespaceServers.stream()
            .allMatch(server -> FailoverReadiness.findNotReadyReason(server).isEmpty())
        && journalServers.stream()
<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/monitor/ClusterReport.java
            .allMatch(server -> FailoverReadiness.findVotingObstacle(server).isEmpty())
        && ClusterWarnings.findDisconnectedVoters(namespaceServers, journalServers).isEmpty()
        && (ClusterWarnings.findCopyShortage(journalServers).isEmpty() || hasEarlierActive());
  }

  /** An active of an earlier release restores no copies, so an upgrade must not wait for them. */
  private boolean hasEarlierActive() {
    return ServerReport.getStatuses(namespaceServers).stream()
        .anyMatch(
            status ->
                status.state() == NamespaceServerStatus.State.ACTIVE
                    && status.process().holdsCheckpoint() == null);
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/monitor/ClusterReport.java
            .allMatch(server -> FailoverReadiness.findVotingObstacle(server).isEmpty());
=======
            .allMatch(server -> FailoverReadiness.findNotVotingReason(server).isEmpty());
  }

  /** A digest is compared only when another server replays the edits. */
  public String getDigestSummary() {
    if (!readiness.digestsAgree()) {
      return "DIFFER";
    }
    long loadedCount =
        ServerReport.getStatuses(namespaceServers).stream()
            .filter(status -> status.namespace() != null)
            .count();
    return loadedCount > 1 ? "agree" : "not compared";
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/report/ClusterReport.java
  }

  static ClusterReport create(
      String clusterId,
      Instant time,
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> journalServers) {
    List<Failover> failovers =
        Failover.mergeFailovers(
            ServerReport.getStatuses(namespaceServers).stream()
                .flatMap(status -> status.failovers().stream()));
    FailoverReadiness readiness =
        FailoverReadiness.evaluateServers(namespaceServers, journalServers);
    List<String> warnings =
        ClusterWarnings.findWarnings(time, namespaceServers, journalServers).stream()
            .filter(warning -> !readiness.obstacles().contains(warning))
            .toList();
    return new ClusterReport(
        clusterId,
        time.toEpochMilli(),
        ServiceHealth.evaluateServers(namespaceServers, journalServers, readiness.activeId()),
        readiness,
        warnings,
        failovers,
        namespaceServers,
        journalServers);
  }
}
