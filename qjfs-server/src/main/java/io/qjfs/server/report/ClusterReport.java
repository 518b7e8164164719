package io.qjfs.server.report;

import io.qjfs.server.status.Failover;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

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

  /**
   * Returns whether every server is active, is ready to take over, or votes, and a majority of the
   * journal servers holds a checkpoint.
   */
  public boolean areAllServersReady() {
    return namespaceServers.stream()
            .allMatch(server -> FailoverReadiness.findNotReadyReason(server).isEmpty())
        && journalServers.stream()
            .allMatch(server -> FailoverReadiness.findNotVotingReason(server).isEmpty())
        && ClusterWarnings.findDisconnectedVoters(namespaceServers, journalServers).isEmpty()
        && ClusterWarnings.findCopyShortage(journalServers).isEmpty();
  }

  public String getDigestSummary() {
    if (!readiness.digestsAgree()) {
      return "DIFFER";
    }
    return readiness.digestsCompared() ? "agree" : "not compared";
  }

  public FeatureLevelReport getFeatureLevel() {
    return FeatureLevelReport.evaluateServers(namespaceServers, journalServers);
  }

  static ClusterReport create(
      String clusterId,
      Instant time,
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> configuredJournalServers) {
    var journalServers = ServerReport.selectMembers(configuredJournalServers);
    List<Failover> failovers =
        Failover.mergeFailovers(
            ServerReport.getStatuses(namespaceServers).stream()
                .flatMap(status -> status.failovers().stream()));
    FailoverReadiness readiness =
        FailoverReadiness.evaluateServers(namespaceServers, journalServers);
    List<String> warnings =
        Stream.concat(
                ClusterWarnings.findWarnings(time, namespaceServers, journalServers).stream(),
                ClusterWarnings.findOtherServers(configuredJournalServers, journalServers))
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
