package io.qjfs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.memory.RetainedMemory;
import io.qjfs.common.memory.TestProcess;
import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.snapshot.StoreRestartPoint;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Abandons a store in retained memory in the middle of a version, and continues in a new one. */
class RestartPointModelTest {
  private static final long MAX_LOG_BYTES = 1 << 26;
  private static final long MEMORY_LIMIT_BYTES = 32L << 30;

  private record Point(
      StoreRestartPoint pin,
      long groupId,
      RecordLog rowLog,
      List<Chunk> chunks,
      long txid,
      long digest,
      NamespaceModel model) {
    void close() {
      pin.close();
      rowLog.close();
    }
  }

  @AutoClose private final TestProcess process = new TestProcess();
  private final long groupId = process.getMemory().createGroup().getGroupId();

  @AutoClose
  private NamespaceStore store =
      StoreLoader.loadEmptyNamespace(
          NamespaceStore.newLoader(
              MEMORY_LIMIT_BYTES, process.getMemory().openGroup(groupId), BlockListener.NONE),
          StoreFixtures.DIRECTORY_ATTRIBUTES);

  private NamespaceModel model = new NamespaceModel();
  private NamespaceModel publishedModel = model.copyModel();

  RestartPointModelTest() throws IOException {}

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void everyRestartReturnsToItsPoint(long seed) throws IOException {
    var random = new Random(seed);
    var generator = new RandomEditGenerator(random);
    for (int restart = 0; restart < 10; restart++) {
      Point point = createPoint();
      for (int renewal = random.nextInt(1, 4); renewal > 0; renewal--) {
        runChanges(random, generator);
        Point next = createPoint();
        runChanges(random, generator);
        point.close();
        point = next;
      }
      runChanges(random, generator);
      restartAt(point, () -> {});

      assertThat(store.getPublishedDigest()).isEqualTo(point.digest());
      model.assertMatches(store.getLatestView());
      assertThat(store.getLatestView().getHeightBound(NamespaceView.ROOT_DIRECTORY))
          .isEqualTo(model.root.computeHeight());
      assertOnlyReachableNodesAreAllocated();
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void freeListsAreRebuiltAfterSeveralRestartsAndBesideChanges(long seed) throws Exception {
    var random = new Random(seed);
    var generator = new RandomEditGenerator(random);
    for (int round = 0; round < 6; round++) {
      do {
        Point point = createPoint();
        runChanges(random, generator);
        restartWithoutFreeLists(point, () -> {});
        model.assertMatches(store.getLatestView());
        runChanges(random, generator);
      } while (random.nextBoolean());
      var rebuild =
          new FutureTask<>(
              () -> {
                store.rebuildFreeLists(2);
                return true;
              });
      Thread.ofPlatform().start(rebuild);
      runChanges(random, generator);
      rebuild.get();
      runChanges(random, generator);
      StoreFixtures.commitVersion(store);
      publishedModel = model.copyModel();
      freeRetainedGaps();

      model.assertMatches(store.getLatestView());
      assertOnlyReachableNodesAreAllocated();
    }
  }

  @Test
  void rebuildMakesEveryRetainedGapReusable() throws IOException {
    var random = new Random(1);
    var generator = new RandomEditGenerator(random);
    for (int i = 0; i < 10; i++) {
      runChanges(random, generator);
    }
    restartAt(createPoint(), () -> {});
    NodeHeap heap = getHeap();
    long topGranule = heap.getTopGranule();

    while (heap.getUsedBytes() < NodeReferences.toBytes((int) topGranule - 1)) {
      int _ = heap.allocateBytes(1);
    }

    assertThat(heap.getTopGranule()).isEqualTo(topGranule);
  }

  @Test
  void restartKeepsNodesOnBothSidesOfATierBoundary() throws IOException {
    NodeHeap heap = getHeap();
    long tierEnd = 1L << 31;
    heap.skipTo(tierEnd - 64);
    var random = new Random(1);
    var generator = new RandomEditGenerator(random);
    while (heap.getTopGranule() < tierEnd + 1024) {
      runChanges(random, generator);
    }
    restartAt(createPoint(), () -> {});
    runChanges(random, generator);

    model.assertMatches(store.getLatestView());
  }

  @Test
  void nodesThatOnlyAPointKeepsCountTowardNoLimit() throws IOException {
    var random = new Random(1);
    var generator = new RandomEditGenerator(random);
    runChanges(random, generator);
    StoreFixtures.commitVersion(store);
    Point point = createPoint();
    runChanges(random, generator);
    StoreFixtures.commitVersion(store);
    long pinnedBytes = store.getUsedBytes();
    long freeAddressBytes = store.getMemoryUsage().getFreeAddressBytes();

    point.close();
    StoreFixtures.commitVersion(store);

    assertThat(store.getMemoryUsage().getFreeAddressBytes()).isGreaterThan(freeAddressBytes);
    assertThat(store.getUsedBytes()).isEqualTo(pinnedBytes);
  }

  @Test
  void damagedRootReferenceIsDetected() throws IOException {
    StoreFixtures.addDirectory(store, NamespaceView.ROOT_DIRECTORY, "a");
    StoreFixtures.commitVersion(store);
    Runnable damage =
        () -> {
          try (NativeRegion rows =
              process.getMemory().openGroup(groupId).openRegion("directories", 4096)) {
            NativeMemory.putInt(
                rows.getAddress() + DirectoryRow.SIZE_BYTES + DirectoryRow.LINKS * Long.BYTES,
                1 << 20);
          }
        };
    assertThatThrownBy(() -> restartAt(createPoint(), damage)).hasMessageContaining("Invalid tree");
  }

  /** Covers what no digest does too: summaries, separators and entry counts. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void changedBitOfANodeFailsTheLoad(long seed) throws IOException {
    var random = new Random(seed);
    int directory = fillStore(random);
    NodeHeap heap = getHeap();
    long address = heap.getAddress(getDirectories().getRoot(directory));
    long offset = address - heap.getAddress(0) + random.nextInt(NodeHeader.getSizeBytes(address));

    assertLoadFailsAfterBitFlip("nodes", offset, random.nextInt(Byte.SIZE));
  }

  @ParameterizedTest(name = "field={0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void changedBitOfARowFailsTheLoad(int field) throws IOException {
    int directory = fillStore(new Random(field));

    assertLoadFailsAfterBitFlip(
        "directories", (long) directory * DirectoryRow.SIZE_BYTES + field * Long.BYTES + 7, 0);
  }

  /** Returns the last directory that has entries. */
  private int fillStore(Random random) {
    var generator = new RandomEditGenerator(random);
    for (int i = 0; i < 10; i++) {
      runChanges(random, generator);
    }
    StoreFixtures.commitVersion(store);
    int directory = ((LatestVersion) store.getLatestView()).directoryNumbers.getDirectoryLimit();
    do {
      directory--;
    } while (getDirectories().getRoot(directory) == NodeHeap.NULL);
    return directory;
  }

  private DirectoryTable getDirectories() {
    return ((LatestVersion) store.getLatestView()).tables.directories;
  }

  private void assertLoadFailsAfterBitFlip(String regionName, long offset, int bitIndex) {
    Runnable damage =
        () -> {
          try (NativeRegion region =
              process.getMemory().openGroup(groupId).openRegion(regionName, 1 << 30)) {
            long address = region.getAddress() + offset;
            NativeMemory.putByte(address, NativeMemory.getUnsignedByte(address) ^ (1 << bitIndex));
          }
        };
    assertThatThrownBy(() -> restartWithoutFreeLists(createPoint(), damage))
        .isInstanceOf(IOException.class)
        .hasMessageMatching(".*(are damaged|Invalid (tree|node size|undo position|parent)).*");
  }

  private void runChanges(Random random, RandomEditGenerator generator) {
    for (int step = random.nextInt(200); step > 0; step--) {
      int choice = random.nextInt(50);
      if (choice < 45) {
        store.apply(ByteBuffer.wrap(generator.generateEdit(model, store.getLatestView())));
      } else if (choice < 49) {
        StoreFixtures.commitVersion(store);
        publishedModel = model.copyModel();
      } else {
        store.rollback();
        model = publishedModel.copyModel();
      }
    }
  }

  private Point createPoint() throws IOException {
    RegionSource regions = process.getMemory().createGroup();
    var rowLog = new RecordLog(regions, "rows", MAX_LOG_BYTES);
    StoreRestartPoint pin = store.pinRestartPoint(rowLog);
    List<Chunk> chunks = new ArrayList<>();
    pin.writeChunks((type, chunk) -> chunks.add(new Chunk(type, StoreFixtures.copyBytes(chunk))));
    return new Point(
        pin,
        regions.getGroupId(),
        rowLog,
        chunks,
        store.getPublishedTxid(),
        store.getPublishedDigest(),
        publishedModel);
  }

  private void restartAt(Point point, Runnable actionAfterKill) throws IOException {
    restartWithoutFreeLists(point, actionAfterKill);
    store.rebuildFreeLists(2);
    freeRetainedGaps();
  }

  private void freeRetainedGaps() {
    do {
      store.freeRetainedMemory();
    } while (getHeap().hasRetainedGaps());
  }

  private NodeHeap getHeap() {
    return ((LatestVersion) store.getLatestView()).tables.heap;
  }

  private void restartWithoutFreeLists(Point point, Runnable actionAfterKill) throws IOException {
    RetainedMemory memory =
        process.restart(
            () -> {
              store.close();
              point.close();
              actionAfterKill.run();
            });
    store = StoreFixtures.createStore();
    try (var rowLog = new RecordLog(memory.openGroup(point.groupId()), "rows", MAX_LOG_BYTES)) {
      NamespaceLoader loader =
          NamespaceStore.newRetainedLoader(
              MEMORY_LIMIT_BYTES, memory.openGroup(groupId), rowLog, BlockListener.NONE);
      NamespaceStore restarted = StoreFixtures.loadChunks(loader, point.chunks(), point.txid());
      store.close();
      store = restarted;
    }
    publishedModel = point.model();
    model = publishedModel.copyModel();
  }

  /** Also recomputes the digest. */
  private void assertOnlyReachableNodesAreAllocated() throws IOException {
    try (NamespaceSnapshot snapshot = store.pinSnapshot();
        NamespaceStore copy =
            StoreFixtures.loadChunks(
                StoreFixtures.createImageLoader(Tables.MAX_ATTRIBUTES_INDEX, BlockListener.NONE),
                StoreFixtures.saveImage(snapshot, 1, 1 << 16),
                snapshot.getTxid())) {
      StoreFixtures.saveChunks(snapshot, 1 << 16);
      assertThat(store.getUsedBytes()).isEqualTo(copy.getUsedBytes());
    }
  }
}
