package io.qjfs.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.PrivateFiles;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Opens the configuration and data directories that each release has written. Never rewrite the
 * fixture of a release: {@link ReleaseFixtureWriter} only adds one.
 */
@ParameterizedClass
@FieldSource("RELEASES")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
class ReleasedDataTest {
  static final List<String> RELEASES = List.of("0.1.0", "0.2.0", "988b1ed", "0.3.0", "0.4.0");
  private static final Pattern PROMOTION =
      Pattern.compile("Changed the role to Active.* digest=(-?\\d+)]");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path baseDirectory;

  private static Path directory;
  private static ReleasedCluster released;
  private static LocalCluster cluster;
  private static long loadedDigest;

  @Parameter String release;

  @BeforeParameterizedClassInvocation
  static void startCluster(String release) throws Exception {
    directory = Files.createDirectory(baseDirectory.resolve(release));
    released = new ReleasedCluster(release, directory);
    loadedDigest = startWithoutStandby();
    cluster = LocalCluster.newBuilder(directory).start();
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    try (ReleasedCluster _ = released;
        LocalCluster started = cluster) {
      cluster = null;
      if (started == null) {
        LocalCluster.runQjfs("cluster", "stop", "--dir=" + directory);
      }
    }
  }

  /** Returns the digest at the promotion. The feature level rises only with the standby. */
  private static long startWithoutStandby() throws IOException {
    for (String id : List.of("jn1", "jn2", "jn3", "ns1")) {
      LocalCluster.runQjfs("cluster", "start-node", "--dir=" + directory, id).getOutputOrThrow();
    }
    // The status would soon show the active's own changes.
    Path log = directory.resolve("ns1/server.log");
    return Polling.waitForValue(
            "an active",
            Duration.ofMinutes(2),
            () -> PROMOTION.matcher(Files.readString(log)).results().findFirst(),
            Optional::isPresent)
        .map(match -> Long.parseLong(match.group(1)))
        .orElseThrow();
  }

  @Test
  @Order(1)
  void loadsCheckpointAndReplaysJournal() throws IOException {
    assertThat(loadedDigest).isEqualTo(released.readFinalDigest());
    released.checkListing(cluster);
  }

  /** Without a nonce, such a disk looks like one of another format. */
  @Test
  @Order(2)
  void journalDiskFromBeforeTheUpgradeRejoins(@TempDir Path original) throws IOException {
    FileUtil.unZip(
        getClass().getResourceAsStream("/releases/" + release + ".zip"), original.toFile());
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
    released.checkListing(cluster);
  }

  @Test
  @Order(3)
  void acceptsChanges() throws IOException {
    released.checkChanges(cluster);
  }
}
