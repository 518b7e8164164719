package io.qjfs.common.tls;

import static io.qjfs.common.tls.TlsIdentity.runHandshake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.OpenSsl;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.common.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void subjectsExcludeGeneratedCertificates() {
    var roles = new MemberRoles(createConfig("test", "subjects: {admin: CN=operator}"));
    for (String name : List.of("admin", "ns1", "jn1")) {
      assertThat(roles.findRoles(MemberRoles.createSubject(name, "test"))).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"RSA, 2048", "EC, 384", "EC, 521"})
  void loadsOnlyKeysThatJournalConnectionsSupport(String algorithm, int keyBits) throws Exception {
    issueCertificate("jn1", generateKeyPair(algorithm, keyBits));
    if (keyBits == 521 && OpenSsl.isAvailable()) {
      assertThatThrownBy(() -> loadIdentity("jn1")).hasMessageContainingAll("jn1.crt", "P-384");
    } else {
      runHandshake(loadIdentity("ns1"), loadIdentity("jn1"));
    }
  }

  @Test
  void connectsP521KeysOfP521Authority() throws Exception {
    KeyPair keyPair = generateP521KeyPair();
    var subject = MemberRoles.createSubject("ca", "test");
    PemFiles.writeKeyAndCertificate(
        directory,
        "ca",
        keyPair.getPrivate(),
        CertificateAuthority.signCertificate(
            subject, keyPair.getPublic(), subject, keyPair.getPrivate(), Duration.ofDays(1)));
    issueCertificate("ns1", generateP521KeyPair());
    issueCertificate("jn1", generateP521KeyPair());
    assertThatCode(() -> runHandshake(loadIdentity("ns1"), loadIdentity("jn1")))
        .doesNotThrowAnyException();
  }

  @ExpectedFailure("a journal connection fails with its key")
  void acceptsP521KeyOfOtherAuthority() throws Exception {
    issueCertificate("jn1", generateP521KeyPair());
    assertThatCode(() -> loadIdentity("jn1")).doesNotThrowAnyException();
  }

  private static KeyPair generateP521KeyPair() throws Exception {
    return generateKeyPair("EC", 521);
  }

  private static KeyPair generateKeyPair(String algorithm, int keyBits) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keyBits);
    return generator.generateKeyPair();
  }

  private void issueCertificate(String name, KeyPair keyPair) throws Exception {
    var authority = PemFiles.readCertificates(directory, "ca").getFirst();
    PemFiles.writeKeyAndCertificate(
        directory,
        name,
        keyPair.getPrivate(),
        CertificateAuthority.signCertificate(
            MemberRoles.createSubject(name, "test"),
            keyPair.getPublic(),
            authority.getSubjectX500Principal(),
            PemFiles.readKey(directory, "ca", authority),
            Duration.ofDays(1)));
  }
}
