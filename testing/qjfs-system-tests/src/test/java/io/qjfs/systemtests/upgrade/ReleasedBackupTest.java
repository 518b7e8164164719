package io.qjfs.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Restores the backup that each release has written. */
@Timeout(300)
class ReleasedBackupTest {
  @ParameterizedTest
  @FieldSource("io.qjfs.systemtests.upgrade.ReleasedDataTest#RELEASES")
  void restoresBackup(String release, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (var released = new ReleasedCluster(release, directory)) {
      released.restoreBackup();
      // A server loads a checkpoint only if the loaded state has the digest in its header.
      try (var files = Files.walk(directory.resolve("ns1"))) {
        Path restored =
            files
                .filter(file -> file.getFileName().toString().startsWith("checkpoint-"))
                .findAny()
                .orElseThrow();
        assertThat(ReleasedCluster.readDigest(restored)).isEqualTo(released.readBackupDigest());
      }
      try (LocalCluster cluster = LocalCluster.newBuilder(directory).start()) {
        released.checkListing(cluster);
        released.checkChanges(cluster);
      }
    }
  }
}
