package io.qjfs.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.hdfs.security.token.delegation.DelegationTokenIdentifier;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the configuration, data directories and backup that each release has written. Never rewrite
 * the fixture of a release: {@link ReleaseFixtureWriter} only adds one.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "988b1ed", "0.3.0"})
@Timeout(300)
class ReleasedDataTest {

  @Parameter String release;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private ReleaseArchive archive;

  @BeforeEach
  void unpackFixture() throws Exception {
    archive = new ReleaseArchive(release, directory);
    // Only the keytab is needed: servers never contact the KDC.
    new KerberosRealm(directory).close();

    // Blocks without locations are served only once absent storage nodes would count as dead.
    archive.editFile(
        "qjfs.yaml",
        yaml -> yaml.replace("storage: {", "storage: {stale-timeout: 1s, dead-timeout: 1s, "));
    archive.editFile(
        "qjfs.yaml",
        yaml -> ClusterConfig.applyOverrides(yaml, List.of(TestClusters.LEASE_SETTING)));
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

  @Test
  void loadsCheckpointAndReplaysJournal() throws IOException {
    try {
      assertThat(startWithoutStandby())
          .isEqualTo(readDigest(directory.resolve(ReleaseFixture.BACKUP_FILE)));
      startAndCheckCluster();
    } finally {
      LocalCluster.runQjfs("cluster", "stop", "--dir=" + directory);
    }
  }

  /** Returns the digest. It would include the feature level, which rises once all servers run. */
  private long startWithoutStandby() throws IOException {
    for (String id : List.of("jn1", "jn2", "jn3", "ns1")) {
      LocalCluster.runQjfs("cluster", "start-node", "--dir=" + directory, id).getOutputOrThrow();
    }
    var probe = new ClusterProbe(ClusterConfig.load(directory.resolve("qjfs.yaml")));
    return Polling.waitForValue(
            "an active",
            Duration.ofMinutes(2),
            () -> probe.getStatus("ns1"),
            status -> status.path("state").asString().equalsIgnoreCase("active"))
        .requiredAt("/namespace/digest")
        .asLong();
  }

  @Test
  void restoresBackup() throws IOException {
    archive.restoreBackup();
    // A server loads a checkpoint only if the loaded state has the digest in its header.
    try (var files = Files.walk(directory.resolve("ns1"))) {
      Path restored =
          files
              .filter(file -> file.getFileName().toString().startsWith("checkpoint-"))
              .findAny()
              .orElseThrow();
      assertThat(readDigest(restored))
          .isEqualTo(readDigest(directory.resolve(ReleaseFixture.BACKUP_FILE)));
    }
    startAndCheckCluster();
  }

  /** Without a nonce, such a disk looks like one of another format. */
  @Test
  void journalDiskFromBeforeTheUpgradeRejoins(@TempDir Path original) throws IOException {
    FileUtil.unZip(
        getClass().getResourceAsStream("/releases/" + release + ".zip"), original.toFile());
    try (LocalCluster cluster = LocalCluster.newBuilder(directory).start()) {
      cluster.waitUntilHealthy();
      cluster.killNode("jn1");
      Path data = cluster.getDataDirectory("jn1");
      PrivateFiles.deleteTree(data);
      Files.move(original.resolve("jn1/data"), data);
      cluster.startNode("jn1");
      if (List.of("0.1.0", "0.2.0").contains(release)) {
        for (String name : List.of("journal", "checkpoints")) {
          Polling.waitForValue(
              "archived files in " + name,
              Duration.ofMinutes(1),
              () -> List.of(data.resolve(name).toFile().list()),
              files -> files.stream().anyMatch(file -> file.startsWith("before-rollback-")));
        }
      }
      cluster.waitUntilHealthy();
      try (var fixture = new ReleaseFixture(cluster)) {
        assertThat(fixture.listState()).containsExactlyElementsOf(readExpectedListing());
      }
    }
  }

  private static long readDigest(Path checkpointFile) throws IOException {
    try (var reader = CheckpointReader.open(checkpointFile)) {
      return reader.getInfo().digest();
    }
  }

  private void startAndCheckCluster() throws IOException {
    try (LocalCluster cluster = LocalCluster.newBuilder(directory).start();
        var fixture = new ReleaseFixture(cluster)) {
      assertThat(fixture.listState()).containsExactlyElementsOf(readExpectedListing());

      List<String> tokens = Files.readAllLines(directory.resolve(ReleaseFixture.TOKEN_FILE));
      for (int index = 0; index < tokens.size(); index += 2) {
        fixture.newCall().cancelDelegationToken(decodeToken(tokens.get(index)));
        var canceled = decodeToken(tokens.get(index + 1));
        assertThatThrownBy(() -> fixture.newCall().cancelDelegationToken(canceled))
            .hasMessageContaining("token is unknown");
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
}
