package io.qjfs.store.inode;

import static io.qjfs.store.StoreFixtures.DIRECTORY_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.addDirectory;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.createStore;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.removeInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryUsageTest {
  private record Location(int directory, String name) {}

  private final Random random = new Random(1);
  private final List<Location> files = new ArrayList<>();

  @Test
  void memoryStaysLevelWhileEveryFileIsReplaced() {
    try (NamespaceStore store = createStore()) {
      addFiles(store, 40_000);
      replaceFiles(store, 3 * files.size());
      long usedBytes = store.getUsedBytes();
      long residentBytes = store.getResidentBytes();

      replaceFiles(store, 6 * files.size());

      assertThat((double) store.getUsedBytes()).isLessThan(usedBytes * 1.05);
      assertThat((double) store.getResidentBytes()).isLessThan(residentBytes * 1.15);
    }
  }

  @Test
  void fileWithDistantIdTimeAndBlockIdCostsOnlyTheLongerIdDelta() {
    int fileCount = 10_000;
    long nearBytes = measureReplacementsAfterGap(fileCount, 0);
    long distantBytes = measureReplacementsAfterGap(fileCount, 1L << 33);
    // Each of the three deltas from the leaf's base would grow from at most 3 bytes to 5.
    assertThat((double) (distantBytes - nearBytes) / fileCount).isLessThan(2.0);
  }

  /** Returns the used bytes after replacing every file with one whose fields are gap higher. */
  private static long measureReplacementsAfterGap(int fileCount, long gap) {
    try (NamespaceStore store = createStore()) {
      for (int i = 0; i < 2 * fileCount; i++) {
        String name = "part-" + i % fileCount;
        if (i >= fileCount) {
          removeInode(store, ROOT_DIRECTORY, name);
        }
        long id = 100_000 + i + (i < fileCount ? 0 : gap);
        long time = id + 1_800_000_000_000L;
        long blockId = id + (1L << 34);
        byte[] none = Bytes.EMPTY;
        applyEdit(
            store,
            edit -> {
              edit.addFile(
                  ROOT_DIRECTORY, toBytes(name), id, FILE_ATTRIBUTES, time, none, none, none);
              edit.appendBlock(id, blockId, NamespaceView.INITIAL_GENERATION_STAMP, 1, null);
              edit.closeFile(id, time);
            });
        Inode file = findInode(store, ROOT_DIRECTORY, name);
        assertThat(file.getModificationTime()).isEqualTo(time);
        assertThat(file.getBlockId(0)).isEqualTo(blockId);
      }
      commitVersion(store);
      return store.getUsedBytes();
    }
  }

  @Test
  void snapshotRetainsOnlyWhatItSees() {
    try (NamespaceStore store = createStore()) {
      addFiles(store, 5000);
      replaceFiles(store, 5000);
      long usedBytes = store.getUsedBytes();
      try (NamespaceSnapshot _ = store.pinSnapshot()) {
        replaceFiles(store, 30_000);
        assertThat((double) store.getUsedBytes()).isBetween(usedBytes * 1.5, usedBytes * 2.1);
      }
      replaceFiles(store, 1000);
      assertThat((double) store.getUsedBytes()).isLessThan(usedBytes * 1.15);
    }
  }

  @Test
  void appliesEditsPastMemoryLimitAndRegainsCapacity() {
    try (NamespaceStore store =
        NamespaceStore.createEmpty(200_000, BlockListener.NONE, DIRECTORY_ATTRIBUTES)) {
      assertThat(store.getMemoryUsage().getTableBytes()).isLessThan(200_000);
      addFiles(store, 20_000);
      assertThat(store.getMemoryUsage().getTableBytes()).isGreaterThan(200_000);

      files.forEach(file -> removeInode(store, file.directory, file.name));
      commitVersion(store);
      assertThat(store.getMemoryUsage().getTableBytes()).isLessThan(200_000);
    }
  }

  private void addFiles(NamespaceStore store, int fileCount) {
    for (int i = 0; i < 1024; i++) {
      addDirectory(store, ROOT_DIRECTORY, "directory" + i);
    }
    for (int i = 0; i < fileCount; i++) {
      files.add(addFile(store));
    }
  }

  private void replaceFiles(NamespaceStore store, int replacementCount) {
    for (int i = 0; i < replacementCount; i++) {
      Location oldFile = files.set(random.nextInt(files.size()), addFile(store));
      removeInode(store, oldFile.directory, oldFile.name);
    }
    // The second version no longer counts the nodes that the first one retired.
    commitVersion(store);
    commitVersion(store);
  }

  private Location addFile(NamespaceStore store) {
    int directory = 2 + random.nextInt(2 << random.nextInt(10));
    String name = "part-" + Integer.toHexString(random.nextInt()) + random.nextInt(100) + ".bam";
    addClosedFile(store, directory, name, random.nextInt(5));
    if (random.nextInt(8) == 0) {
      commitVersion(store);
    }
    return new Location(directory, name);
  }
}
