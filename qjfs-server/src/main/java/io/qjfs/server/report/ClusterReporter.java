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
import java.util.function.Supplier;

/** Requests the status of every server concurrently. Thread-safe. */
public final class ClusterReporter {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(1);

  private final Supplier<ClusterConfig> configSource;
  private final AdminClient client;
  private final Duration timeout;

  public ClusterReporter(ClusterConfig config, AdminClient client) {
    this(() -> config, client);
  }

  public ClusterReporter(Supplier<ClusterConfig> configSource, AdminClient client) {
    this(configSource, client, DEFAULT_TIMEOUT);
  }

  private ClusterReporter(
      Supplier<ClusterConfig> configSource, AdminClient client, Duration timeout) {
    this.configSource = configSource;
    this.timeout = timeout;
    this.client = client;
  }

  /** Returns a reporter for which a server is unreachable after {@code newTimeout} of silence. */
  public ClusterReporter withTimeout(Duration newTimeout) {
    return new ClusterReporter(configSource, client, newTimeout);
  }

  public ClusterReport collectReport() {
    long startNanos = System.nanoTime();
    ClusterReport report = requestReport(List.of(), List.of());
    // A takeover can happen during the wait for a frozen server, so ask the others again.
    return System.nanoTime() - startNanos < MAX_STATUS_AGE.toNanos()
        ? report
        : requestReport(report.namespaceServers(), report.journalServers());
  }

  /** Does not repeat the requests that failed in the given earlier reports. */
  private ClusterReport requestReport(
      List<ServerReport<NamespaceServerStatus>> earlierNamespaceServers,
      List<ServerReport<JournalProcessStatus>> earlierJournalServers) {
    ClusterConfig config = configSource.get();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var namespaceServers =
          requestStatuses(
              config.namespaceServers(),
              earlierNamespaceServers,
              NamespaceServerStatus.class,
              executor);
      var journalServers =
          requestStatuses(
              config.journalServers(), earlierJournalServers, JournalProcessStatus.class, executor);
      var namespaceReports = namespaceServers.stream().map(CompletableFuture::join).toList();
      var journalReports = journalServers.stream().map(CompletableFuture::join).toList();
      return ClusterReport.create(
          config.clusterId(), Instant.now(), namespaceReports, journalReports);
    }
  }

  public List<ServerReport<JournalProcessStatus>> collectJournalServers() {
    return requestStatuses(
            configSource.get().journalServers(),
            List.of(),
            JournalProcessStatus.class,
            Thread::startVirtualThread)
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private <T> List<CompletableFuture<ServerReport<T>>> requestStatuses(
      List<? extends ServerConfig> servers,
      List<ServerReport<T>> earlierReports,
      Class<T> statusType,
      Executor executor) {
    return servers.stream()
        .map(
            server ->
                earlierReports.stream()
                    .filter(report -> report.id().equals(server.id()) && report.status() == null)
                    .findAny()
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            CompletableFuture.supplyAsync(
                                () -> requestStatus(server, statusType), executor)))
        .toList();
  }

  private <T> ServerReport<T> requestStatus(ServerConfig server, Class<T> statusType) {
    try {
      return new ServerReport<>(
          server.id(),
          server.host(),
          server.httpPort(),
          client.call(server.getAdminAddress(), AdminApi.STATUS_PATH, statusType, timeout),
          null);
    } catch (IOException e) {
      return new ServerReport<T>(
          server.id(), server.host(), server.httpPort(), null, Failures.describeFailure(e));
    }
  }
}
