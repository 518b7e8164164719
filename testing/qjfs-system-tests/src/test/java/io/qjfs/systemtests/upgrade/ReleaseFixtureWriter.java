package io.qjfs.systemtests.upgrade;

import static io.qjfs.systemtests.upgrade.ReleaseFixture.BLOCK_SIZE;
import static io.qjfs.systemtests.upgrade.ReleaseFixture.LEASE_HOLDER;

import io.qjfs.common.admin.Json;
import io.qjfs.faulttests.faults.DiskDamage;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.ReplicaState;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.site.NodeTopology;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.spi.ToolProvider;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.io.erasurecode.ECSchema;
import org.apache.hadoop.security.token.Token;

/**
 * Writes the fixture of {@link ReleasedDataTest} to the ZIP file that its argument names. Run it
 * once per release, with that release's build; docs/internals/storage-format.md has the command.
 */
final class ReleaseFixtureWriter {
  private static final int SIMULATED_NODES = 8;
  private static final String EXCLUDE_FILE = "exclude";
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  private final ReleaseFixture fixture;
  private final SimulatorControl simulator;

  private ReleaseFixtureWriter(ReleaseFixture fixture, SimulatorControl simulator) {
    this.fixture = fixture;
    this.simulator = simulator;
  }

  static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("qjfs-release-fixture");
    Path output = Files.createDirectory(directory.resolve("output"));
    try (var realm = new KerberosRealm(directory);
        LocalCluster cluster = startCluster(directory);
        var fixture = new ReleaseFixture(cluster);
        var simulator =
            new SimulatorControl(
                List.of(cluster.getStatus().getNode("storage").getSocketAddress()))) {
      var writer = new ReleaseFixtureWriter(fixture, simulator);
      addAndRemoveJournalServer(cluster);
      // The retry table evicts outcomes, and the journal purges a segment.
      for (int index = 0; index < 700; index++) {
        fixture.newCall().setTimes("/", index, index);
      }
      List<String> tokens = new ArrayList<>();
      for (String root : ReleaseFixture.ROOTS) {
        writer.writeClosedFiles(root);
        writer.writeAttributes(root);
        writer.writeSnapshots(root + "/snapshots");
        writer.writeErasureCodedFiles(root + "/striped");
        writer.writeOpenFiles(root);
        writer.excludeNodes(directory, root);
        tokens.addAll(
            KerberosRealm.runAs(realm.logIn(ReleaseFixture.SUPERUSER), () -> issueTokens(cluster)));
        fixture.sendRetriedCalls(root);
        if (root.equals(ReleaseFixture.ROOTS.getFirst())) {
          writer.writeCheckpointWithDetachedDirectory();
        }
      }
      writer.deleteLargeDirectory();
      Thread.sleep(IDLE_INTERVAL);
      Files.write(output.resolve(ReleaseFixture.TOKEN_FILE), tokens);
      Files.write(output.resolve(ReleaseFixture.LISTING_FILE), fixture.listState());
      Files.writeString(
          output.resolve(ReleaseFixture.DIGEST_FILE),
          fixture.probe.getStatus(fixture.activeId).requiredAt("/namespace/digest").asString());
      copyClusterFiles(directory, output);
    }
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "-cMf", arguments[0], "-C", output.toString(), ".");
  }

  /** No lease or token expires, and no block recovery is repeated. */
  private static LocalCluster startCluster(Path directory) throws IOException {
    Files.createFile(directory.resolve(EXCLUDE_FILE));
    return LocalCluster.newBuilder(directory)
        .addArguments("--storage-nodes=" + SIMULATED_NODES)
        .setConfig("journal.segment-bytes", 65536)
        .setConfig("checkpoint.retained-edits", 0)
        .setConfig("resources.retry-table-outcomes", 500)
        .setConfig("storage.heartbeat-interval", "200ms")
        .setConfig("storage.exclude-file", EXCLUDE_FILE)
        .setConfig("namespace.access-time-precision", "0s")
        .setConfig("namespace.superuser", ReleaseFixture.SUPERUSER)
        .setConfig("namespace.lease-soft-limit", "10h")
        .setConfig("namespace.lease-hard-limit", "20h")
        .setConfig("security.authentication", "kerberos")
        .setConfig("security.kerberos.secure-storage", false)
        .setConfig("security.trusted-networks", "[127.0.0.0/8]")
        .setConfig("security.kerberos.principal", "qjfs/_HOST@EXAMPLE.COM")
        .setConfig("security.kerberos.keytab", "test.keytab")
        .setConfig("security.kerberos.token-renew-interval", "36500d")
        .setConfig("security.kerberos.token-max-lifetime", "36500d")
        .start();
  }

  /** Leaves the original members, whose state files then have a member list. */
  private static void addAndRemoveJournalServer(LocalCluster cluster) throws IOException {
    Path configFile = cluster.getDirectory().resolve("qjfs.yaml");
    String option = "--dir=" + cluster.getDirectory();
    TestClusters.listJournalServers(configFile, 1, 4);
    LocalCluster.runQjfs("certificates", "generate", option).getOutputOrThrow();
    cluster.startNode("jn4");
    Polling.waitUntil(
        "a reload",
        Duration.ofMinutes(2),
        () -> LocalCluster.runQjfs("admin", "reload", option).exitCode() == 0);
    cluster.waitForState("jn4", "no-member");
    LocalCluster.runQjfs("admin", "journal", "add", "jn4", option).getOutputOrThrow();
    LocalCluster.runQjfs("admin", "journal", "remove", "jn4", option).getOutputOrThrow();
    cluster.killNode("jn4");
    TestClusters.listJournalServers(configFile, 1, 3);
    LocalCluster.runQjfs("admin", "reload", option).getOutputOrThrow();
  }

  /** Returns a valid token and a canceled one. */
  private static List<String> issueTokens(LocalCluster cluster) throws Exception {
    try (FileSystem fileSystem = FileSystem.newInstance(cluster.loadClientConfiguration())) {
      Token<?> canceled = fileSystem.getDelegationToken("yarn");
      canceled.cancel(fileSystem.getConf());
      return List.of(
          fileSystem.getDelegationToken("yarn").encodeToUrlString(), canceled.encodeToUrlString());
    }
  }

  /** The backup comes last, because its checkpoint replaces the earlier one. */
  private static void copyClusterFiles(Path directory, Path output) throws IOException {
    Files.copy(directory.resolve("qjfs.yaml"), output.resolve("qjfs.yaml"));
    Files.copy(directory.resolve("launcher.properties"), output.resolve("launcher.properties"));
    Files.copy(directory.resolve(EXCLUDE_FILE), output.resolve(EXCLUDE_FILE));
    for (String id : List.of("ns1", "ns2", "jn1", "jn2", "jn3")) {
      DiskDamage.copyDirectory(
          directory.resolve(id, "data"), Files.createDirectory(output.resolve(id)).resolve("data"));
    }
    String result =
        LocalCluster.runQjfs("backup", "--json", "--dir=" + directory, "--output=" + directory)
            .getOutputOrThrow();
    Files.copy(
        Path.of(Json.MAPPER.readTree(result).get("file").asString()),
        output.resolve(ReleaseFixture.BACKUP_FILE));
  }

  private void writeClosedFiles(String root) throws IOException {
    for (int index = 0; index < 70; index++) {
      writeFile("%s/parts/part-%05d-%08x.bam".formatted(root, index, index * 0x9e3779b1));
    }
    writeFile(root + "/r\u00e9sum\u00e9 \u65e5\u672c", 1);
    writeFile(root + "/" + "n".repeat(255), BLOCK_SIZE, BLOCK_SIZE, 7);
    writeFile(root + "/concatenated", BLOCK_SIZE, 100);
    writeFile(root + "/source", 200);
    fixture.newCall().concat(root + "/concatenated", new String[] {root + "/source"});
    writeFile(root + "/truncated", BLOCK_SIZE, 100);
    fixture.newCall().truncate(root + "/truncated", BLOCK_SIZE, LEASE_HOLDER);
    writeFile(root + "/a/b/c/moved", 5);
    writeFile(root + "/overwritten", 6);
    fixture
        .newCall()
        .rename2(root + "/a/b/c/moved", root + "/overwritten", Options.Rename.OVERWRITE);
    fixture.newCall().rename(root + "/a/b", root + "/b");
  }

  private void writeAttributes(String root) throws IOException {
    for (String path : List.of(root + "/b", root + "/truncated")) {
      fixture.newCall().setOwner(path, "alice", "analysts");
      fixture.newCall().setPermission(path, new FsPermission("1750"));
      fixture.newCall().setTimes(path, 1_000_000, 2_000_000);
      fixture.newCall().modifyAclEntries(path, AclEntry.parseAclSpec("user:bob:rw-", true));
      fixture
          .newCall()
          .setXAttr(
              path,
              XAttrHelper.buildXAttr("user.sample", Arrays.copyOf(new byte[] {1, -1}, 300)),
              EnumSet.of(XAttrSetFlag.CREATE));
    }
    fixture.newCall().setReplication(root + "/truncated", (short) 2);
    fixture.newCall().setQuota(root + "/b", 100, 1L << 40, null);
    fixture
        .newCall()
        .modifyAclEntries(root + "/b", AclEntry.parseAclSpec("default:group:staff:r-x", true));
    ReleaseFixture.createFile(fixture.newCall(), root + "/b/inherits-acl");
  }

  /** Makes each kind of change after a snapshot, and deletes one snapshot between two others. */
  private void writeSnapshots(String root) throws IOException {
    for (String name : List.of("deleted", "truncated", "changed", "a/moved", "b/deleted")) {
      writeFile(root + "/" + name, BLOCK_SIZE, 10);
    }
    ReleaseFixture.createFile(fixture.newCall(), root + "/open");
    addBlock(root + "/open", null);
    fixture.newCall().fsync(root + "/open", 0, LEASE_HOLDER, 30);
    fixture.newCall().allowSnapshot(root);
    fixture.newCall().createSnapshot(root, "initial");
    fixture.newCall().delete(root + "/deleted", false);
    fixture.newCall().delete(root + "/open", false);
    fixture.newCall().truncate(root + "/truncated", BLOCK_SIZE, LEASE_HOLDER);
    fixture.newCall().createSnapshot(root, "middle");
    fixture.newCall().setOwner(root + "/changed", "alice", "analysts");
    fixture.newCall().rename(root + "/a", root + "-moved");
    writeFile(root + "/created", 1);
    fixture.newCall().createSnapshot(root, "last");
    fixture.newCall().delete(root + "/b", true);
    fixture.newCall().deleteSnapshot(root, "middle");
    fixture.newCall().renameSnapshot(root, "initial", "first");
  }

  /** Adds a policy, and writes a closed and an open file with it. */
  private void writeErasureCodedFiles(String root) throws IOException {
    int cellSize =
        1024 * (1 + ReleaseFixture.ROOTS.indexOf(root.substring(0, root.lastIndexOf('/'))));
    var policy = new ErasureCodingPolicy(new ECSchema("xor", 2, 1), cellSize);
    fixture.newCall().addErasureCodingPolicies(new ErasureCodingPolicy[] {policy});
    fixture.newCall().enableErasureCodingPolicy(policy.getName());
    fixture.newCall().mkdirs(root, new FsPermission("755"), true);
    fixture.newCall().setErasureCodingPolicy(root, policy.getName());
    ReleaseFixture.createFile(fixture.newCall(), root + "/closed");
    LocatedBlock targets = addBlock(root + "/closed", null);
    ExtendedBlock group = targets.getBlock();
    for (int index = 0; index < policy.getNumDataUnits() + policy.getNumParityUnits(); index++) {
      simulator.storeReplicas(
          group.getBlockId() + index,
          group.getGenerationStamp(),
          cellSize,
          ReplicaState.FINALIZED,
          NodeTopology.parseNodeIndex(targets.getLocations()[index].getDatanodeUuid()));
    }
    group.setNumBytes(2L * cellSize);
    completeFile(root + "/closed", group);
    ReleaseFixture.createFile(fixture.newCall(), root + "/open");
    addBlock(root + "/open", null);
  }

  /** Journals one more exclude rule, for an address that no storage node has. */
  private void excludeNodes(Path directory, String root) throws IOException {
    String line = "127.0.0.1:%d\n".formatted(1 + ReleaseFixture.ROOTS.indexOf(root));
    Files.writeString(directory.resolve(EXCLUDE_FILE), line, StandardOpenOption.APPEND);
    fixture.newCall().refreshNodes();
  }

  /** Leaves one file in each state of the last block. */
  private void writeOpenFiles(String root) throws IOException {
    var appendFlags = new EnumSetWritable<>(EnumSet.of(CreateFlag.APPEND));
    for (String path : List.of(root + "/appended", root + "/appending")) {
      writeFile(path, 10);
      LocatedBlock block = fixture.newCall().append(path, LEASE_HOLDER, appendFlags).getLastBlock();
      ExtendedBlock updated =
          fixture.newCall().updateBlockForPipeline(block.getBlock(), LEASE_HOLDER).getBlock();
      updated.setNumBytes(20);
      fixture
          .newCall()
          .updatePipeline(
              LEASE_HOLDER, block.getBlock(), updated, block.getLocations(), block.getStorageIDs());
      if (path.endsWith("appended")) {
        storeReplicas(block, updated);
        completeFile(path, updated);
      }
    }
    String abandoned = root + "/abandoned";
    ReleaseFixture.createFile(fixture.newCall(), abandoned);
    ExtendedBlock block = addBlock(abandoned, null).getBlock();
    fixture.newCall().abandonBlock(block, 0, abandoned, LEASE_HOLDER);

    // A recovery stays unfinished because its only holder is stopped.
    String truncating = root + "/truncating";
    String recovering = root + "/recovering";
    int nodeIndex = SIMULATED_NODES - 1 - ReleaseFixture.ROOTS.indexOf(root);
    LocatedBlock truncated = createBlockOnNode(truncating, nodeIndex);
    truncated.getBlock().setNumBytes(100);
    storeReplicas(truncated, truncated.getBlock());
    completeFile(truncating, truncated.getBlock());
    createBlockOnNode(recovering, nodeIndex);
    fixture.newCall().fsync(recovering, 0, LEASE_HOLDER, 30);
    simulator.stopNodes(nodeIndex, 1);
    fixture.newCall().truncate(truncating, 40, LEASE_HOLDER);
    fixture.newCall().recoverLease(recovering, "second-writer");
  }

  private LocatedBlock createBlockOnNode(String path, int nodeIndex) throws IOException {
    ReleaseFixture.createFile(fixture.newCall(), path);
    return addBlock(path, null, index -> index != nodeIndex);
  }

  private void writeFile(String path, long... blockLengths) throws IOException {
    ReleaseFixture.createFile(fixture.newCall(), path);
    ExtendedBlock last = null;
    for (long length : blockLengths) {
      LocatedBlock block = addBlock(path, last);
      last = block.getBlock();
      last.setNumBytes(length);
      storeReplicas(block, last);
    }
    completeFile(path, last);
  }

  private void completeFile(String path, ExtendedBlock last) throws IOException {
    if (!fixture.newCall().complete(path, LEASE_HOLDER, last, 0)) {
      throw new IOException("complete returned false: path=" + path);
    }
  }

  private LocatedBlock addBlock(String path, ExtendedBlock previous) throws IOException {
    return addBlock(
        path, previous, index -> index >= SIMULATED_NODES - ReleaseFixture.ROOTS.size());
  }

  private LocatedBlock addBlock(String path, ExtendedBlock previous, IntPredicate isExcluded)
      throws IOException {
    DatanodeInfo[] excluded =
        Arrays.stream(fixture.newCall().getDatanodeReport(DatanodeReportType.LIVE))
            .filter(node -> isExcluded.test(NodeTopology.parseNodeIndex(node.getDatanodeUuid())))
            .toArray(DatanodeInfo[]::new);
    return fixture.newCall().addBlock(path, LEASE_HOLDER, previous, excluded, 0, null, null);
  }

  private void storeReplicas(LocatedBlock targets, ExtendedBlock block) throws IOException {
    simulator.storeReplicas(
        block.getBlockId(),
        block.getGenerationStamp(),
        block.getNumBytes(),
        ReplicaState.FINALIZED,
        Arrays.stream(targets.getLocations())
            .mapToInt(node -> NodeTopology.parseNodeIndex(node.getDatanodeUuid()))
            .toArray());
  }

  /** Repeats until the edit that frees the directory follows the checkpoint. */
  private void writeCheckpointWithDetachedDirectory() throws IOException, InterruptedException {
    long checkpointTxid;
    do {
      deleteLargeDirectory();
      checkpointTxid =
          fixture
              .probe
              .callServer(fixture.activeId, "/checkpoint", Duration.ofMinutes(1))
              .required("txid")
              .asLong();
      Thread.sleep(IDLE_INTERVAL);
    } while (checkpointTxid
        == fixture.probe.getStatus(fixture.activeId).requiredAt("/namespace/appliedTxid").asLong());
  }

  private void deleteLargeDirectory() throws IOException {
    for (int index = 0; index < 10; index++) {
      fixture
          .newCall()
          .mkdirs("/deleted/" + index + "/d".repeat(20), new FsPermission("755"), true);
    }
    writeFile("/deleted/0/file", BLOCK_SIZE, 1);
    fixture.newCall().delete("/deleted", true);
  }
}
