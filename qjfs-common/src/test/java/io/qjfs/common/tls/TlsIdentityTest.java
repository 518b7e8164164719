package io.qjfs.common.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.qjfs.common.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsIdentityTest {
  @TempDir Path directory;

  private ClusterConfig createConfig(String clusterId, String tlsKeys) {
    return ClusterConfig.parse(
        """
        cluster-id: %s
        namespace-servers: [{id: ns1, host: h}]
        journal-servers: [{id: jn1, host: h}]
        tls: {directory: ., %s}
        """
            .formatted(clusterId, tlsKeys),
        directory);
  }

  private TlsIdentity loadIdentity(String name) throws IOException {
    return TlsIdentity.load(createConfig("test", ""), name);
  }

  private List<String> issueIdentities(Duration validity, boolean renew) throws IOException {
    return CertificateAuthority.issueClusterIdentities(createConfig("test", ""), validity, renew);
  }

  @BeforeEach
  void issueInitialIdentities() throws IOException {
    assertThat(issueIdentities(Duration.ofDays(1), false)).containsExactly("ns1", "jn1", "admin");
  }

  private static void runHandshake(TlsIdentity client, TlsIdentity server) throws IOException {
    SslHandler serverHandler = server.newNettyServerContext().newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel serverChannel = new EmbeddedChannel(serverHandler);
    EmbeddedChannel clientChannel =
        new EmbeddedChannel(client.newNettyClientContext().newHandler(ByteBufAllocator.DEFAULT));
    while (!clientChannel.outboundMessages().isEmpty()) {
      serverChannel.writeInbound(clientChannel.<Object>readOutbound());
      while (!serverChannel.outboundMessages().isEmpty()) {
        clientChannel.writeInbound(serverChannel.<Object>readOutbound());
      }
    }
    assertThat(serverHandler.handshakeFuture().isSuccess()).isTrue();
  }

  @Test
  void connectsRenewedAndOldIdentities() throws IOException {
    TlsIdentity oldIdentity = loadIdentity("ns1");
    assertThat(issueIdentities(Duration.ofDays(9), false)).isEmpty();
    issueIdentities(Duration.ofDays(9), true);
    assertThat(loadIdentity("ns1").getExpiryTime()).isAfter(Instant.now().plus(Duration.ofDays(8)));
    runHandshake(oldIdentity, loadIdentity("jn1"));
  }

  @Test
  void acceptsOnlyListedSubjectsOfSharedAuthority() throws IOException {
    String ns1 = "'CN=ns1, OU=test, O=qjfs'";
    String jn1 = "'CN=jn1,OU=test,O=qjfs'";
    ClusterConfig bothListed = createConfig("site", "allowed-subjects: [" + ns1 + "," + jn1 + "]");
    TlsIdentity client = TlsIdentity.load(bothListed, "ns1");
    runHandshake(client, TlsIdentity.load(bothListed, "jn1"));

    TlsIdentity strictPeer =
        TlsIdentity.load(createConfig("site", "allowed-subjects: [" + jn1 + "]"), "jn1");
    assertThatThrownBy(() -> runHandshake(client, strictPeer))
        .hasStackTraceContaining("tls.allowed-subjects");
    assertThatThrownBy(() -> runHandshake(strictPeer, client))
        .hasStackTraceContaining("tls.allowed-subjects");
  }

  @Test
  void journalConnectionsNeedNamespaceServerAndJournalServer() throws IOException {
    for (String client : List.of("admin", "jn1")) {
      assertThatThrownBy(() -> runHandshake(loadIdentity(client), loadIdentity("jn1")))
          .hasStackTraceContaining("lacks the required role");
    }
    assertThatThrownBy(() -> runHandshake(loadIdentity("ns1"), loadIdentity("admin")))
        .hasStackTraceContaining("lacks the required role");
  }

  @Test
  void removedServerHasNoRole() {
    assertThat(
            new MemberRoles(createConfig("test", ""))
                .findRoles(MemberRoles.createSubject("ns2", "test")))
        .isEmpty();
  }

  @Test
  void commonNameDeterminesRolesOfUnlistedCertificateOfAnotherAuthority() {
    var roles = new MemberRoles(createConfig("test", "allowed-subjects: [CN=ns1, CN=web]"));
    Map<String, Set<MemberRole>> expectedRoles =
        Map.of(
            "CN=admin,OU=test,O=Site", Set.of(MemberRole.ADMINISTRATOR),
            "CN=jn1,OU=test,O=Site", Set.of(MemberRole.JOURNAL_SERVER),
            "CN=h,OU=test,O=Site", Set.of(MemberRole.NAMESPACE_SERVER, MemberRole.JOURNAL_SERVER),
            "CN=web,OU=test,O=Site", Set.of(),
            "CN=admin,OU=other,O=Site", Set.of(),
            "CN=ns1", Set.of(MemberRole.NAMESPACE_SERVER),
            "CN=web", Set.of());
    expectedRoles.forEach(
        (subject, expected) ->
            assertThat(roles.findRoles(new X500Principal(subject)))
                .as(subject)
                .isEqualTo(expected));
  }

  @Test
  void subjectsRestrictCertificatesOfAnotherAuthority() {
    var host = new X500Principal("CN=host,OU=test,O=Site");

    var roles =
        new MemberRoles(createConfig("test", "subjects: {jn1: 'CN=host, OU=test, O=Site'}"));
    assertThat(roles.findRoles(host)).containsExactly(MemberRole.JOURNAL_SERVER);
    assertThat(roles.findRoles(new X500Principal("CN=other,OU=test,O=Site"))).isEmpty();
    assertThatThrownBy(() -> createConfig("test", "subjects: {jn9: CN=host}"))
        .hasMessageContaining("tls.subjects.jn9");
  }

  @Test
  void refusesExpiredCertificate() throws IOException {
    issueIdentities(Duration.ofHours(-1), true);
    assertThatThrownBy(() -> loadIdentity("ns1")).hasMessageContainingAll("ns1.crt", "NotAfter");
  }

  @Test
  void refusesMismatchedAndWorldReadableKeys() throws IOException {
    Files.write(directory.resolve("ns1.key"), Files.readAllBytes(directory.resolve("jn1.key")));
    assertThatThrownBy(() -> loadIdentity("ns1")).hasMessageContaining("is not the key of");
    Files.setPosixFilePermissions(
        directory.resolve("jn1.key"), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> loadIdentity("jn1")).hasMessageContaining("chmod 600");
  }
}
