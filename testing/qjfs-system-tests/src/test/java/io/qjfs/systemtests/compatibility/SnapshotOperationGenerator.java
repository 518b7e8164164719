package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.compatibility.ComparedSystem.SNAPSHOT_INFIX;
import static io.qjfs.systemtests.compatibility.ComparedSystem.SUPERUSER;
import static io.qjfs.systemtests.compatibility.ComparedSystem.getSnapshotDirectory;

import io.qjfs.systemtests.compatibility.ComparedSystem.TreeEntry;
import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/** Mixes snapshot calls and calls on snapshot paths into the ordinary operations. */
final class SnapshotOperationGenerator {
  private static final int TARGET_SNAPSHOT_COUNT = 5;
  private static final List<String> NAMES = List.of("s1", "s2", "s3", "s4", "s5", "é 日");
  private static final List<String> UNUSUAL_NAMES =
      List.of(".snapshot", "a/b", "x:y", ".", "..", "n".repeat(255), "n".repeat(256));

  private final OperationGenerator generator;
  private final Random random;
  private final Set<String> excludedMethods;
  private List<TreeEntry> tree;
  private int operationCount;

  SnapshotOperationGenerator(long seed) {
    generator = new OperationGenerator(seed);
    random = generator.random;
    // After renames, HDFS counts an inode up to three times. So a seed has either those or quotas.
    excludedMethods =
        seed % 2 == 0
            ? Set.of("rename", "rename2")
            : Set.of("setQuota", "getQuotaUsage", "getContentSummary");
  }

  Operation generateOperation(List<TreeEntry> currentTree) {
    return Stream.generate(() -> generateCandidate(currentTree))
        .filter(this::isComparable)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the methods that this seed neither calls nor compares. */
  Set<String> getExcludedMethods() {
    return excludedMethods;
  }

  /** Excludes the documented differences, and what HDFS answers from the live inode. */
  private boolean isComparable(Operation operation) {
    if (excludedMethods.contains(operation.name()) || OperationGenerator.usesRootQuota(operation)) {
      return false;
    }
    boolean usesSnapshot = operation.arguments().toString().contains(SNAPSHOT_INFIX);
    // A change in a snapshot that the user cannot reach has two reasons to be denied.
    if ((usesSnapshot && !operation.isRead() && !operation.user().equals(SUPERUSER))
        || operation.arguments().contains("/.snapshot")) {
      return false;
    }
    return switch (operation.name()) {
      case "setReplication" -> usesSnapshot;
      // In HDFS, a later create changes the time of its directory in the snapshot too.
      case "setTimes" ->
          selectEntries(entry -> !entry.isDirectory()).stream()
              .anyMatch(entry -> operation.arguments().contains(entry.path()));
      case "getListing" -> !usesSnapshot || operation.arguments().getLast().equals(false);
      case "getLocatedFileInfo", "getContentSummary", "getQuotaUsage", "isFileClosed" ->
          !usesSnapshot;
      // In HDFS, the root always has a list of snapshots.
      default -> !operation.name().contains("Snapshot") || !operation.arguments().contains("/");
    };
  }

  private Operation generateCandidate(List<TreeEntry> currentTree) {
    tree = currentTree;
    List<TreeEntry> liveTree = selectEntries(entry -> !isInSnapshot(entry));
    generator.setTree(liveTree);
    // Two directories, so that renames can move entries between snapshottable ones.
    if (operationCount < 4) {
      String path = operationCount % 2 == 0 ? "/a" : "/b/c";
      return operationCount++ < 2
          ? OperationGenerator.createUserCall(
              "alice", "mkdirs", path, new FsPermission("777"), true)
          : OperationGenerator.createUserCall(SUPERUSER, "allowSnapshot", path);
    }
    return switch (random.nextInt(20)) {
      case 0, 1, 2 -> preferSuperuser(generateSnapshotChange());
      case 3, 4, 5 -> {
        Operation query = preferSuperuser(generateSnapshotQuery());
        // The permissions for a diff are a documented difference.
        yield query.name().startsWith("getSnapshotDiff") ? query.withUser(SUPERUSER) : query;
      }
      case 6, 7 -> generator.generateOperation(tree);
      case 8 -> generateSnapshotRead();
      case 9, 10 -> preferSuperuser(generateRename());
      case 11, 12, 13 ->
          preferSuperuser(generator.generateFileOperation(generator.generateFilePath()));
      default -> preferSuperuser(generator.generateOperation(liveTree));
    };
  }

  /** Most changes must succeed, or the snapshots would hardly differ. */
  private Operation preferSuperuser(Operation operation) {
    return random.nextInt(3) == 0 ? operation : operation.withUser(SUPERUSER);
  }

  private Operation generateSnapshotChange() {
    String root = chooseRoot();
    int snapshotCount = selectEntries(SnapshotOperationGenerator::isSnapshotRoot).size();
    return switch (random.nextInt(12)) {
      case 0, 1 -> generator.createCall("allowSnapshot", generateRoot());
      case 2 -> generator.createCall("disallowSnapshot", root);
      case 3 -> generator.createCall("renameSnapshot", root, chooseName(root), generateName());
      case 4 -> createWithDefaultName(root);
      default ->
          random.nextInt(2 * TARGET_SNAPSHOT_COUNT) < snapshotCount
              ? generator.createCall("deleteSnapshot", root, chooseName(root))
              : generator.createCall("createSnapshot", root, generateName());
    };
  }

  /** The default name is a clock reading, so the snapshot cannot stay. */
  private Operation createWithDefaultName(String root) {
    String name = random.nextBoolean() ? null : "";
    return generator.createOperation(
        "createAndDeleteSnapshot",
        List.of(root),
        (_, client) -> {
          String path = client.getNamenode().createSnapshot(root, name);
          client.deleteSnapshot(root, new Path(path).getName());
          return path.replaceAll("[0-9]", "0");
        });
  }

  private Operation generateSnapshotQuery() {
    String root = chooseRoot();
    String from = random.nextInt(8) == 0 ? "" : chooseName(root);
    String to = random.nextInt(3) == 0 ? "" : chooseName(root);
    String scope =
        random.nextInt(5) == 0
            ? generator.choosePath(entry -> entry.path().startsWith(root))
            : root;
    return switch (random.nextInt(10)) {
      case 0 -> generator.createCall("getSnapshottableDirListing");
      case 1 -> generator.createCall("getSnapshotListing", root);
      case 2 ->
          generator.createCall(
              generator.chooseValue(List.of("getFileInfo", "getContentSummary")),
              getSnapshotDirectory(root));
      case 3 -> generator.createCall("getListing", getSnapshotDirectory(root), new byte[0], false);
      default -> {
        boolean isPaged = random.nextBoolean();
        yield generator.createOperation(
            isPaged ? "getSnapshotDiffReportListing" : "getSnapshotDiffReport",
            List.of(scope, from, to),
            (system, client) ->
                // For a missing path, the exceptions of HDFS's two methods differ.
                client.exists(scope)
                    ? DiffReports.readReport(system, client, isPaged, scope, from, to)
                    : null);
      }
    };
  }

  private Operation generateSnapshotRead() {
    generator.setTree(tree);
    String path = generator.choosePath(entry -> isInSnapshot(entry) && entry.length() > 0);
    return generator.createRead(path).withUser(SUPERUSER);
  }

  private Operation generateRename() {
    String source = generator.choosePath(entry -> !entry.path().equals("/"));
    String parent =
        random.nextBoolean() ? chooseRoot() : generator.choosePath(TreeEntry::isDirectory);
    String destination =
        parent.replaceAll("/$", "") + "/" + generator.chooseValue(List.of("a", "b", "c"));
    return generator.createCall("rename2", source, destination, new Rename[] {Rename.OVERWRITE});
  }

  private String chooseRoot() {
    return random.nextInt(10) == 0
        ? generateRoot()
        : generator.choosePath(entry -> entry.details().containsKey("getSnapshotListing"));
  }

  /** HDFS does not resolve /.reserved/raw in all snapshot calls. */
  private String generateRoot() {
    return generator.generatePath().replace("/.reserved/raw", "");
  }

  private String chooseName(String root) {
    String prefix = getSnapshotDirectory(root) + "/";
    List<String> names = new ArrayList<>();
    for (TreeEntry entry : selectEntries(SnapshotOperationGenerator::isSnapshotRoot)) {
      if (entry.path().startsWith(prefix)) {
        names.add(entry.path().substring(prefix.length()));
      }
    }
    return names.isEmpty() || random.nextInt(10) == 0
        ? generateName()
        : generator.chooseValue(names);
  }

  private String generateName() {
    return generator.chooseValue(random.nextInt(10) == 0 ? UNUSUAL_NAMES : NAMES);
  }

  private List<TreeEntry> selectEntries(Predicate<TreeEntry> filter) {
    return tree.stream().filter(filter).toList();
  }

  private static boolean isInSnapshot(TreeEntry entry) {
    return entry.path().contains(SNAPSHOT_INFIX);
  }

  private static boolean isSnapshotRoot(TreeEntry entry) {
    return entry.path().matches(".*/\\.snapshot/[^/]+");
  }
}
