package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two nameservices keep their blocks on the same Apache DataNodes. */
@Timeout(900)
class FederationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private final PortRange ports = PortRange.reserveFreeRanges(2);
  @AutoClose private LocalCluster cluster;
  @AutoClose private FileSystem fileSystem;

  @Test
  void nameservicesAreIndependentAlthoughTheirBlockIdsAreEqual() throws IOException {
    cluster =
        TestClusters.newBuilder(directory)
            .addArguments(
                "--journal-servers=1",
                "--data-nodes=1",
                "--nameservices=2",
                "--base-port=" + ports.getBasePort())
            .setConfig("storage.heartbeat-interval", "1s")
            .start();
    cluster.waitUntilHealthy();
    Configuration configuration = cluster.loadClientConfiguration();
    List<Path> paths =
        configuration.getTrimmedStringCollection("dfs.nameservices").stream()
            .map(name -> new Path("/" + name + "/file"))
            .toList();
    fileSystem = FileSystem.newInstance(URI.create("viewfs://federation/"), configuration);
    for (Path path : paths) {
      writeFile(path);
    }
    assertThat(listBlockFiles()).hasSize(2).containsOnly(listBlockFiles().getFirst());

    cluster.killNodes(List.of("ns1", "ns2"));
    assertFileIntact(paths.getLast());
    fileSystem.delete(paths.getLast(), false);
    Polling.waitUntil("the deletion of one replica", TIMEOUT, () -> listBlockFiles().size() == 1);

    cluster.startAllNodes();
    assertFileIntact(paths.getFirst());
  }

  private void writeFile(Path path) throws IOException {
    try (FSDataOutputStream output = fileSystem.create(path, (short) 1)) {
      output.writeUTF(path.toString());
    }
  }

  private void assertFileIntact(Path path) throws IOException {
    try (var input = fileSystem.open(path)) {
      assertThat(input.readUTF()).isEqualTo(path.toString());
    }
  }

  private List<String> listBlockFiles() throws IOException {
    try (Stream<java.nio.file.Path> files = Files.walk(cluster.getDataDirectory("dn1"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("blk_\\d+"))
          .toList();
    }
  }
}
