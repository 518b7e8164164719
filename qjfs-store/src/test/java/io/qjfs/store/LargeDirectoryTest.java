package io.qjfs.store;

import static io.qjfs.store.StoreFixtures.DIRECTORY_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.removeInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.StoreFixtures.toText;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeDirectoryTest {
  @ParameterizedTest(name = "unusedGibibytes={0}")
  @ValueSource(ints = {0, 33})
  void matchesSortedMapWhileTreeGrowsAndShrinks(int unusedGibibytes) {
    Random random = new Random(unusedGibibytes);
    var idsByName = new TreeMap<byte[], Long>(Arrays::compare);
    try (NamespaceStore store = createStoreWithOffset(unusedGibibytes)) {
      long emptyBytes = store.getUsedBytes();
      NamespaceView view = store.getLatestView();
      for (int targetCount : new int[] {20_000, 300, 10_000, 0}) {
        while (idsByName.size() != targetCount) {
          byte[] name = RandomEditGenerator.generateName(random);
          if ((idsByName.size() < targetCount) == (random.nextInt(5) != 0)) {
            if (idsByName.putIfAbsent(name, view.getLastInodeId() + 1) == null) {
              addClosedFile(store, ROOT_DIRECTORY, toText(name), random.nextInt(3));
            }
          } else if (!idsByName.isEmpty()) {
            byte[] ceiling = idsByName.ceilingKey(name);
            byte[] removedName = ceiling == null ? idsByName.firstKey() : ceiling;
            idsByName.remove(removedName);
            removeInode(store, ROOT_DIRECTORY, toText(removedName));
          }
          if (random.nextInt(10) == 0) {
            commitVersion(store);
          }
        }
        List<Long> listedIds = new ArrayList<>();
        view.list(ROOT_DIRECTORY, Bytes.EMPTY, new Inode(), inode -> listedIds.add(inode.getId()));
        assertEquals(List.copyOf(idsByName.values()), listedIds);
        int remainingCount = idsByName.size();
        Inode inode = new Inode();
        for (byte[] name : idsByName.keySet()) {
          assertTrue(view.lookup(ROOT_DIRECTORY, name, inode));
          assertEquals(
              Math.max(0, --remainingCount - 1),
              view.list(ROOT_DIRECTORY, name, inode, _ -> false));
        }
      }
      commitVersion(store);
      commitVersion(store);
      assertThat(store.getUsedBytes()).isEqualTo(emptyBytes);
    }
  }

  @Test
  void loadsLargestDirectoryFromSeveralWriters() throws IOException {
    int childCount = 1 << 20;
    List<NamespaceChunkWriter.Totals> totals = new ArrayList<>();
    try (NamespaceLoader loader = NamespaceStore.newLoader(1L << 30, BlockListener.NONE)) {
      for (int start = childCount * 3 / 4; start >= 0; start -= childCount / 4) {
        var writer = new NamespaceChunkWriter(loader);
        if (start == 0) {
          writer.beginDirectory(ROOT_DIRECTORY, 1, DIRECTORY_ATTRIBUTES, 0, childCount);
        } else {
          writer.continueDirectory(ROOT_DIRECTORY);
        }
        for (int i = start; i < start + childCount / 4; i++) {
          byte[] name = toBytes("file" + (10_000_000 + i));
          writer.addFile(
              name,
              name.length,
              2 + i,
              FILE_ATTRIBUTES,
              5,
              6,
              7,
              new long[] {i + 1},
              new long[] {NamespaceView.INITIAL_GENERATION_STAMP});
        }
        totals.add(writer.finishChunks());
      }
      long digest = NamespaceChunkWriter.writeHeader(loader, totals);
      try (NamespaceStore store = loader.finishLoad(0, 2)) {
        NamespaceView view = store.getLatestView();
        assertThat(store.getPublishedDigest()).isEqualTo(digest);
        assertThat(view.getLastBlockId()).isEqualTo(childCount);
        assertThat(view.getSummary(ROOT_DIRECTORY))
            .isEqualTo(new Summary(childCount, 1, 7L * childCount, 21L * childCount));
        for (int i = 0; i < childCount; i += 997) {
          assertEquals(2 + i, findInode(store, ROOT_DIRECTORY, "file" + (10_000_000 + i)).getId());
        }
        removeInode(store, ROOT_DIRECTORY, "file10500000");
        assertThat(view.getChildCount(ROOT_DIRECTORY)).isEqualTo(childCount - 1);
      }
    }
  }

  /** Skips part of the address space. After 32 GiB, node references are negative as ints. */
  private static NamespaceStore createStoreWithOffset(int unusedGibibytes) {
    Tables tables = new Tables(100L << 30, Tables.MAX_ATTRIBUTES_INDEX);
    for (int i = 0; i < unusedGibibytes; i++) {
      tables.heap.allocateBytes(1 << 30);
    }
    return StoreLoader.loadEmptyNamespace(
        StoreLoader.forCheckpoint(tables, BlockListener.NONE), DIRECTORY_ATTRIBUTES);
  }
}
