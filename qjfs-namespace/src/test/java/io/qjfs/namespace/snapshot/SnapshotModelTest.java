package io.qjfs.namespace.snapshot;

import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.recovery.RecoveryDecision;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.IndexedBlocks;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.history.BlockCopy;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateSnapshotResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ContentSummaryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares snapshots with full copies of the tree, under random calls, slow cleanups, rollbacks and
 * reloads. {@code -Dqjfs.snapshot.seeds=N} runs more seeds.
 */
class SnapshotModelTest {
  private static final int STEP_COUNT = 1350;
  private static final List<String> ROOTS = List.of("/r1", "/r2");
  private static final String LONG_PREFIX = "l".repeat(240);
  private static final List<String> NAMES =
      List.of(
          "a",
          "b",
          "c",
          "d",
          "e",
          LONG_PREFIX,
          LONG_PREFIX + "x",
          LONG_PREFIX + "xa",
          LONG_PREFIX + "xb");

  private record Call(String method, String request) {}

  private final NamespaceFixture fixture = new NamespaceFixture();

  /** By the path of the snapshot, oldest first. */
  private final SequencedMap<String, TreeCopy> copies = new LinkedHashMap<>();

  private Random random;
  private boolean hasRenames;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("qjfs.snapshot.seeds", 24));
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void snapshotsEqualCopiesOfTheTree(int seed) throws Exception {
    random = new Random(seed);
    hasRenames = seed % 4 != 0;
    fixture.setFeatureLevel(FeatureLevel.LATEST);
    for (String root : ROOTS) {
      fixture.makeDirectory(ROOT, root, 0755);
      fixture.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '%s'", root);
    }
    fixture.makeDirectory(ROOT, "/outside", 0755);
    for (int step = 0; step < STEP_COUNT; step++) {
      fixture.shiftWallClock(Duration.ofMillis(1));
      runStep();
      if (random.nextInt(40) == 0) {
        checkSnapshots();
      }
      if (random.nextInt(150) == 0) {
        checkReload();
      }
      if (random.nextInt(150) == 0) {
        finishBackgroundWork();
        checkBlocksAndUsage();
      }
    }
    while (!copies.isEmpty()) {
      deleteSnapshot();
      checkSnapshots();
    }
    finishBackgroundWork();
    checkBlocksAndUsage();
    checkReload();
    checkNothingRemains();
  }

  private void runStep() throws Exception {
    int choice = random.nextInt(100);
    try {
      if (choice < 4 && copies.size() < 7) {
        createSnapshot();
      } else if (choice < 7 && !copies.isEmpty()) {
        deleteSnapshot();
      } else if (choice < 11) {
        freeSome();
      } else if (choice < 14) {
        recoverBlocks();
      } else if (choice < 16) {
        rollBackChanges();
      } else if (choice < 17) {
        addLargeDirectory();
      } else if (choice >= 92) {
        recordAccess();
      } else if (choice < 30) {
        fixture.writeFile(ROOT, chooseNewPath(), random.longs(random.nextInt(3), 1, 101).toArray());
      } else {
        Call call = chooseCall();
        fixture.callMethod(ROOT, call.method(), "%s", call.request());
      }
    } catch (RemoteError _) {
      // Many random calls are invalid.
    }
  }

  private void recordAccess() {
    List<String> paths = listPaths((_, node) -> !node.isDirectory());
    if (!paths.isEmpty()) {
      Inode file = TreeCopy.readInode(fixture.getView(), paths.get(random.nextInt(paths.size())));
      fixture.commitEdit(edit -> edit.recordAccess(file, file.getAccessTime() + 1));
    }
  }

  private Call chooseCall() {
    String path = chooseExistingPath();
    return switch (random.nextInt(hasRenames ? 19 : 14)) {
      case 0, 1 ->
          createCall(
              "mkdirs", "src: '%s' masked { perm: 0755 } createParent: true", chooseNewPath());
      case 2, 3 -> createCall("delete", "src: '%s' recursive: true", path);
      case 4 ->
          createCall(
              "create",
              "src: '%s' masked { perm: 0644 } clientName: 'root' createFlag: 3 createParent: true"
                  + " replication: 2 blockSize: 100",
              chooseNewPath());
      case 5 ->
          createCall(
              "setPermission", "src: '%s' permission { perm: %d }", path, 0700 + random.nextInt(3));
      case 6 ->
          createCall(
              "setXAttr",
              "src: '%s' xAttr { namespace: USER name: 'n' value: '%d' } flag: 3",
              path,
              random.nextInt(2));
      case 7 ->
          createCall(
              "setTimes",
              "src: '%s' mtime: %d atime: %d",
              path,
              random.nextInt(1000),
              random.nextInt(1000));
      case 8 -> createCall("append", "src: '%s' clientName: 'root'", path);
      case 9 ->
          createCall(
              "truncate",
              "src: '%s' newLength: %d clientName: 'root'",
              path,
              random.nextInt(3) * random.nextInt(60));
      case 10 ->
          createCall(
              "concat", "trg: '%s' srcs: '%s'", path, path.replaceFirst("[^/]+$", chooseName()));
      case 11, 12, 13 -> chooseWriterCall();
      case 14 ->
          createCall("setReplication", "src: '%s' replication: %d", path, 1 + random.nextInt(3));
      default ->
          createCall("rename2", "src: '%s' dst: '%s' overwriteDest: true", path, chooseNewPath());
    };
  }

  private Call chooseWriterCall() {
    List<Inode> files = new ArrayList<>();
    fixture
        .getView()
        .forEachOpenFile(
            new Inode(),
            file -> {
              files.add(new Inode());
              files.getLast().copyFrom(file);
              return true;
            });
    if (files.isEmpty()) {
      return createCall("append", "src: '%s' clientName: 'root'", chooseExistingPath());
    }
    files.sort(Comparator.comparing(Inode::getId));
    Inode file = files.get(random.nextInt(files.size()));
    String path = fixture.getView().getPath(file.getParent()) + "/" + file.name;
    int index = file.getBlockCount() - 1;
    if (index < 0) {
      return createCall("addBlock", "src: '%s' clientName: 'root'", path);
    }
    long length =
        file.getBlockLength(index) + (file.getConstruction() == null ? 0 : 1 + random.nextInt(9));
    String block =
        "poolId: 'BP-test' blockId: %d generationStamp: %d numBytes: %d"
            .formatted(file.getBlockId(index), file.getBlockGenerationStamp(index), length);
    return switch (random.nextInt(6)) {
      case 0 -> createCall("addBlock", "src: '%s' clientName: 'root' previous { %s }", path, block);
      case 1 -> createCall("complete", "src: '%s' clientName: 'root' last { %s }", path, block);
      case 2 -> createCall("recoverLease", "src: '%s' clientName: 'other'", path);
      case 3 -> createCall("delete", "src: '%s' recursive: false", path);
      default -> createCall("fsync", "src: '%s' client: 'root' lastBlockLength: %d", path, length);
    };
  }

  private static Call createCall(String method, String format, Object... arguments) {
    return new Call(method, format.formatted(arguments));
  }

  private String chooseName() {
    return NAMES.get(random.nextInt(random.nextInt(4) == 0 ? NAMES.size() : 4));
  }

  /** Never returns a top-level directory. */
  private String chooseExistingPath() {
    List<String> paths = listPaths((path, _) -> path.contains("/"));
    return paths.isEmpty() ? "/missing" : paths.get(random.nextInt(paths.size()));
  }

  private String chooseNewPath() {
    List<String> paths = listPaths((path, node) -> !path.isEmpty() && node.isDirectory());
    return paths.get(random.nextInt(paths.size())) + "/" + chooseName();
  }

  private List<String> listPaths(BiPredicate<String, TreeCopy.Node> filter) {
    return TreeCopy.copyCurrent(fixture.getView(), "/").nodes().entrySet().stream()
        .filter(
            entry ->
                filter.test(entry.getKey(), entry.getValue())
                    && !entry.getKey().matches(".*/f\\d+[1-9]"))
        .map(entry -> "/" + entry.getKey())
        .toList();
  }

  /** Its deletion, its cleanup and its diff each take several steps. */
  private void addLargeDirectory() throws Exception {
    String directory = chooseNewPath();
    if (random.nextInt(3) == 0) {
      for (int index = 0; index < 140; index++) {
        fixture.writeFile(ROOT, directory + "/f" + index, 5);
      }
    }
  }

  private void createSnapshot() throws Exception {
    String root = ROOTS.get(random.nextInt(4) / 3);
    String path =
        CreateSnapshotResponseProto.parseFrom(
                fixture.callMethod(
                    ROOT,
                    "createSnapshot",
                    "snapshotRoot: '%s' snapshotName: '%s'",
                    root,
                    random.nextBoolean() ? "" : chooseName()))
            .getSnapshotPath();
    copies.put(path, TreeCopy.copyCurrent(fixture.getView(), root));
  }

  /** Half of the deletions free nothing at once, as in a large snapshot. */
  private void deleteSnapshot() throws Exception {
    String path = List.copyOf(copies.keySet()).get(random.nextInt(copies.size()));
    copies.remove(path);
    if (random.nextBoolean()) {
      fixture.callMethod(
          ROOT,
          "deleteSnapshot",
          "snapshotRoot: '%s' snapshotName: '%s'",
          getRoot(path),
          getName(path));
    } else {
      var root = new Inode();
      fixture.getView().lookup(ROOT_DIRECTORY, getRoot(path).substring(1).getBytes(UTF_8), root);
      fixture.commitEdit(edit -> edit.deleteSnapshot(root, getName(path).getBytes(UTF_8), 0));
    }
  }

  private void freeSome() {
    fixture.commitEdit(
        edit -> {
          edit.freeSnapshots(1 + random.nextInt(200));
          if (random.nextInt(4) == 0) {
            edit.freeUnsharedSubtree(1 + random.nextInt(400));
          } else {
            edit.freeDetached(1 + random.nextInt(400));
          }
        });
  }

  private void rollBackChanges() throws Exception {
    String root = ROOTS.get(random.nextInt(2));
    for (int count = 0; count < 5; count++) {
      Call call =
          switch (random.nextInt(5)) {
            case 0 ->
                createCall(
                    "createSnapshot", "snapshotRoot: '%s' snapshotName: '%s'", root, chooseName());
            case 1 ->
                createCall(
                    "deleteSnapshot", "snapshotRoot: '%s' snapshotName: '%s'", root, chooseName());
            default -> chooseCall();
          };
      try {
        fixture.applyUncommitted(fixture.parseChange(ROOT, call.method(), "%s", call.request()));
      } catch (RemoteError _) {
        // Many random calls are invalid.
      }
    }
    fixture.getStore().rollback();
  }

  /** Ends each running recovery at the journaled length. */
  private void recoverBlocks() throws RemoteError {
    new TreeMap<>(fixture.indexedBlocks.states)
        .forEach(
            (blockId, state) -> {
              BlockCopy copy = BlockCopy.findCopy(fixture.getView(), blockId);
              if (copy != null) {
                assertThat(fixture.indexedBlocks.states.get(copy.sourceBlockId()).generationStamp())
                    .isEqualTo(copy.sourceStamp());
              }
              if (state.recoveryId() != 0) {
                fixture.blocks.recoveries.decisions.add(
                    new RecoveryDecision(
                        blockId,
                        state.recoveryId(),
                        RecoveryDecision.Action.CLOSE,
                        state.length(),
                        new long[] {-7}));
              }
            });
    fixture.runBackgroundChanges(500, 2);
  }

  private void finishBackgroundWork() throws RemoteError {
    while (fixture.getView().hasDetachedDirectories()
        || HistoryReader.hasDeletedSnapshots(fixture.getView())) {
      freeSome();
    }
    recoverBlocks();
    recoverBlocks();
  }

  private void checkSnapshots() throws Exception {
    List<String> paths = List.copyOf(copies.keySet());
    for (int index = 0; index < paths.size(); index++) {
      String path = paths.get(index);
      TreeCopy expected = copies.get(path);
      TreeCopy actual = TreeCopy.readSnapshot(fixture, path);
      // The root has the snapshot's time, even if its own was later.
      expected
          .nodes()
          .compute(
              "",
              (_, root) -> root.withModificationTime(actual.nodes().get("").modificationTime()));
      assertThat(actual.nodes()).as(path).isEqualTo(expected.nodes());
      checkSummary(path, expected);
      int laterIndex = index + random.nextInt(paths.size() - index + 1);
      if (laterIndex == paths.size()) {
        checkDiff(path, "", TreeCopy.copyCurrent(fixture.getView(), getRoot(path)));
      } else if (getRoot(paths.get(laterIndex)).equals(getRoot(path))) {
        checkDiff(path, getName(paths.get(laterIndex)), copies.get(paths.get(laterIndex)));
      }
    }
  }

  private void checkSummary(String path, TreeCopy expected) throws Exception {
    List<String> paths = List.copyOf(expected.nodes().keySet());
    String start = random.nextBoolean() ? "" : paths.get(random.nextInt(paths.size()));
    List<TreeCopy.Node> nodes =
        paths.stream()
            .filter(each -> start.isEmpty() || (each + "/").startsWith(start + "/"))
            .map(expected.nodes()::get)
            .toList();
    ContentSummaryProto summary = getSummary(path + "/" + start);
    assertThat(summary.getFileCount() + summary.getDirectoryCount()).isEqualTo(nodes.size());
    assertThat(summary.getLength())
        .isEqualTo(nodes.stream().mapToLong(TreeCopy.Node::getLength).sum());
  }

  private void checkDiff(String path, String laterName, TreeCopy later) throws Exception {
    var report =
        GetSnapshotDiffReportResponseProto.parseFrom(
                fixture.callMethod(
                    ROOT,
                    "getSnapshotDiffReport",
                    "snapshotRoot: '%s' fromSnapshot: '%s' toSnapshot: '%s'",
                    getRoot(path),
                    getName(path),
                    laterName))
            .getDiffReport();
    assertThat(
            report.getDiffReportEntriesList().stream()
                .map(
                    entry ->
                        entry.getModificationLabel()
                            + " "
                            + entry.getFullpath().toStringUtf8()
                            + (entry.hasTargetPath()
                                ? " " + entry.getTargetPath().toStringUtf8()
                                : "")))
        .as("diff from %s to %s", path, laterName)
        .containsExactlyInAnyOrderElementsOf(copies.get(path).computeDiff(later));
  }

  /** Exactly the needed blocks exist, and without renames each removed inode counts once. */
  private void checkBlocksAndUsage() throws Exception {
    TreeCopy current = TreeCopy.copyCurrent(fixture.getView(), "/");
    Set<Long> openBlockIds = new HashSet<>();
    fixture
        .getView()
        .forEachOpenFile(
            new Inode(),
            file -> {
              if (file.getConstruction() != null) {
                openBlockIds.add(file.getBlockId(file.getBlockCount() - 1));
              }
              return true;
            });
    Set<Long> expectedIds = new HashSet<>(openBlockIds);
    Map<Long, TreeCopy.Node> removedNodes = new HashMap<>();
    copies
        .values()
        .forEach(
            copy ->
                copy.nodes()
                    .values()
                    .forEach(
                        node -> {
                          removedNodes.put(node.id(), node);
                          node.blocks().forEach(block -> expectedIds.add(block.id()));
                        }));
    Set<Long> retainedIds = new HashSet<>(expectedIds);
    retainedIds.removeAll(openBlockIds);
    for (TreeCopy.Node node : current.nodes().values()) {
      removedNodes.remove(node.id());
      node.blocks().forEach(block -> expectedIds.add(block.id()));
      node.blocks().forEach(block -> retainedIds.remove(block.id()));
    }
    Map<Long, IndexedBlocks.State> states = fixture.indexedBlocks.states;
    assertThat(states.keySet()).isEqualTo(expectedIds);
    assertThat(fixture.getView().getBlockCount()).isEqualTo(expectedIds.size());
    assertThat(retainedIds).allMatch(id -> states.get(id).isComplete());
    if (!hasRenames || copies.isEmpty()) {
      ContentSummaryProto summary = getSummary("/");
      assertThat(summary.getSnapshotFileCount() + summary.getSnapshotDirectoryCount())
          .isEqualTo(removedNodes.size());
      assertThat(
              summary.getSpaceConsumed()
                  - fixture.getView().getSummary(ROOT_DIRECTORY).spaceConsumed())
          .isEqualTo(
              retainedIds.stream()
                  .map(states::get)
                  .mapToLong(state -> state.length() * state.replication())
                  .sum());
    }
  }

  private void checkReload() throws IOException {
    NamespaceStore store = fixture.getStore();
    var loadedBlocks = new IndexedBlocks();
    try (NamespaceSnapshot pinned = store.pinSnapshot();
        NamespaceLoader loader = NamespaceStore.newLoader(1L << 30, loadedBlocks)) {
      pinned.writeChunks(loader, 1);
      try (NamespaceStore loaded = loader.finishLoad(pinned.getTxid(), 1)) {
        assertThat(loadedBlocks.states).isEqualTo(fixture.indexedBlocks.states);
        assertThat(listDerivedState(loaded)).isEqualTo(listDerivedState(store));
      }
    }
    fixture.reloadReplica();
  }

  private static List<Object> listDerivedState(NamespaceStore store) {
    MemoryUsage usage = store.getMemoryUsage();
    return List.of(
        store.hasSnapshotHistory(),
        store.getLatestView().getBlockCount(),
        usage.getBlockIndexBytes(),
        usage.getOwnerBytes(new InodeAttributes("root", "", 0, 0, 0)));
  }

  private void checkNothingRemains() throws Exception {
    for (String root : ROOTS) {
      fixture.callMethod(ROOT, "disallowSnapshot", "snapshotRoot: '%s'", root);
    }
    assertThat(fixture.getStore().hasSnapshotHistory()).isFalse();
    for (RecordType type :
        EnumSet.range(RecordType.SNAPSHOTTABLE_DIRECTORY, RecordType.FILE_HISTORY)) {
      assertThat(HistoryReader.findKey(fixture.getView(), type, new byte[0]))
          .as("%s", type)
          .isNull();
    }
  }

  private ContentSummaryProto getSummary(String path) throws Exception {
    return GetContentSummaryResponseProto.parseFrom(
            fixture.callMethod(ROOT, "getContentSummary", "path: '%s'", path))
        .getSummary();
  }

  private static String getRoot(String snapshotPath) {
    return snapshotPath.substring(0, snapshotPath.indexOf('/', 1));
  }

  private static String getName(String snapshotPath) {
    return snapshotPath.substring(snapshotPath.lastIndexOf('/') + 1);
  }
}
