package io.qjfs.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveConfigTest {
  private static final String MINIMAL =
      """
      cluster-id: test
      namespace-servers: [{id: ns1, host: 127.0.0.1}]
      journal-servers: [{id: jn1, host: 127.0.0.1}]
      """;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Path file;
  private LiveConfig config;

  @BeforeEach
  void loadConfig(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("qjfs.yaml"), MINIMAL);
    config = new LiveConfig(ClusterConfig.load(file), new ConfigFile(file, List.of()));
  }

  private LiveConfig.Reload reloadWith(String lines) throws IOException {
    Files.writeString(file, MINIMAL + lines);
    return config.reloadFiles();
  }

  @Test
  void appliesReloadableKeysAndNamesTheOthersUntilTheyAreReverted() throws IOException {
    String lines = "storage: {topology: {dn1: /a}, stale-timeout: 40s}\nnameservice: other\n";
    LiveConfig.Reload reload = reloadWith(lines);
    assertThat(reload.listKeys(false)).containsExactly("storage.topology");
    assertThat(reload.listKeys(true)).containsExactly("nameservice", "storage.stale-timeout");
    assertThat(config.get().storage().topology()).isEqualTo(Map.of("dn1", "/a"));
    assertThat(config.get().storage().staleTimeout()).isEqualTo(Duration.ofSeconds(30));
    assertThat(config.get().nameservice()).isEqualTo("qjfs");

    assertThat(reloadWith(lines).listKeys(false)).isEmpty();
    assertThat(config.findWarning())
        .isEqualTo("needs a restart for nameservice, storage.stale-timeout");
    reloadWith("");
    assertThat(config.findWarning()).isNull();
  }

  @Test
  void changesNothingAfterAnErrorInTheFileOrInAnyListener() {
    ClusterConfig initial = config.get();
    List<ClusterConfig> applied = new ArrayList<>();
    config.addListener(next -> () -> applied.add(next));
    assertThatThrownBy(() -> reloadWith("storage: {topology: {dn1: /a}, topolgy: {}}\n"))
        .hasMessageContainingAll("has changed nothing", "line 4", "storage.topolgy: unknown key");
    config.addListener(
        _ -> {
          throw new IOException("refused");
        });
    assertThatThrownBy(() -> reloadWith("storage: {topology: {dn1: /a}}\n"))
        .hasMessageContaining("refused");
    assertThat(config.get()).isSameAs(initial);
    assertThat(applied).isEmpty();
    assertThat(config.findWarning()).isEqualTo("could not reload its configuration: refused");
  }

  @Test
  void parsesOnlyChangedContent() throws IOException {
    var source = new ConfigFile(file, List.of());
    ClusterConfig first = source.get();
    assertThat(source.get()).isSameAs(first);
    Files.writeString(file, MINIMAL + "unknown: 1\n");
    assertThatThrownBy(source::get).hasMessageContaining("unknown key");
    assertThatThrownBy(source::get).hasMessageContaining("unknown key");
    Files.writeString(file, MINIMAL + "nameservice: other\n");
    assertThat(source.get().nameservice()).isEqualTo("other");
  }

  @Test
  void refusesASubjectOfAServerThatNeedsARestart() throws IOException {
    Files.writeString(
        file,
        MINIMAL.replace("servers: [{id: ns1", "servers: [{id: ns2, host: b}, {id: ns1")
            + "tls: {subjects: {ns2: CN=b}}\n");
    assertThatThrownBy(config::reloadFiles)
        .hasMessageContainingAll("tls.subjects.ns2", "other changed keys need a restart");
  }

  @Test
  void usesAnotherAuthorityForNewConnectionsAndKeepsTheOldOneAfterABadFile() throws Exception {
    CertificateAuthority.issueClusterIdentities(config.get(), Duration.ofDays(10), false);
    TlsIdentity identity = TlsIdentity.load(config.get(), "ns1");
    identity.followReloads(config);
    TlsIdentity oldAdministrator = TlsIdentity.load(config.get(), ClusterConfig.ADMIN_NAME);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (AdminServer server = AdminServer.start(address, identity)) {
      server.addHandler("/ping", () -> "pong");
      String lines = "tls: {directory: renewed}\n";
      ClusterConfig renewed = ClusterConfig.parse(MINIMAL + lines, file.getParent());
      assertThatThrownBy(() -> reloadWith(lines)).hasMessageContaining("ns1.crt is missing");
      assertThat(callServer(server, oldAdministrator)).isEqualTo("pong");

      CertificateAuthority.issueClusterIdentities(renewed, Duration.ofDays(20), false);
      reloadWith(lines);
      assertThat(identity.getExpiryTime()).isAfter(oldAdministrator.getExpiryTime());
      assertThat(callServer(server, TlsIdentity.load(renewed, ClusterConfig.ADMIN_NAME)))
          .isEqualTo("pong");
      assertThatThrownBy(() -> callServer(server, oldAdministrator))
          .isInstanceOf(IOException.class);
    }
  }

  private static String callServer(AdminServer server, TlsIdentity caller) throws IOException {
    return new AdminClient(caller).call(server.getAddress(), "/ping", String.class, TIMEOUT);
  }
}
