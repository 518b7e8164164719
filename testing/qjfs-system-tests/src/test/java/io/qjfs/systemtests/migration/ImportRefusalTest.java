package io.qjfs.systemtests.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.key.KeyProvider;
import org.apache.hadoop.crypto.key.KeyProviderFactory;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.CachePoolInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.io.erasurecode.ECSchema;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ImportRefusalTest {
  @TempDir java.nio.file.Path directory;

  @BeforeEach
  void writeConfiguration() throws IOException {
    Files.writeString(
        directory.resolve("qjfs.yaml"),
        """
        cluster-id: import-refusal-test
        namespace-servers:
        - {id: ns1, host: 127.0.0.1, admin-port: 1, data-directory: ns1}
        journal-servers:
        - {id: jn1, host: 127.0.0.1, admin-port: 2, data-directory: jn1}
        """);
    LocalCluster.runQjfs("certificates", "generate", "--config=" + directory.resolve("qjfs.yaml"))
        .getOutputOrThrow();
  }

  @Test
  void namesEverythingThatItCannotHoldAndCreatesNothing() throws Exception {
    var settings =
        Map.of(
            "dfs.namenode.fs-limits.max-component-length",
            "0",
            "hadoop.security.key.provider.path",
            createKeyStore());
    try (var hdfs = new ApacheHdfs(directory, 0, settings)) {
      DistributedFileSystem fileSystem = hdfs.fileSystem;
      for (String name :
          List.of("snapshots/gone", "striped", "zone", "cold", "ssd", "n".repeat(256))) {
        fileSystem.mkdirs(new Path("/data/" + name));
      }
      fileSystem.allowSnapshot(new Path("/data/snapshots"));
      fileSystem.createSnapshot(new Path("/data/snapshots"));
      fileSystem.rename(new Path("/data/snapshots/gone"), new Path("/data/moved"));
      var policy = new ErasureCodingPolicy(new ECSchema("rs", 4, 2), 3072);
      fileSystem.addErasureCodingPolicies(new ErasureCodingPolicy[] {policy});
      fileSystem.enableErasureCodingPolicy(policy.getName());
      fileSystem.setErasureCodingPolicy(new Path("/data/striped"), policy.getName());
      fileSystem.create(new Path("/data/striped/file")).close();
      fileSystem.createEncryptionZone(new Path("/data/zone"), "key");
      fileSystem.setStoragePolicy(new Path("/data/cold"), "COLD");
      fileSystem.setQuotaByStorageType(new Path("/data/ssd"), StorageType.SSD, 5);
      fileSystem.addCachePool(new CachePoolInfo("pool1"));
      hdfs.saveNamespace();
      fileSystem.setSafeMode(SafeModeAction.LEAVE);
      fileSystem.mkdirs(new Path("/later"));
      assertThat(runImport("--dry-run").output()).contains("A running NameNode");
    }

    Commands.Result dryRun = runImport("--dry-run");
    Commands.Result realRun = runImport("--id=jn1");

    assertThat(dryRun.exitCode()).isEqualTo(3);
    assertThat(realRun.exitCode()).isEqualTo(1);
    assertThat(List.of(dryRun.output(), realRun.errorOutput()))
        .allSatisfy(
            text ->
                assertThat(text.replaceAll("\\s+", " "))
                    .contains(
                        "allow snapshots: 1 /data/snapshots",
                        "cell size, codec or option: 2 /data/striped",
                        "/data/striped/file",
                        "Encryption zones: 1 /data/zone",
                        "other than HOT: 1 /data/cold",
                        "Quotas by storage type: 1 /data/ssd",
                        "255 bytes: 1 /data/nnn",
                        "Cache pools: 1 pool1",
                        "OP_MKDIR at txid"));
    assertThat(directory.resolve("ns1")).isEmptyDirectory();
    assertThat(directory.resolve("jn1")).doesNotExist();
  }

  @Test
  void readsCompressedImagesAndRefusesDamagedOrPossiblyOutdatedOnes() throws IOException {
    var settings =
        Map.of(
            "dfs.image.compress",
            "true",
            "dfs.image.parallel.load",
            "true",
            "dfs.image.parallel.inode.threshold",
            "1");
    try (var hdfs = new ApacheHdfs(directory, 0, settings)) {
      for (int index = 0; index < 100; index++) {
        hdfs.fileSystem.create(new Path("/d" + index % 7 + "/f" + index)).close();
      }
      hdfs.saveNamespace();
    }
    assertThat(runImport("--dry-run").getOutputOrThrow())
        .contains("100 files (0 open), 8 directories", "Memory needed", "can hold everything");
    assertThat(directory.resolve("ns1")).doesNotExist();

    Files.delete(findLastFile("edits_.*"));
    assertThat(runImport().errorOutput()).contains("edit log that is missing");

    Files.write(findLastFile("fsimage_\\d+"), new byte[1], StandardOpenOption.APPEND);
    assertThat(runImport().errorOutput()).contains("is damaged");
  }

  private java.nio.file.Path findLastFile(String pattern) throws IOException {
    try (var files = Files.list(directory.resolve("name/current"))) {
      return files
          .filter(file -> file.getFileName().toString().matches(pattern))
          .sorted()
          .toList()
          .getLast();
    }
  }

  private String createKeyStore() throws Exception {
    URI location = URI.create("jceks://file" + directory.resolve("keys.jceks"));
    try (KeyProvider provider = KeyProviderFactory.get(location, new Configuration())) {
      provider.createKey("key", KeyProvider.options(new Configuration()));
      provider.flush();
    }
    return location.toString();
  }

  private Commands.Result runImport(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("import-hdfs", "--config=" + directory.resolve("qjfs.yaml")));
    arguments.addAll(List.of(options));
    arguments.addAll(List.of("--id=ns1", directory.resolve("name").toString()));
    return LocalCluster.runQjfs(arguments.toArray(String[]::new));
  }
}
