package io.qjfs.server.report;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Requests the status of every server concurrently. Thread-safe. */
public final class ClusterReporter {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ClusterConfig config;
  private final AdminClient client;

  public ClusterReporter(ClusterConfig config, AdminClient client) {
    this.config = config;
    this.client = client;
  }

  public ClusterReport collectReport() {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      long startNanos = System.nanoTime();
      var namespaceServers =
          requestStatuses(config.namespaceServers(), NamespaceServerStatus.class, executor);
      var journalServers =
          requestStatuses(config.journalServers(), JournalProcessStatus.class, executor);
      Stream.concat(namespaceServers.stream(), journalServers.stream())
          .forEach(CompletableFuture::join);
      // The answers can predate the failover that a silent server has caused meanwhile.
      if (System.nanoTime() - startNanos >= TIMEOUT.toNanos()) {
        namespaceServers = refreshStatuses(namespaceServers, NamespaceServerStatus.class, executor);
        journalServers = refreshStatuses(journalServers, JournalProcessStatus.class, executor);
      }
      return ClusterReport.create(
          config.clusterId(),
          Instant.now(),
          namespaceServers.stream().map(CompletableFuture::join).toList(),
          journalServers.stream().map(CompletableFuture::join).toList());
    }
  }

  private <T> List<CompletableFuture<ServerReport<T>>> requestStatuses(
      List<? extends ServerConfig> servers, Class<T> statusType, Executor executor) {
    return servers.stream()
        .map(
            server ->
                CompletableFuture.supplyAsync(() -> requestStatus(server, statusType), executor))
        .toList();
  }

  /** Asks the servers that have answered again. */
  private <T> List<CompletableFuture<ServerReport<T>>> refreshStatuses(
      List<CompletableFuture<ServerReport<T>>> reports, Class<T> statusType, Executor executor) {
    UnaryOperator<ServerReport<T>> refresh =
        report ->
            report.status() == null
                ? report
                : requestStatus(config.getServer(report.id()), statusType);
    return reports.stream().map(report -> report.thenApplyAsync(refresh, executor)).toList();
  }

  private <T> ServerReport<T> requestStatus(ServerConfig server, Class<T> statusType) {
    try {
      return new ServerReport<>(
          server.id(),
          server.host(),
          server.httpPort(),
          client.call(server.getAdminAddress(), AdminApi.STATUS_PATH, statusType, TIMEOUT),
          null);
    } catch (IOException e) {
      return new ServerReport<T>(
          server.id(), server.host(), server.httpPort(), null, Failures.describeFailure(e));
    }
  }
}
