package io.qjfs.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterConfigTest {
  private static final String MINIMAL =
      """
      cluster-id: 007
      namespace-servers:
        - id: ns1
          host: a.example
          data-directory: ns1/data
      journal-servers:
        - {id: jn1, host: a.example}
      """;

  @TempDir Path directory;

  private ClusterConfig loadConfig(String yaml, String... overrides) throws IOException {
    return ClusterConfig.load(
        Files.writeString(directory.resolve("qjfs.yaml"), yaml), List.of(overrides));
  }

  @Test
  void appliesDefaultsAndResolvesPaths() throws IOException {
    ClusterConfig config = loadConfig(MINIMAL);
    assertThat(config.clusterId()).isEqualTo("007");
    assertThat(config.getNamespaceServer("ns1").clientPort()).isEqualTo(8020);
    assertThat(config.getServer("ns1").dataDirectory()).isEqualTo(directory.resolve("ns1/data"));
    assertThat(config.namespace().leaseHardLimit()).isEqualTo(Duration.ofMinutes(20));
  }

  @Test
  void ignoresByteOrderMarkLineEndingsAndEmptySections() throws IOException {
    assertThat(loadConfig("\uFEFF" + (MINIMAL + "tls:\n").replace("\n", "\r\n\r\n")))
        .isEqualTo(loadConfig(MINIMAL));
  }

  @Test
  void refusesAnEvenNumberOfJournalServersOnlyForANewCluster() throws IOException {
    ClusterConfig config = loadConfig(MINIMAL + "  - {id: jn2, host: b}");
    assertThatThrownBy(config::checkNewJournal)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("journal-servers: expected an odd number");
  }

  @Test
  void appliesOverrides() throws IOException {
    ClusterConfig config =
        loadConfig(
            MINIMAL,
            "journal-servers.jn1.journal-port=9",
            "namespace.lease-soft-limit=250ms",
            "security.trusted-networks=[10.1.0.0/16]");
    assertThat(config.getJournalServer("jn1").journalPort()).isEqualTo(9);
    assertThat(config.namespace().leaseSoftLimit()).isEqualTo(Duration.ofMillis(250));
    assertThat(config.security().isTrustedClient(InetAddress.ofLiteral("10.1.2.3"))).isTrue();
    assertThat(config.security().isTrustedClient(InetAddress.ofLiteral("10.2.2.3"))).isFalse();
    assertThat(config.security().isTrustedClient(InetAddress.ofLiteral("2001:db8::1"))).isFalse();
    assertThatThrownBy(() -> loadConfig(MINIMAL, "tls.dir=x"))
        .hasMessageStartingWith("--set: tls.dir: unknown key");
    assertThatThrownBy(() -> loadConfig(MINIMAL, "journal-servers.jn9.host=x"))
        .hasMessageContaining("no server has the ID 'jn9'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      ignoreLeadingAndTrailingWhitespace = false,
      value = {
        "nameservise: x|line 8: nameservise: unknown key",
        "cluster-id: x|line 8: cluster-id: duplicate key",
        "nameservice:|line 8: nameservice: expected one value",
        "nameservice: a/b|line 8: nameservice: invalid value 'a/b'",
        "namespace: {lease-soft-limit: 60}|line 8: namespace.lease-soft-limit: invalid value '60'",
        "namespace: {default-replication: 010}|line 8: namespace.default-replication: invalid"
            + " value",
        "namespace: {default-replication: 0}|line 8: namespace.default-replication: 0 is below",
        "security: {authentication: yes}|expected simple or kerberos",
        "security: {trusted-networks: [10.1/16]}|line 8: security.trusted-networks: invalid value",
        "  - {id: jn2}|line 8: journal-servers.host: this key is required",
      })
  void namesKeyAndLineInErrors(String extraLine, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(MINIMAL + extraLine))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "journal.lease-timeout=0s",
        "journal.lease-timeout=36500d",
        "journal.mark-directory=''",
        "checkpoint.interval=0s",
        "storage.transfer-timeout=0s",
        "storage.heartbeat-interval=2d",
        "storage.dead-timeout=36500d",
        "namespace.lease-soft-limit=0s",
        "namespace.lease-hard-limit=0s",
        "namespace.default-block-size=1024",
        "namespace.default-block-size=2000000",
        "namespace.default-block-size=2199023255552",
        "namespace.min-block-size=2199023255552",
        "namespace.superuser=''",
        "namespace.supergroup=' '",
        "resources.memory-limit-bytes=32",
        "resources.memory-limit-bytes=999999999999999999",
        "namespace-servers.ns1.bind-host=a/b",
      })
  void rejectsValueWithWhichNoServerWorks(String override) {
    assertThatThrownBy(() -> loadConfig(MINIMAL, override))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("--set: " + override.substring(0, override.indexOf('=')) + ": ");
  }

  @ParameterizedTest
  @CsvSource({
    "clients.example, 0.0.0.0, expected an IPv4 address",
    "192.0.2.1, 0.0.0.0, already used by jn1",
    "192.0.2.101, a.example, needs a bind-host of 0.0.0.0"
  })
  void rejectsUnusableServiceAddress(String address, String bindHost, String expectedMessage) {
    assertThatThrownBy(
            () ->
                loadConfig(
                    MINIMAL,
                    "journal-servers.jn1.host=192.0.2.1",
                    "namespace-servers.ns1.service-address=" + address,
                    "namespace-servers.ns1.bind-host=" + bindHost))
        .hasMessageContainingAll("namespace-servers.ns1.service-address", expectedMessage);
  }

  @Test
  void rejectsPortThatTwoServersUse() {
    assertThatThrownBy(() -> loadConfig(MINIMAL.replace("id: jn1,", "id: jn1, http-port: 8020,")))
        .hasMessageContaining(
            "line 7: journal-servers.jn1.http-port: port 8020 on a.example is already used by ns1");
  }

  @Test
  void rejectsOversizedAndDeeplyNestedFiles() {
    assertThatThrownBy(() -> loadConfig(MINIMAL + "#".repeat(1 << 20)))
        .hasMessageContaining("exceeds");
    assertThatThrownBy(() -> loadConfig("- ".repeat(100_000))).isInstanceOf(ConfigException.class);
  }

  @Test
  void throwsOnlyConfigExceptionForMutatedInput() {
    Random random = new Random(1);
    String alphabet = " \t\n:-[]{},&*!#'\"|>?%\\0a.é\0";
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 5000; iteration++) {
      StringBuilder yaml = new StringBuilder(MINIMAL);
      for (int count = random.nextInt(4); count >= 0; count--) {
        yaml.setCharAt(
            random.nextInt(yaml.length()), alphabet.charAt(random.nextInt(alphabet.length())));
      }
      try {
        ClusterConfig.parse(yaml.toString(), directory);
      } catch (ConfigException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(2500, 4999);
  }
}
