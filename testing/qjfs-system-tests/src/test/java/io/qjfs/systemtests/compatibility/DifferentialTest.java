package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.compatibility.OperationGenerator.createUserCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.permission.FsPermission;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the same random operations to qjfs and to Apache HDFS, and compares results, exception
 * classes and trees. The properties {@code qjfs.firstSeed} and {@code qjfs.seedCount} select seeds.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DifferentialTest {
  private static final int OPERATIONS_PER_SEED = 500;

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster qjfsCluster;
  @AutoClose private static LocalCluster hdfsCluster;

  @BeforeAll
  static void startClusters() {
    qjfsCluster = ComparedClusters.startQjfs(directory, 1);
    hdfsCluster = ComparedClusters.startHdfs(directory, 1);
  }

  @AfterAll
  static void printOutcomeCounts() {
    Comparison.printOutcomeCounts();
  }

  static LongStream getSeeds() {
    return Comparison.getSeeds(10);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void resultsEqualThoseOfHdfs(long seed) throws IOException {
    try (var comparison = new Comparison(qjfsCluster, hdfsCluster)) {
      comparison.ignoreMethods(Set.of("getQuotaUsage"));
      comparison.runOperations(
          seed, OPERATIONS_PER_SEED, new OperationGenerator(seed)::generateOperation);
    }
  }

  static LongStream getSnapshotSeeds() {
    return Comparison.getSeeds(2);
  }

  /** Runs last, because snapshots can leave HDFS with a wrong usage of the root. */
  @Order(Integer.MAX_VALUE)
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSnapshotSeeds")
  void snapshotsEqualThoseOfHdfs(long seed) throws IOException {
    try (var comparison = new Comparison(qjfsCluster, hdfsCluster)) {
      var generator = new SnapshotOperationGenerator(seed);
      comparison.ignoreMethods(generator.getExcludedMethods());
      comparison.runOperations(seed, OPERATIONS_PER_SEED, generator::generateOperation);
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
    try (var comparison = new Comparison(qjfsCluster, hdfsCluster)) {
      for (ComparedSystem system : List.of(comparison.qjfs, comparison.hdfs)) {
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
      assertThat(comparison.compareResults(create, user)).isEqualTo(overwriteOutcome);
      assertThat(comparison.compareResults(rename, user)).isEqualTo(overwriteOutcome);
      assertThat(comparison.compareResults(read, user)).isEqualTo(readOutcome);
      comparison.compareTrees(user);
    }
  }
}
