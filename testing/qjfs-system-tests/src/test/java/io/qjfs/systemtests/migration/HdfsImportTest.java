package io.qjfs.systemtests.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.ProgressTimeout;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicyInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.erasurecode.ECSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Moves a cluster that Apache HDFS has written to qjfs, back, and to qjfs again. */
@ProgressTimeout(seconds = 900)
class HdfsImportTest {
  private static final int NODE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path OPEN_FILE = new Path("/project/open");
  private static final Path DELETED_FILE = new Path("/deleted");
  private static final Path APPENDED_FILE = new Path("/appended");
  private static final Path SHRUNK_FILE = new Path("/shrunk");
  private static final Path NEW_FILE = new Path("/new");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  java.nio.file.Path directory;

  @Test
  void keepsEverythingAndDeletesNoReplicaUntilFinalized() throws Exception {
    Map<String, String> originalTree;
    try (var hdfs = new ApacheHdfs(directory, NODE_COUNT, Map.of())) {
      populateNamespace(hdfs.fileSystem);
      hdfs.saveNamespace();
      originalTree = describeTree(hdfs.fileSystem);
    }
    List<java.nio.file.Path> originalReplicas = listReplicas();
    Map<java.nio.file.Path, Integer> nameFiles = hashFiles(directory.resolve("name"));

    long firstNewBlockId;
    try (LocalCluster cluster = importCluster("first", NODE_COUNT);
        DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      assertThat(describeTree(fileSystem)).isEqualTo(originalTree);
      assertThat(fileSystem.getAllErasureCodingPolicies())
          .filteredOn(ErasureCodingPolicyInfo::isEnabled)
          .extracting(info -> info.getPolicy().getName())
          .containsExactly("RS-2-1-64k", "RS-6-3-1024k", "XOR-2-1-1024k");
      firstNewBlockId = changeNamespace(fileSystem);
      try (var output = fileSystem.append(APPENDED_FILE)) {
        output.write(1);
      }
      cluster.killNode(cluster.waitForActive());
      // The later deletion of a new file shows that the earlier ones would have been executed.
      fileSystem.delete(NEW_FILE, false);
      Polling.waitUntil(
          "the new file's deletion", TIMEOUT, () -> countReplicas(firstNewBlockId) == 0);
    }
    assertThat(listReplicas()).containsAll(originalReplicas);
    assertThat(hashFiles(directory.resolve("name"))).isEqualTo(nameFiles);

    goBackToHdfs(originalTree);

    try (LocalCluster cluster = importCluster("second", NODE_COUNT);
        DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      long deletedBlockId = getFirstBlockId(fileSystem, DELETED_FILE);
      long deletedGroupId = getFirstBlockId(fileSystem, new Path("/cold/large"));
      long shrunkBlockId = getFirstBlockId(fileSystem, SHRUNK_FILE);
      assertThat(changeNamespace(fileSystem)).isNotEqualTo(firstNewBlockId);
      Polling.waitUntil("the recovery", TIMEOUT, () -> fileSystem.recoverLease(OPEN_FILE));
      assertThat(readFile(fileSystem, OPEN_FILE))
          .isEqualTo(generateContent(ApacheHdfs.BLOCK_BYTES + 700));

      assertThat(finalizeImport(cluster)).contains("is finalized");

      Polling.waitUntil(
          "the deletions",
          TIMEOUT,
          () ->
              countReplicas(deletedBlockId) == 0
                  && countReplicas(deletedGroupId) == 0
                  && countReplicas(shrunkBlockId) == 1);
      assertThat(finalizeImport(cluster)).contains("No import is pending");
    }
  }

  @Test
  void openFileWaitsForHoldersThatTheImageDoesNotName() throws Exception {
    try (var hdfs = new ApacheHdfs(directory, 1, Map.of("dfs.replication", "1"))) {
      writeOpenFile(hdfs.fileSystem);
      hdfs.saveNamespace();
    }
    try (LocalCluster cluster = importCluster("qjfs", 0);
        DistributedFileSystem fileSystem = cluster.openFileSystem()) {
      fileSystem.recoverLease(OPEN_FILE);

      Polling.waitUntil(
          "the end of the recovery's timeout",
          TIMEOUT,
          () ->
              fileSystem.isFileClosed(OPEN_FILE)
                  || runAdmin(cluster, "force-recovery", "/").contains(OPEN_FILE + ": blk_"));

      assertThat(fileSystem.isFileClosed(OPEN_FILE)).isFalse();
    }
  }

  private void goBackToHdfs(Map<String, String> originalTree) throws IOException {
    var settings =
        Map.of("dfs.client.retry.window.base", "1", "dfs.namenode.accesstime.precision", "0");
    try (var hdfs = new ApacheHdfs(directory, NODE_COUNT, settings)) {
      Polling.waitUntil(
          "the block reports", TIMEOUT, () -> hdfs.countReportedNodes() == NODE_COUNT);
      hdfs.fileSystem.setSafeMode(SafeModeAction.FORCE_EXIT);
      assertThat(hdfs.fileSystem.listCorruptFileBlocks(new Path("/")).next())
          .isEqualTo(APPENDED_FILE);
      assertThat(readFile(hdfs.fileSystem, APPENDED_FILE))
          .isEqualTo(generateContent(ApacheHdfs.BLOCK_BYTES + APPENDED_FILE.getName().length()));
      hdfs.fileSystem.delete(APPENDED_FILE, false);
      Map<String, String> tree = describeTree(hdfs.fileSystem);
      List.of("/", APPENDED_FILE.toString())
          .forEach(path -> tree.put(path, originalTree.get(path)));
      assertThat(tree).isEqualTo(originalTree);
      hdfs.saveNamespace();
    }
  }

  private LocalCluster importCluster(String name, int importedNodeCount) {
    var builder =
        LocalCluster.newBuilder(directory.resolve(name))
            .addArguments("--journal-servers=1")
            .setConfig("storage.heartbeat-interval", "250ms")
            .addArguments(
                "--data-nodes=" + Math.max(1, importedNodeCount),
                "--import-hdfs=" + directory.resolve("name"));
    for (int index = 0; index < importedNodeCount; index++) {
      builder.addArguments("--import-data-node=" + directory.resolve("data" + index));
    }
    return builder.start();
  }

  private static String finalizeImport(LocalCluster cluster) {
    return runAdmin(cluster, "finalize-import");
  }

  private static String runAdmin(LocalCluster cluster, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("admin");
    command.add("--config=" + cluster.getDirectory().resolve("qjfs.yaml"));
    return LocalCluster.runQjfs(command.toArray(String[]::new)).getOutputOrThrow();
  }

  private static void populateNamespace(DistributedFileSystem fileSystem) throws IOException {
    Path project = new Path("/project");
    fileSystem.mkdirs(project);
    fileSystem.setPermission(project, new FsPermission((short) 01750));
    fileSystem.modifyAclEntries(
        project,
        AclEntry.parseAclSpec(
            "user:bob:r-x,default:user:\u00e9va:rwx,default:group:lab:r-x", true));
    fileSystem.setQuota(project, 1000, 1L << 40);
    fileSystem.setXAttr(project, "trusted.empty", new byte[0]);
    fileSystem.setXAttr(project, "user.origin", new byte[] {1, -2});
    fileSystem.mkdirs(new Path("/project/a/b/empty"));
    for (String name :
        List.of("z", "\u00e9", "A 1", "part-00001", "part-00002", "part-00003", "part-00004")) {
      writeFile(fileSystem, new Path(project, name), name.length() - 1);
    }
    fileSystem.setOwner(new Path(project, "z"), "alice", "lab");
    fileSystem.setTimes(new Path(project, "z"), 1234, 5678);
    Path joined = new Path("/joined");
    for (Path path : List.of(joined, new Path("/tail"), DELETED_FILE, SHRUNK_FILE, APPENDED_FILE)) {
      writeFile(fileSystem, path, ApacheHdfs.BLOCK_BYTES + path.getName().length());
    }
    fileSystem.concat(joined, new Path[] {new Path("/tail")});
    try (var output = fileSystem.append(joined)) {
      output.write(7);
    }
    fileSystem.enableErasureCodingPolicy("XOR-2-1-1024k");
    fileSystem.mkdirs(new Path("/cold/hot"));
    fileSystem.setErasureCodingPolicy(new Path("/cold"), "XOR-2-1-1024k");
    fileSystem.setErasureCodingPolicy(new Path("/cold/hot"), "replication");
    for (String name : List.of("large", "hot/replicated")) {
      writeFile(fileSystem, new Path("/cold", name), 3 * ApacheHdfs.BLOCK_BYTES + 5);
    }
    writeFile(fileSystem, new Path("/cold/small"), 9);
    var policy = new ErasureCodingPolicy(new ECSchema("rs", 2, 1), 65_536);
    fileSystem.addErasureCodingPolicies(new ErasureCodingPolicy[] {policy});
    fileSystem.enableErasureCodingPolicy(policy.getName());
    fileSystem.setErasureCodingPolicy(new Path("/cold"), policy.getName());
    writeFile(fileSystem, new Path("/cold/user-defined"), 200_000);
    writeOpenFile(fileSystem);
  }

  private static void writeOpenFile(DistributedFileSystem fileSystem) throws IOException {
    FSDataOutputStream output = fileSystem.create(OPEN_FILE);
    output.write(generateContent(ApacheHdfs.BLOCK_BYTES + 700));
    output.hsync();
  }

  /** Returns the ID of a new block. */
  private static long changeNamespace(DistributedFileSystem fileSystem) throws IOException {
    fileSystem.delete(DELETED_FILE, false);
    fileSystem.delete(new Path("/cold/large"), false);
    fileSystem.setReplication(SHRUNK_FILE, (short) 1);
    writeFile(fileSystem, NEW_FILE, 100);
    return getFirstBlockId(fileSystem, NEW_FILE);
  }

  private static long getFirstBlockId(DistributedFileSystem fileSystem, Path path)
      throws IOException {
    return fileSystem
        .getClient()
        .getLocatedBlocks(path.toString(), 0)
        .get(0)
        .getBlock()
        .getBlockId();
  }

  private static void writeFile(FileSystem fileSystem, Path path, int length) throws IOException {
    try (var output = fileSystem.create(path)) {
      output.write(generateContent(length));
    }
  }

  private static byte[] readFile(FileSystem fileSystem, Path path) throws IOException {
    try (var input = fileSystem.open(path)) {
      return input.readAllBytes();
    }
  }

  private static byte[] generateContent(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    return content;
  }

  /** Returns the attributes, blocks and content hash of every inode, by path. */
  private static Map<String, String> describeTree(DistributedFileSystem fileSystem)
      throws IOException {
    Map<String, String> tree = new TreeMap<>();
    var pending = new ArrayDeque<>(List.of(fileSystem.getFileStatus(new Path("/"))));
    for (FileStatus status; (status = pending.poll()) != null; ) {
      Path path = Path.getPathWithoutSchemeAndAuthority(status.getPath());
      status.setPath(path);
      List<Object> details =
          new ArrayList<>(List.of(status, ((HdfsFileStatus) status).getFileId()));
      details.add(fileSystem.getAclStatus(path));
      details.add(fileSystem.getErasureCodingPolicy(path));
      details.add(fileSystem.getContentSummary(path).toString(true));
      new TreeMap<>(fileSystem.getXAttrs(path))
          .forEach((name, value) -> details.add(name + Arrays.toString(value)));
      if (status.isDirectory()) {
        List<FileStatus> children = List.of(fileSystem.listStatus(path));
        children.forEach(child -> details.add(child.getPath().getName()));
        pending.addAll(children);
      } else {
        // A restarted DataNode serves an open replica only after its recovery, so a range that
        // includes the open file's second block is refused. Every reply names the last block.
        boolean isClosed = fileSystem.isFileClosed(path);
        long rangeBytes = isClosed ? status.getLen() : ApacheHdfs.BLOCK_BYTES;
        LocatedBlocks blocks =
            fileSystem.getClient().getLocatedBlocks(path.toString(), 0, rangeBytes);
        Stream.concat(
                blocks.getLocatedBlocks().stream(), Stream.ofNullable(blocks.getLastLocatedBlock()))
            .forEach(block -> details.add(block.getBlock()));
        details.add(isClosed ? Arrays.hashCode(readFile(fileSystem, path)) : "open");
      }
      tree.put(path.toString(), details.toString());
    }
    return tree;
  }

  private long countReplicas(long blockId) {
    return listReplicas().stream().filter(file -> file.endsWith("blk_" + blockId)).count();
  }

  private List<java.nio.file.Path> listReplicas() {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(index -> directory.resolve("data" + index).toFile())
        .flatMap(HdfsImportTest::listFiles)
        .filter(file -> file.getFileName().toString().matches("blk_-?\\d+"))
        .sorted()
        .toList();
  }

  /** Tolerates concurrent deletions, unlike {@link Files#walk}. */
  private static Stream<java.nio.file.Path> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? Stream.of(root.toPath())
        : Stream.of(children).flatMap(HdfsImportTest::listFiles);
  }

  private static Map<java.nio.file.Path, Integer> hashFiles(java.nio.file.Path root)
      throws IOException {
    Map<java.nio.file.Path, Integer> hashes = new TreeMap<>();
    for (var file : listFiles(root.toFile()).toList()) {
      hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
    }
    return hashes;
  }
}
