package io.qjfs.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.PortReservations;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.NamespaceServerStatus.State;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SourceFinderTest {
  @AutoClose private final PortReservations ports = new PortReservations();
  private ClusterConfig config;

  @BeforeEach
  void createConfig(@TempDir Path directory) throws IOException {
    config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers:
              - {id: ns1, host: 127.0.0.1, admin-port: %d}
              - {id: ns2, host: 127.0.0.2, admin-port: %d}
            journal-servers: [{id: jn1, host: 127.0.0.3}]
            """
                .formatted(ports.reservePort(), ports.reservePort()),
            directory);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(100), false);
  }

  @Test
  void waitsForASlowActive() throws IOException {
    try (var _ =
        startServer(
            "ns1",
            () -> {
              Thread.sleep(Duration.ofSeconds(3));
              return createStatus(State.ACTIVE);
            })) {
      assertThat(findSourceId()).contains("ns1");
    }
  }

  @Test
  void silentServerDoesNotDelayTheChoiceOfTheActive() throws IOException {
    var endOfTest = new CountDownLatch(1);
    try (var _ = startServer("ns1", () -> createStatus(State.ACTIVE));
        var _ =
            startServer(
                "ns2",
                () -> {
                  endOfTest.await();
                  return createStatus(State.STANDBY);
                })) {
      assertThat(findSourceId()).contains("ns1");
      endOfTest.countDown();
    }
  }

  @Test
  void loadingServerIsNoSource() throws IOException {
    try (var _ = startServer("ns1", () -> createStatus(State.LOADING))) {
      assertThat(findSourceId()).isEmpty();
    }
  }

  private Optional<String> findSourceId() throws IOException {
    var client = new AdminClient(config, TlsIdentity.load(config, "ns1"));
    return new SourceFinder(client, Duration.ofHours(1), _ -> {})
        .findSource(config.namespaceServers())
        .map(NamespaceServerConfig::id);
  }

  private AdminServer startServer(String id, Callable<NamespaceServerStatus> handler)
      throws IOException {
    var server =
        AdminServer.start(config.getServer(id).getAdminAddress(), TlsIdentity.load(config, id));
    server.grantAccess(AdminApi.STATUS_PATH, MemberRole.NAMESPACE_SERVER);
    server.addHandler(AdminApi.STATUS_PATH, handler);
    return server;
  }

  private static NamespaceServerStatus createStatus(State state) {
    var calls = Json.MAPPER.readValue("{}", NamespaceServerStatus.Calls.class);
    return new NamespaceServerStatus(
        "ns", state, null, null, null, 0, 0, null, calls, calls, List.of(), List.of(), null, null);
  }
}
