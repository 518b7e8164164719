package io.qjfs.server.forwarding;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminPortAcceptorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private AdminServer server;
  private ClusterConfig config;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: h}]
            journal-servers: [{id: jn1, host: h}]
            tls: {directory: .}
            """,
            directory);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(1), false);
    server =
        AdminServer.start(new InetSocketAddress("127.0.0.1", 0), TlsIdentity.load(config, "ns1"));
    AdminPortAcceptor.addHandlers(
        server,
        () -> {
          throw new AdminException(AdminException.UNAVAILABLE, "The namespace is not loaded");
        });
  }

  @Test
  void onlyNamespaceServersReachTheHandlers() throws IOException {
    assertStatusCode("ns1", AdminPortAcceptor.OPEN_PATH, AdminException.UNAVAILABLE);
    assertStatusCode("ns1", AdminPortAcceptor.SEND_PATH, AdminException.CONFLICT);
    for (String memberName : List.of("jn1", ClusterConfig.ADMIN_NAME)) {
      assertStatusCode(memberName, AdminPortAcceptor.OPEN_PATH, AdminException.FORBIDDEN);
      assertStatusCode(memberName, AdminPortAcceptor.SEND_PATH, AdminException.FORBIDDEN);
    }
  }

  private void assertStatusCode(String memberName, String path, int expectedCode)
      throws IOException {
    var client = new AdminClient(TlsIdentity.load(config, memberName));
    byte[] channelId = new byte[Long.BYTES];
    assertThatThrownBy(() -> client.sendBytes(server.getAddress(), path, channelId, TIMEOUT))
        .hasFieldOrPropertyWithValue("statusCode", expectedCode);
  }
}
