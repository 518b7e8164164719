package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.InstalledPrograms.assumeInstalled;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.compatibility.ComparedSystem.TreeEntry;
import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the same random operations to qjfs and to Apache HDFS, and compares results, exception
 * classes and trees. The properties {@code qjfs.firstSeed} and {@code qjfs.seedCount} select seeds.
 */
class DifferentialTest {
  private static final int OPERATIONS_PER_SEED = 500;
  private static final int OPERATIONS_PER_TREE_COMPARISON = 10;
  private static final int MAX_DIRECTORY_ENTRIES = 5;
  private static final Map<String, Map<String, Integer>> OUTCOME_COUNTS = new TreeMap<>();

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster qjfsCluster;
  @AutoClose private static LocalCluster hdfsCluster;

  @BeforeAll
  static void startClusters() {
    assumeInstalled("python3");
    Path java17Home = ExternalPrograms.findJava17Home();
    qjfsCluster =
        TestClusters.newBuilder(directory.resolve("qjfs"))
            .addArguments("--data-nodes", "1")
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig("namespace.min-block-size", 1024)
            .setConfig("namespace.max-directory-entries", MAX_DIRECTORY_ENTRIES)
            .setConfig(
                "security.user-groups",
                "{admin: [supergroup], alice: [staff], bob: [staff, lab], carol: [guests]}")
            .start();
    qjfsCluster.waitUntilHealthy();
    hdfsCluster =
        LocalCluster.newBuilder(directory.resolve("hdfs"))
            .setLauncher(
                List.of(
                    LocalCluster.findQjfsScript()
                        .resolveSibling("../peer/hdfs-cluster")
                        .toString()))
            .setEnvironment("JAVA_HOME", java17Home.toString())
            .addArguments("--storage-nodes", "1", "--heap", "256m")
            .setConfig("dfs.heartbeat.interval", 1)
            .setConfig("dfs.namenode.fs-limits.min-block-size", 1024)
            .setConfig("dfs.namenode.fs-limits.max-directory-items", MAX_DIRECTORY_ENTRIES)
            .setConfig(
                "hadoop.user.group.static.mapping.overrides",
                "admin=supergroup;alice=staff;bob=staff,lab;carol=guests")
            .start();
  }

  @AfterAll
  static void printOutcomeCounts() {
    OUTCOME_COUNTS.forEach(
        (operation, counts) -> System.out.println("outcomes of " + operation + ": " + counts));
  }

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("qjfs.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("qjfs.seedCount", 10));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void resultsEqualThoseOfHdfs(long seed) throws IOException {
    try (var qjfs = new ComparedSystem(qjfsCluster);
        var hdfs = new ComparedSystem(hdfsCluster)) {
      qjfs.resetNamespace();
      hdfs.resetNamespace();
      OperationGenerator generator = new OperationGenerator(seed);
      List<TreeEntry> tree = hdfs.listTree();
      List<String> recentOperations = new ArrayList<>();
      for (int step = 1; step <= OPERATIONS_PER_SEED; step++) {
        Operation operation = generator.generateOperation(tree);
        // A block recovery waits for a heartbeat, so run both sides at once.
        CompletableFuture<Object> qjfsResult =
            CompletableFuture.supplyAsync(() -> operation.runOn(qjfs));
        if (isStickyOverwrite(operation, hdfs)) {
          // A documented difference: HDFS would delete the entry.
          assertThat(qjfsResult.join())
              .as("seed=%d, step=%d, %.900s", seed, step, operation)
              .isInstanceOf(IOException.class);
          if (qjfsResult.join().toString().contains("denied by sticky bit")) {
            continue;
          }
        }
        Object hdfsResult = runOnHdfs(operation, hdfs);
        Object actual = qjfsResult.join();
        String expected = ResultFormatter.formatResult(hdfsResult);
        assertThat(ResultFormatter.formatResult(actual))
            .as(
                "seed=%d, step=%d, %.900s%nqjfs: %.400s%nHDFS: %.400s",
                seed, step, operation, actual, hdfsResult)
            .isEqualTo(expected);
        String outcome =
            actual instanceof Exception ? expected.replaceAll(".*[.$]", "") : "success";
        OUTCOME_COUNTS
            .computeIfAbsent(operation.name(), _ -> new TreeMap<>())
            .merge(outcome, 1, Integer::sum);
        recentOperations.add("%n%.900s -> %s".formatted(operation, outcome));
        if (operation.name().matches("mkdirs|create")
            && outcome.matches("(NSQuota|PathComponent|HadoopIllegal).*")) {
          // A documented difference: HDFS keeps the new parents and loses the overwritten file.
          removeExtraInode(hdfs, qjfs, true);
          removeExtraInode(qjfs, hdfs, false);
        }
        if (step % OPERATIONS_PER_TREE_COMPARISON == 0) {
          tree = hdfs.listTree();
          assertSameTree(
              qjfs.listTree(),
              tree,
              "seed=%d, step=%d, after %s".formatted(seed, step, recentOperations));
          recentOperations.clear();
        }
      }
    }
  }

  /** Returns whether the sticky bit protects an overwritten entry, by the attributes in HDFS. */
  private static boolean isStickyOverwrite(Operation operation, ComparedSystem hdfs)
      throws IOException {
    if (!operation.toString().contains("OVERWRITE")
        || List.of(ComparedSystem.SUPERUSER, "admin").contains(operation.user())) {
      return false;
    }
    String path = operation.getPath(operation.name().equals("create") ? 0 : 1).replaceAll("/$", "");
    if (hdfs.listTree().stream().noneMatch(entry -> entry.path().equals(path))) {
      return false;
    }
    var protocol = hdfs.getProtocol(ComparedSystem.SUPERUSER);
    var parent = protocol.getFileInfo(getParentPath(path));
    return parent.getPermission().getStickyBit()
        && !parent.getOwner().equals(operation.user())
        && !protocol.getFileInfo(path).getOwner().equals(operation.user());
  }

  /**
   * A documented difference: HDFS's {@code getBlockLocations} reports a missing file before a
   * denied traversal. Its {@code getFileInfo} shows whether the traversal is denied.
   */
  private static Object runOnHdfs(Operation operation, ComparedSystem hdfs) {
    Object result = operation.runOn(hdfs);
    if (operation.name().matches("getBlockLocations|read")
        && ResultFormatter.formatResult(result).endsWith("FileNotFoundException")) {
      try {
        hdfs.getProtocol(operation.user()).getFileInfo(operation.getPath(0));
      } catch (IOException e) {
        return e.toString().contains("access=EXECUTE") ? e : result;
      }
    }
    return result;
  }

  private static String getParentPath(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  private static void assertSameTree(
      List<TreeEntry> actual, List<TreeEntry> expected, String description) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      assertThat(actual.get(index)).as("%s", description).isEqualTo(expected.get(index));
    }
    assertThat(actual).as("%s", description).hasSameSizeAs(expected);
  }

  /** Deletes the first file or directory that only {@code system} has. */
  private static void removeExtraInode(
      ComparedSystem system, ComparedSystem other, boolean isDirectory) throws IOException {
    var protocol = system.getProtocol(ComparedSystem.SUPERUSER);
    var otherProtocol = other.getProtocol(ComparedSystem.SUPERUSER);
    for (TreeEntry entry : system.listTree()) {
      String path = entry.path();
      if (entry.isDirectory() == isDirectory && otherProtocol.getFileInfo(path) == null) {
        String parent = getParentPath(path);
        protocol.delete(path, true);
        protocol.setTimes(parent, otherProtocol.getFileInfo(parent).getModificationTime(), -1);
        return;
      }
    }
  }
}
