package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.InstalledPrograms.assumeInstalled;
import static io.qjfs.systemtests.compatibility.OperationGenerator.createUserCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.TestClusters;
import io.qjfs.systemtests.compatibility.ComparedSystem.TreeEntry;
import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.permission.FsPermission;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            .addArguments("--journal-servers=1", "--data-nodes", "1")
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig("namespace.min-block-size", 1024)
            // As in the tuned HDFS. An update would become visible between two comparisons.
            .setConfig("namespace.access-time-precision", "0s")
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
                        .resolveSibling("../testing/peer/hdfs-cluster")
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
        String outcome =
            compareResults(operation, qjfs, hdfs, "seed=%d, step=%d".formatted(seed, step));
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

  /** Random operations rarely meet the conditions of {@link DocumentedDifferences}. */
  @ParameterizedTest
  @CsvSource({
    "admin, success, FileNotFoundException",
    "alice, success, FileNotFoundException",
    "bob, success, AccessControlException",
    "carol, AccessControlException, AccessControlException"
  })
  void deniesOverwritesAndTraversalsOnlyAsDocumented(
      String user, String overwriteOutcome, String readOutcome) throws IOException {
    try (var qjfs = new ComparedSystem(qjfsCluster);
        var hdfs = new ComparedSystem(hdfsCluster)) {
      for (ComparedSystem system : List.of(qjfs, hdfs)) {
        system.resetNamespace();
        system.getProtocol("alice").mkdirs("/private", new FsPermission("700"), false);
        system.getProtocol("alice").mkdirs("/sticky", new FsPermission("1777"), false);
        for (String path : List.of("/source", "/sticky/a", "/sticky/b")) {
          system.getFileSystem("bob").getClient().create(path, false, (short) 1, 1024).close();
          system.getProtocol("bob").setPermission(path, new FsPermission("666"));
        }
      }
      var create =
          new Operation(
              user,
              "create",
              List.of("/sticky/a", "default", EnumSet.of(CreateFlag.OVERWRITE)),
              (_, client) -> {
                client.create("/sticky/a", true, (short) 1, 1024).close();
                return null;
              });
      Operation rename =
          createUserCall(user, "rename2", "/source", "/sticky/b", new Rename[] {Rename.OVERWRITE});
      Operation read = createUserCall(user, "getBlockLocations", "/private/missing", 0L, 1L);
      assertThat(compareResults(create, qjfs, hdfs, user)).isEqualTo(overwriteOutcome);
      assertThat(compareResults(rename, qjfs, hdfs, user)).isEqualTo(overwriteOutcome);
      assertThat(compareResults(read, qjfs, hdfs, user)).isEqualTo(readOutcome);
      assertSameTree(qjfs.listTree(), hdfs.listTree(), user);
    }
  }

  /** Returns "success" or the simple name of the exception. */
  private static String compareResults(
      Operation operation, ComparedSystem qjfs, ComparedSystem hdfs, String description)
      throws IOException {
    // A block recovery waits for a heartbeat, so run both sides at once.
    CompletableFuture<Object> qjfsResult =
        CompletableFuture.supplyAsync(() -> operation.runOn(qjfs));
    Object expected = DocumentedDifferences.getExpectedResult(operation, hdfs);
    Object actual = qjfsResult.join();
    String formatted = ResultFormatter.formatResult(actual);
    assertThat(formatted)
        .as("%s, %.900s%nqjfs: %.400s%nexpected: %.400s", description, operation, actual, expected)
        .isEqualTo(ResultFormatter.formatResult(expected));
    return actual instanceof Exception ? formatted.replaceAll(".*[.$]", "") : "success";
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
        String parent = path.substring(0, path.lastIndexOf('/') + 1);
        protocol.delete(path, true);
        protocol.setTimes(parent, otherProtocol.getFileInfo(parent).getModificationTime(), -1);
        return;
      }
    }
  }
}
