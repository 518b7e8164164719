package io.qjfs.server.report;

import static java.util.Objects.requireNonNull;

import io.qjfs.journal.protocol.Membership;
import io.qjfs.server.status.JournalProcessStatus;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server's status, or the error with which the request for it failed. */
public record ServerReport<T>(
    String id, String host, int httpPort, @Nullable T status, @Nullable String error) {
  /** Returns the statuses of the servers that answered. */
  public static <T> List<T> getStatuses(List<ServerReport<T>> reports) {
    return reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
  }

  /**
   * Returns the members of the newest list among the configured {@code servers}, or all of them if
   * none reports a list. A disk of another journal does not count against those of this one.
   */
  public static List<ServerReport<JournalProcessStatus>> selectMembers(
      List<ServerReport<JournalProcessStatus>> servers) {
    Membership membership =
        getStatuses(servers).stream()
            .filter(status -> status.getMembership().isJournaled() && status.identity() != null)
            .collect(Collectors.groupingBy(status -> requireNonNull(status.identity()).journalId()))
            .values()
            .stream()
            .max(Comparator.comparingInt(List::size))
            .stream()
            .flatMap(List::stream)
            .map(JournalProcessStatus::getMembership)
            .reduce(Membership.NONE, Membership::selectNewer);
    if (!membership.isJournaled()) {
      return servers;
    }
    return Stream.concat(
            servers.stream().filter(server -> membership.containsServer(server.id())),
            membership.memberIds().stream()
                .filter(id -> servers.stream().noneMatch(server -> server.id().equals(id)))
                .map(
                    id ->
                        new ServerReport<JournalProcessStatus>(
                            id, "", 0, null, "journal-servers lacks this member")))
        .toList();
  }
}
