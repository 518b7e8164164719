package io.qjfs.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.server.warmup.WarmUp;
import io.qjfs.server.watchdog.Watchdog.HeartbeatListener;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ShutdownTest {
  private static final Duration CLEANUP_DURATION = Duration.ofSeconds(1);

  @Test
  void closeWaitsUntilABackgroundTaskHasDeletedItsFile(@TempDir Path directory) throws Exception {
    Path temporaryFile = Files.createFile(directory.resolve("temporary"));
    try (var ports = new PortReservations();
        NamespaceServer server = startServer(directory, ports)) {
      var hasStarted = new CountDownLatch(1);
      getBackgroundThreads(server)
          .submit(
              () -> {
                try {
                  hasStarted.countDown();
                  Thread.sleep(Duration.ofDays(1));
                } catch (InterruptedException _) {
                  Thread.sleep(CLEANUP_DURATION);
                }
                return Files.deleteIfExists(temporaryFile);
              });
      hasStarted.await();
    }
    assertThat(temporaryFile).doesNotExist();
  }

  private static NamespaceServer startServer(Path directory, PortReservations ports)
      throws Exception {
    ClusterConfig config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers:
              - {id: ns1, host: 127.0.0.1, data-directory: ns1,
                 client-port: %d, storage-port: %d, admin-port: %d, http-port: %d}
            journal-servers:
              - {id: jn1, host: 127.0.0.1, journal-port: %d, admin-port: %d, http-port: %d}
            journal: {mark-directory: marks}
            audit: {max-file-bytes: 1048576, max-files: 1}
            resources: {client-threads: 1, retry-table-outcomes: 50000}
            """
                .formatted(
                    ports.reservePort(),
                    ports.reservePort(),
                    ports.reservePort(),
                    ports.reservePort(),
                    ports.reservePort(),
                    ports.reservePort(),
                    ports.reservePort()),
            directory);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(100), false);
    NamespaceServer.format(config, "ns1");
    return NamespaceServer.start(
        LiveConfig.createFixed(config), "ns1", WarmUp.start(), HeartbeatListener.NONE);
  }

  /** The real tasks clean up too quickly to show a missing wait reliably. */
  private static ExecutorService getBackgroundThreads(NamespaceServer server) throws Exception {
    var field = NamespaceServer.class.getDeclaredField("backgroundThreads");
    field.setAccessible(true);
    return (ExecutorService) field.get(server);
  }
}
