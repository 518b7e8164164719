package io.qjfs.systemtests.datanodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedStripedBlock;
import org.apache.hadoop.hdfs.tools.DFSck;
import org.apache.hadoop.hdfs.tools.ECAdmin;
import org.apache.hadoop.io.erasurecode.ECSchema;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ReflectionUtils;
import org.apache.hadoop.util.Tool;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Erasure-coded files on Apache DataNodes, with Kerberos and block tokens. The policy has two data
 * and two parity blocks, so that five nodes suffice and a read can depend on parity alone.
 */
@Timeout(600)
class ErasureCodingTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int CELL_BYTES = 64 << 10;
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int GROUP_BYTES = 2 * BLOCK_BYTES;
  private static final int THRESHOLD_PERCENT = 5;
  private static final ErasureCodingPolicy POLICY =
      new ErasureCodingPolicy(new ECSchema("rs", 2, 2), CELL_BYTES);
  private static final Path COLD = new Path("/cold");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private KerberosRealm realm;
  @AutoClose private LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;
  private Configuration configuration;
  private UserGroupInformation admin;

  /** Each file has a prefix of the content that its name determines. */
  private final Map<Path, Integer> lengthsByPath = new TreeMap<>();

  @Test
  void keepsContentsThroughFailuresAndMoves() throws Exception {
    startCluster();
    setPolicy();
    writeFiles();
    replaceANode();
    balanceOntoTheNewNode();
    recoverAFileOfADeadWriter();
    writeThroughKills();
    readWithoutTwoNodes();
    deleteFiles();
  }

  private void startCluster() throws Exception {
    realm = new KerberosRealm(directory);
    Files.writeString(directory.resolve("exclude"), "");
    cluster =
        realm
            .configureCluster(TestClusters.newBuilder(directory.resolve("cluster")))
            .addArguments("--journal-servers=1", "--data-nodes=4", "--data-node-mib=180")
            .setConfig("security.kerberos.principal-rules", "['RULE:[1:$1]']")
            .setConfig("storage.heartbeat-interval", "250ms")
            .setConfig("storage.stale-timeout", "3s")
            .setConfig("storage.dead-timeout", "5s")
            .setConfig("storage.transfer-timeout", "10s")
            .setConfig("storage.exclude-file", directory.resolve("exclude"))
            .start();
    configuration = cluster.loadClientConfiguration();
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    configuration.setLong("dfs.blocksize", BLOCK_BYTES);
    configuration.setLong("dfs.balancer.getBlocks.min-block-size", 1);
    configuration.set("dfs.heartbeat.interval", "1s");
    configuration.set("dfs.namenode.redundancy.interval.seconds", "1s");
    admin = realm.logIn("admin");
    fileSystem = openFileSystem();
    waitForLiveNodes(4);
  }

  private DistributedFileSystem openFileSystem() throws Exception {
    return (DistributedFileSystem) KerberosRealm.runAs(admin, () -> FileSystem.get(configuration));
  }

  private void setPolicy() throws Exception {
    fileSystem.mkdirs(COLD);
    assertThat(
            fileSystem.addErasureCodingPolicies(new ErasureCodingPolicy[] {POLICY})[0].isSucceed())
        .isTrue();
    assertThat(runTool(new ECAdmin(configuration), "-enablePolicy", "-policy", POLICY.getName()))
        .isZero();
    assertThat(
            runTool(
                new ECAdmin(configuration),
                "-setPolicy",
                "-path",
                "/cold",
                "-policy",
                POLICY.getName()))
        .isZero();
    assertThat(fileSystem.getECTopologyResultForPolicies(POLICY.getName()).getResultMessage())
        .contains("need 4 DataNodes in 2 racks", "has 4 DataNodes in service in 1 racks");
  }

  private void writeFiles() throws IOException {
    for (int length :
        List.of(0, 1, CELL_BYTES + 1, GROUP_BYTES, 20 * GROUP_BYTES + 3 * CELL_BYTES + 5)) {
      Path path = new Path(COLD, "file-" + length);
      try (var output = fileSystem.create(path)) {
        writeContent(output, path, length);
      }
    }
    Path appended = new Path(COLD, "file-1");
    try (var output =
        fileSystem.append(
            appended, EnumSet.of(CreateFlag.APPEND, CreateFlag.NEW_BLOCK), 4096, null)) {
      writeContent(output, appended, 3 * CELL_BYTES);
    }
    waitForFullRedundancy();
  }

  private void balanceOntoTheNewNode() throws Exception {
    Class<?> toolClass = Class.forName("org.apache.hadoop.hdfs.server.balancer.Balancer$Cli");

    assertThat(
            runTool(
                ReflectionUtils.newInstance(toolClass.asSubclass(Tool.class), configuration),
                "-threshold",
                "" + THRESHOLD_PERCENT))
        .isZero();

    waitForFullRedundancy();
    assertThat(listLiveNodes()).allMatch(node -> node.getNumBlocks() > 0);
  }

  private void recoverAFileOfADeadWriter() throws Exception {
    Path path = new Path(COLD, "abandoned");
    int storedLength = GROUP_BYTES + 4 * CELL_BYTES;
    try (DistributedFileSystem writer = openFileSystem()) {
      // The client sends the last packet of a stripe only with later bytes.
      writeContent(writer.create(path), path, storedLength + 4 * CELL_BYTES + 100);
      Polling.waitUntil(
          "the open internal blocks", TIMEOUT, () -> countOpenBlocks(2 * CELL_BYTES) == 4);
      try (var input = fileSystem.open(path)) {
        assertThat(Arrays.mismatch(input.readAllBytes(), generateContent(path, GROUP_BYTES)))
            .isNegative();
      }
      writer.getClient().closeAllFilesBeingWritten(true);
    }

    Polling.waitUntil("the lease recovery", TIMEOUT, () -> fileSystem.recoverLease(path));

    int length = (int) fileSystem.getFileStatus(path).getLen();
    assertThat(length).isBetween(storedLength, lengthsByPath.put(path, length));
    waitForFullRedundancy();
  }

  /** Kills both holders of the data blocks of an open group, and the active. */
  private void writeThroughKills() throws Exception {
    cluster.waitForStandby();
    Path path = new Path(COLD, "interrupted");
    Path largest =
        Collections.max(lengthsByPath.keySet(), Comparator.comparing(lengthsByPath::get));
    FileChecksum checksum = fileSystem.getFileChecksum(largest);
    List<String> killedIds;
    try (var output = fileSystem.create(path)) {
      writeContent(output, path, 8 * CELL_BYTES);
      Polling.waitUntil(
          "the open internal blocks", TIMEOUT, () -> countOpenBlocks(CELL_BYTES) == 4);
      killedIds =
          LocalCluster.createIds("dn", 5).stream()
              .filter(
                  id ->
                      listOpenBlocks(id)
                          .anyMatch(file -> (Long.parseLong(file.getName().substring(4)) & 15) < 2))
              .toList();
      assertThat(killedIds).hasSize(2);
      cluster.killNodes(
          Stream.concat(killedIds.stream(), Stream.of(cluster.waitForActive())).toList());
      writeContent(output, path, GROUP_BYTES - 8 * CELL_BYTES - 77);
    }
    checkContents();
    waitForLiveNodes(3);
    assertThat(fileSystem.getFileChecksum(largest)).isEqualTo(checksum);
    assertThat(runFsck()).contains("Under replicated", "is HEALTHY");
    Polling.waitUntil(
        "the count of groups",
        TIMEOUT,
        () ->
            fileSystem
                    .getClient()
                    .getNamenode()
                    .getECBlockGroupStats()
                    .getLowRedundancyBlockGroups()
                > 0);

    // One node stays dead, so every group that it had needs a reconstruction.
    cluster.startNode(killedIds.getFirst());
    waitForLiveNodes(4);
    waitForFullRedundancy();
    cluster.startAllNodes();
    waitForLiveNodes(5);
    waitForFullRedundancy();
  }

  /** Precedes any deletion, because a copy on a node with a recent one does not count at once. */
  private void replaceANode() throws Exception {
    cluster.setDataNodeCount(5);
    waitForLiveNodes(5);
    String address = cluster.getStatus().getNode("dn1").address();
    Files.writeString(directory.resolve("exclude"), address);
    fileSystem.refreshNodes();
    Polling.waitUntil(
        "the decommissioning",
        TIMEOUT,
        () -> listLiveNodes().stream().anyMatch(DatanodeInfo::isDecommissioned));
    cluster.killNode("dn1");
    cluster.wipeNode("dn1");
    waitForLiveNodes(4);
    waitForFullRedundancy();
    Files.writeString(directory.resolve("exclude"), "");
    fileSystem.refreshNodes();
    cluster.startNode("dn1");
    waitForLiveNodes(5);
  }

  /** Reads need the parity blocks that were moved or reconstructed. */
  private void readWithoutTwoNodes() throws IOException {
    cluster.killNodes(List.of("dn2", "dn3"));
    checkContents();
  }

  private void deleteFiles() throws IOException {
    waitForLiveNodes(3);
    fileSystem.delete(COLD, true);
    Polling.waitUntil(
        "the deletion of every internal block", TIMEOUT, () -> countStoredBlocks() == 0);
  }

  /** Waits until each internal block is stored exactly once, and checks the contents. */
  private void waitForFullRedundancy() throws IOException {
    Polling.waitUntil(
        "full redundancy",
        TIMEOUT,
        () -> {
          long expectedCount = 0;
          for (Path path : lengthsByPath.keySet()) {
            for (LocatedBlock group :
                fileSystem
                    .getClient()
                    .getLocatedBlocks(path.toString(), 0, Long.MAX_VALUE)
                    .getLocatedBlocks()) {
              byte[] indexes = ((LocatedStripedBlock) group).getBlockIndices().clone();
              Arrays.sort(indexes);
              if (!Arrays.equals(
                  indexes,
                  group.getBlockSize() > CELL_BYTES
                      ? new byte[] {0, 1, 2, 3}
                      : new byte[] {0, 2, 3})) {
                return false;
              }
              expectedCount += indexes.length;
            }
          }
          return countStoredBlocks() == expectedCount;
        });
    checkContents();
  }

  private void checkContents() throws IOException {
    for (var entry : lengthsByPath.entrySet()) {
      try (var input = fileSystem.open(entry.getKey())) {
        assertThat(
                Arrays.mismatch(
                    input.readAllBytes(), generateContent(entry.getKey(), entry.getValue())))
            .as("%s", entry)
            .isNegative();
      }
    }
  }

  private void writeContent(OutputStream output, Path path, int byteCount) throws IOException {
    int length = lengthsByPath.merge(path, byteCount, Integer::sum);
    output.write(generateContent(path, length), length - byteCount, byteCount);
  }

  private static byte[] generateContent(Path path, int length) {
    byte[] content = new byte[length];
    new Random(path.getName().hashCode()).nextBytes(content);
    return content;
  }

  private long countStoredBlocks() throws IOException {
    return listLiveNodes().stream().mapToLong(DatanodeInfo::getNumBlocks).sum();
  }

  private long countOpenBlocks(long minLength) {
    return LocalCluster.createIds("dn", 5).stream()
        .flatMap(this::listOpenBlocks)
        .filter(file -> file.length() >= minLength)
        .count();
  }

  private Stream<File> listOpenBlocks(String nodeId) {
    return listFiles(cluster.getDataDirectory(nodeId).toFile())
        .filter(file -> file.getPath().matches(".*/rbw/blk_-\\d+"));
  }

  /** Tolerates concurrent renames, unlike {@link Files#walk}. */
  private static Stream<File> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? Stream.of(root)
        : Stream.of(children).flatMap(ErasureCodingTest::listFiles);
  }

  private List<DatanodeInfo> listLiveNodes() throws IOException {
    return List.of(fileSystem.getDataNodeStats(DatanodeReportType.LIVE));
  }

  private void waitForLiveNodes(int count) {
    Polling.waitUntil(count + " live nodes", TIMEOUT, () -> listLiveNodes().size() == count);
  }

  private int runTool(Tool tool, String... arguments) throws Exception {
    return KerberosRealm.runAs(admin, () -> tool.run(arguments));
  }

  private String runFsck() throws Exception {
    var output = new ByteArrayOutputStream();
    KerberosRealm.runAs(
        admin,
        () ->
            new DFSck(configuration, new PrintStream(output, true, UTF_8))
                .run(new String[] {"/cold", "-files", "-blocks", "-locations"}));
    return output.toString(UTF_8);
  }
}
