package io.qjfs.server.report;

import static java.util.Objects.requireNonNull;

import io.qjfs.common.Majority;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.NamespaceServerStatus.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Answers "can we fail over now, and if not, why?".
 *
 * @param standbyIds the servers that are ready to take over
 * @param obstacles why a failover is impossible; empty if {@code canFailOver}
 * @param digestsAgree false if a reachable server's state differs from the journaled state
 * @param digestsCompared whether a reachable server replays the edits of a reachable active
 */
public record FailoverReadiness(
    boolean canFailOver,
    String summary,
    @Nullable String activeId,
    List<String> standbyIds,
    List<String> obstacles,
    boolean digestsAgree,
    boolean digestsCompared) {

  static FailoverReadiness evaluateServers(
      List<ServerReport<NamespaceServerStatus>> namespaceServers,
      List<ServerReport<JournalProcessStatus>> journalServers) {
    List<NamespaceServerStatus> statuses = ServerReport.getStatuses(namespaceServers);
    // A deposed active reports its old role until it contacts a journal server.
    String activeId =
        statuses.stream()
            .filter(status -> status.state() == State.ACTIVE)
            .max(
                Comparator.comparingLong(
                    status -> requireNonNull(status.namespace()).journal().epoch()))
            .map(NamespaceServerStatus::id)
            .orElse(null);
    List<String> standbyIds =
        namespaceServers.stream()
            .filter(server -> server.status() != null && server.status().state() == State.STANDBY)
            .map(ServerReport::id)
            .toList();
    List<String> notVotingReasons =
        journalServers.stream().flatMap(server -> findNotVotingReason(server).stream()).toList();
    // A server that reaches no other one assumes that it misses the edits of an active.
    long voterCount =
        ServerReport.getStatuses(journalServers).stream()
            .filter(activeId == null ? ServerStates::canVote : ServerStates::isVoter)
            .count();
    int majority = Majority.computeSize(journalServers.size());

    List<String> obstacles = new ArrayList<>();
    if (voterCount < majority) {
      obstacles.add(
          "%d of %d journal servers vote, but %d are needed"
              .formatted(voterCount, journalServers.size(), majority));
      obstacles.addAll(notVotingReasons);
      if (activeId == null) {
        obstacles.add("Clients are blocked until a majority of journal servers votes");
      }
    }
    if (standbyIds.isEmpty()) {
      obstacles.add(
          namespaceServers.size() == 1 ? "No standby is configured" : "No standby is ready");
      namespaceServers.forEach(server -> findNotReadyReason(server).ifPresent(obstacles::add));
      if (voterCount >= majority
          && statuses.stream().anyMatch(status -> status.state() == State.CATCHING_UP)) {
        obstacles.add("A server that is catching up still tries to take over from a failed active");
      }
    }
    if (activeId == null && obstacles.isEmpty()) {
      obstacles.add("A takeover is in progress, or the active is unreachable from here");
    }
    String summary;
    if (obstacles.isEmpty()) {
      summary =
          "Failover is possible now: %s can take over from %s"
              .formatted(String.join(" or ", standbyIds), activeId);
    } else if (activeId != null
        && voterCount >= majority
        && statuses.stream().anyMatch(status -> status.state() == State.CATCHING_UP)) {
      summary =
          "Failover would be slow now: a standby can take over from %s, but is not ready"
              .formatted(activeId);
    } else {
      summary =
          activeId == null
              ? "No server is active"
              : "Failover is not possible now; " + activeId + " is active";
    }
    return new FailoverReadiness(
        obstacles.isEmpty(),
        summary,
        activeId,
        standbyIds,
        obstacles,
        statuses.stream().noneMatch(status -> status.state() == State.DIVERGED),
        activeId != null
            && statuses.stream().filter(status -> status.namespace() != null).count() > 1);
  }

  static Optional<String> findNotReadyReason(ServerReport<NamespaceServerStatus> server) {
    NamespaceServerStatus status = server.status();
    if (status == null) {
      return describeUnreachable(server);
    }
    return Optional.ofNullable(status.takeoverObstacle())
        .map(reason -> server.id() + " is not ready to take over: " + reason);
  }

  static Optional<String> findNotVotingReason(ServerReport<JournalProcessStatus> server) {
    JournalProcessStatus status = server.status();
    if (status == null) {
      return describeUnreachable(server);
    }
    if (status.diskError() != null) {
      return Optional.of(server.id() + " has a disk error: " + status.diskError());
    }
    if (status.journal() == null || !status.journal().voter()) {
      return Optional.of(server.id() + " is recovering and does not vote yet");
    }
    return Optional.ofNullable(status.obstacle()).map(obstacle -> server.id() + " " + obstacle);
  }

  private static Optional<String> describeUnreachable(ServerReport<?> server) {
    return Optional.of(server.id() + " is unreachable: " + server.error());
  }
}
