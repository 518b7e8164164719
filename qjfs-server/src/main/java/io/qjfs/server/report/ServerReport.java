package io.qjfs.server.report;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server's status, or the error with which the request for it failed. */
public record ServerReport<T>(
    String id, String host, int httpPort, @Nullable T status, @Nullable String error) {
  /** Returns the statuses of the servers that answered. */
  public static <T> List<T> getStatuses(List<ServerReport<T>> reports) {
    return reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
  }
}
