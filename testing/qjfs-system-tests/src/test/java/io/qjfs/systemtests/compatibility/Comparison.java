package io.qjfs.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.compatibility.ComparedSystem.TreeEntry;
import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Sends the same operations to qjfs and to Apache HDFS. A change with different effects, or a
 * different set of paths, fails at once. Of other differences, {@link #close} reports the first of
 * each method, so that one run shows all kinds.
 */
final class Comparison implements AutoCloseable {
  private static final int OPERATIONS_PER_TREE_COMPARISON = 10;
  private static final Map<String, Map<String, Integer>> OUTCOME_COUNTS = new TreeMap<>();

  final ComparedSystem qjfs;
  final ComparedSystem hdfs;
  private Set<String> ignoredMethods = Set.of();
  private final Map<String, String> differences = new LinkedHashMap<>();

  Comparison(LocalCluster qjfsCluster, LocalCluster hdfsCluster) throws IOException {
    qjfs = new ComparedSystem(qjfsCluster);
    hdfs = new ComparedSystem(hdfsCluster);
    qjfs.resetNamespace();
    hdfs.resetNamespace();
  }

  /** The properties {@code qjfs.firstSeed} and {@code qjfs.seedCount} select the seeds. */
  static LongStream getSeeds(long defaultCount) {
    long firstSeed = Long.getLong("qjfs.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("qjfs.seedCount", defaultCount));
  }

  static void printOutcomeCounts() {
    OUTCOME_COUNTS.forEach(
        (operation, counts) -> System.out.println("outcomes of " + operation + ": " + counts));
  }

  /** Excludes the results of {@code methods} from the comparison of trees. */
  void ignoreMethods(Set<String> methods) {
    ignoredMethods = methods;
  }

  /** The property {@code qjfs.printOperations} prints the whole history. */
  void runOperations(long seed, int operationCount, Function<List<TreeEntry>, Operation> generator)
      throws IOException {
    List<TreeEntry> tree = hdfs.listTree();
    List<String> recentOperations = new ArrayList<>();
    for (int step = 1; step <= operationCount; step++) {
      Operation operation = generator.apply(tree);
      String description = "seed=%d, step=%d".formatted(seed, step);
      String outcome = compareResults(operation, description);
      OUTCOME_COUNTS
          .computeIfAbsent(operation.name(), _ -> new TreeMap<>())
          .merge(outcome, 1, Integer::sum);
      recentOperations.add("%n%.900s -> %s".formatted(operation, outcome));
      if (Boolean.getBoolean("qjfs.printOperations")) {
        System.out.printf("%s, %.400s -> %s%n", description, operation, outcome);
      }
      if (operation.name().matches("mkdirs|create")
          && outcome.matches("(NSQuota|PathComponent|HadoopIllegal).*")) {
        // A documented difference: HDFS keeps the new parents and loses the overwritten file.
        removeExtraInode(hdfs, qjfs, true);
        removeExtraInode(qjfs, hdfs, false);
      }
      if (step % OPERATIONS_PER_TREE_COMPARISON == 0) {
        tree = compareTrees(description + ", after " + recentOperations);
        recentOperations.clear();
      }
    }
  }

  /** Returns "success" or the simple name of the exception. */
  String compareResults(Operation operation, String description) throws IOException {
    // A block recovery waits for a heartbeat, so run both sides at once.
    CompletableFuture<Object> qjfsResult =
        CompletableFuture.supplyAsync(() -> operation.runOn(qjfs));
    Object expected = DocumentedDifferences.getExpectedResult(operation, hdfs);
    Object actual = qjfsResult.join();
    String formatted = ResultFormatter.formatResult(actual);
    if (!formatted.equals(ResultFormatter.formatResult(expected))) {
      String message =
          "%s, %.900s%nqjfs:     %s%nexpected: %s"
              .formatted(description, operation, describeResult(actual), describeResult(expected));
      boolean haveBothFailed = actual instanceof Exception && expected instanceof Exception;
      if (!haveBothFailed && !operation.isRead()) {
        throw new AssertionError(message);
      }
      differences.putIfAbsent(operation.name(), message);
    }
    return actual instanceof Exception ? formatted.replaceAll(".*[.$]", "") : "success";
  }

  private static String describeResult(Object result) {
    return result instanceof Exception
        ? "%.400s".formatted(result)
        : ResultFormatter.formatResult(result);
  }

  /** Returns the tree of HDFS. */
  List<TreeEntry> compareTrees(String description) throws IOException {
    qjfs.renewLeases();
    hdfs.renewLeases();
    List<TreeEntry> actual = qjfs.listTree();
    List<TreeEntry> expected = hdfs.listTree();
    assertThat(actual.stream().map(TreeEntry::path))
        .as("%s", description)
        .containsExactlyElementsOf(expected.stream().map(TreeEntry::path).toList());
    for (int index = 0; index < actual.size(); index++) {
      TreeEntry entry = actual.get(index);
      expected
          .get(index)
          .details()
          .forEach(
              (method, expectedResult) -> {
                String result = entry.details().get(method);
                if (!expectedResult.equals(result) && !ignoredMethods.contains(method)) {
                  differences.putIfAbsent(
                      "tree: " + method,
                      "%s of %s%nqjfs:     %s%nexpected: %s%n%s"
                          .formatted(method, entry.path(), result, expectedResult, description));
                }
              });
    }
    return expected;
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

  @Override
  public void close() throws IOException {
    try (qjfs;
        hdfs) {
      if (!differences.isEmpty()) {
        throw new AssertionError(String.join("\n\n", differences.values()));
      }
    }
  }
}
