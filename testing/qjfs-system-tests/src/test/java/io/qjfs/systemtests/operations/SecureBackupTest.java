package io.qjfs.systemtests.operations;

import static io.qjfs.systemtests.clients.KerberosRealm.runAs;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.ProgressTimeout;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of a cluster with Kerberos and an Apache DataNode. */
@ProgressTimeout(seconds = 400)
class SecureBackupTest {
  private static final org.apache.hadoop.fs.Path FILE = new org.apache.hadoop.fs.Path("/file");

  @TempDir private Path directory;
  @AutoClose private KerberosRealm realm;
  @AutoClose private LocalCluster cluster;

  @Test
  void containsNoTokenAndRestoresAReadableCluster() throws Exception {
    realm = new KerberosRealm(directory);
    cluster =
        realm
            .configureCluster(TestClusters.newBuilder(directory.resolve("cluster")))
            .addArguments("--data-nodes=1")
            .setConfig("security.kerberos.principal-rules", "['RULE:[1:$1]']")
            .setConfig("storage.heartbeat-interval", "250ms")
            .start();
    String password;
    try (FileSystem fileSystem = openFileSystem()) {
      try (var output = fileSystem.create(FILE, (short) 1)) {
        output.writeBytes("content");
      }
      password = new String(fileSystem.getDelegationToken("admin").getPassword(), ISO_8859_1);
    }

    Path backup = createBackup();

    assertThat(Files.readString(backup, ISO_8859_1).contains(password)).as("backup").isFalse();
    try (Stream<Path> originals =
        Files.find(cluster.getDirectory(), 9, (path, _) -> path.endsWith(backup.getFileName()))) {
      Path original = originals.findAny().orElseThrow();
      assertThat(Files.readString(original, ISO_8859_1).contains(password)).as("source").isTrue();
    }
    assertThat(createBackup()).exists();
    restoreBackup(backup);
    try (FileSystem fileSystem = openFileSystem();
        var input = fileSystem.open(FILE)) {
      assertThat(input).hasContent("content");
    }
  }

  private FileSystem openFileSystem() throws Exception {
    return runAs(
        realm.logIn("admin"), () -> FileSystem.newInstance(cluster.loadClientConfiguration()));
  }

  private Path createBackup() {
    String output =
        LocalCluster.runQjfs(
                "backup",
                "--dir=" + cluster.getDirectory(),
                "--json",
                "--output=" + directory.resolve("backup"))
            .getOutputOrThrow();
    return Path.of(Json.MAPPER.readTree(output).get("file").asString());
  }

  private void restoreBackup(Path backup) {
    cluster.stopAllNodes();
    for (String id : List.of("ns1", "ns2", "jn1", "jn2", "jn3")) {
      cluster.wipeNode(id);
      LocalCluster.runQjfs(
              "restore", "--dir=" + cluster.getDirectory(), "--id=" + id, backup.toString())
          .getOutputOrThrow();
    }
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
  }
}
