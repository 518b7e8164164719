package io.qjfs.server.copy;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.NamespaceServerStatus.State;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the source of one copy: a ready standby, or else the active, whose clients it slows. */
final class SourceFinder {
  private static final Logger LOG = LoggerFactory.getLogger(SourceFinder.class);

  /** How long a standby may answer after the active, and still be chosen. */
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(2);

  private final AdminClient adminClient;
  private final Duration statusTimeout;
  private final LongConsumer callRateListener;
  private final CompletableFuture<Optional<NamespaceServerConfig>> choice =
      new CompletableFuture<>();
  private volatile Optional<NamespaceServerConfig> active = Optional.empty();

  /** {@code callRateListener} receives the active's calls per second, on another thread. */
  SourceFinder(AdminClient adminClient, Duration statusTimeout, LongConsumer callRateListener) {
    this.adminClient = adminClient;
    this.statusTimeout = statusTimeout;
    this.callRateListener = callRateListener;
  }

  Optional<NamespaceServerConfig> findSource(List<NamespaceServerConfig> servers) {
    CompletableFuture<?>[] requests =
        servers.stream()
            .map(
                server ->
                    CompletableFuture.runAsync(
                        () -> proposeSource(server),
                        Thread.ofPlatform().name("copy-status").daemon()::start))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(requests).whenComplete((_, _) -> choice.complete(active));
    return choice.join();
  }

  private void proposeSource(NamespaceServerConfig server) {
    try {
      NamespaceServerStatus status =
          adminClient.call(
              server.getAdminAddress(),
              AdminApi.STATUS_PATH,
              NamespaceServerStatus.class,
              statusTimeout);
      if (status.state() == State.ACTIVE) {
        callRateListener.accept(status.reads().perSecond() + status.changes().perSecond());
        active = Optional.of(server);
        choice.completeOnTimeout(active, STANDBY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } else if (status.state() == State.STANDBY) {
        choice.complete(Optional.of(server));
      }
    } catch (IOException e) {
      LOG.info("No status from {}: {}", server.id(), Failures.describeFailure(e));
    }
  }
}
