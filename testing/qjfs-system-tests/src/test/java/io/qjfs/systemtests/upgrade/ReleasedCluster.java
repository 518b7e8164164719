package io.qjfs.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.hdfs.security.token.delegation.DelegationTokenIdentifier;
import org.apache.hadoop.security.token.Token;

/** A release's fixture, prepared to run without storage nodes, and the checks of its content. */
final class ReleasedCluster implements AutoCloseable {
  final Path directory;
  private final ReleaseArchive archive;
  private final boolean isLevelZero;

  /** Tokens and retry outcomes. */
  private boolean hasSecrets = true;

  ReleasedCluster(String release, Path directory) throws Exception {
    this.directory = directory;
    isLevelZero = ReleaseFixture.LEVEL_ZERO_RELEASES.contains(release);
    archive = new ReleaseArchive(release, directory);
    // Only the keytab is needed: servers never contact the KDC.
    new KerberosRealm(directory).close();

    // Blocks without locations are served only once absent storage nodes would count as dead.
    archive.editFile(
        "qjfs.yaml",
        yaml -> yaml.replace("storage: {", "storage: {stale-timeout: 1s, dead-timeout: 1s, "));
    // A listing reads each file, which must not change the access times for the next one.
    archive.editFile(
        "qjfs.yaml",
        yaml ->
            ClusterConfig.applyOverrides(
                yaml, List.of(TestClusters.LEASE_SETTING, "namespace.access-time-precision=0s")));
    // The first step of the upgrade of a Kerberos site. New block token keys would change the
    // digest.
    archive.editFile(
        "qjfs.yaml",
        yaml ->
            yaml.contains("secure-storage")
                ? yaml
                : yaml.replace("kerberos: {", "kerberos: {secure-storage: false, "));
    // Storage nodes would finish the block recoveries.
    archive.editFile(
        "launcher.properties", text -> text.replaceAll("(storage-nodes|simulators)=\\d+", "$1=0"));
  }

  void restoreBackup() throws IOException {
    archive.restoreBackup();
    hasSecrets = isLevelZero;
  }

  /** Returns the digest at the end of the fixture's journal. */
  long readFinalDigest() throws IOException {
    return isLevelZero
        ? readBackupDigest()
        : Long.parseLong(Files.readString(directory.resolve(ReleaseFixture.DIGEST_FILE)));
  }

  long readBackupDigest() throws IOException {
    return readDigest(directory.resolve(ReleaseFixture.BACKUP_FILE));
  }

  static long readDigest(Path checkpointFile) throws IOException {
    try (var reader = CheckpointReader.open(checkpointFile)) {
      return reader.getInfo().digest();
    }
  }

  void checkListing(LocalCluster cluster) throws IOException {
    try (var fixture = new ReleaseFixture(cluster)) {
      List<String> expectedLines = readExpectedListing();
      if (hasSecrets) {
        assertThat(fixture.listState()).containsExactlyElementsOf(expectedLines);
      } else {
        assertThat(fixture.listInodes())
            .containsExactlyElementsOf(
                expectedLines.stream().filter(line -> !line.contains("/retried ")).toList());
      }
    }
  }

  /** Changes the tokens, leases and files of the fixture. */
  void checkChanges(LocalCluster cluster) throws IOException {
    try (var fixture = new ReleaseFixture(cluster)) {
      List<String> tokens = Files.readAllLines(directory.resolve(ReleaseFixture.TOKEN_FILE));
      for (int index = 0; index < tokens.size(); index++) {
        var token = decodeToken(tokens.get(index));
        // Every second token was canceled.
        if (hasSecrets && index % 2 == 0) {
          fixture.newCall().cancelDelegationToken(token);
        } else {
          assertThatThrownBy(() -> fixture.newCall().cancelDelegationToken(token))
              .hasMessageContaining("token is unknown");
        }
      }
      for (String root : ReleaseFixture.ROOTS) {
        assertThat(
                fixture
                    .newCall()
                    .complete(root + "/abandoned", ReleaseFixture.LEASE_HOLDER, null, 0))
            .isTrue();
      }
      ReleaseFixture.createFile(fixture.newCall(), "/upgraded/file");
      assertThat(fixture.probe.compareDigests()).isEmpty();
    }
  }

  /** Until 0.2.0, clients were told to ask a storage node for the length under truncation. */
  private List<String> readExpectedListing() throws IOException {
    return Files.readAllLines(directory.resolve(ReleaseFixture.LISTING_FILE)).stream()
        .map(line -> line.replaceFirst("(/truncating .*isLastBlockComplete=)false", "$1true"))
        .toList();
  }

  private static Token<DelegationTokenIdentifier> decodeToken(String text) throws IOException {
    var token = new Token<DelegationTokenIdentifier>();
    token.decodeFromUrlString(text);
    return token;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
