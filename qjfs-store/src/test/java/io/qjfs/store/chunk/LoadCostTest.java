package io.qjfs.store.chunk;

import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static io.qjfs.store.inode.NamespaceView.ROOT_INODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap and the hash table probes that the load of a checkpoint needs. */
class LoadCostTest {
  @AutoClose
  private final NamespaceLoader loader = StoreFixtures.createLoader(100, BlockListener.NONE);

  @Test
  void loadRetainsNoHeapPerChangeOfOwner() throws IOException {
    int fileCount = 2_000_000;
    InodeAttributes[] owners = {FILE_ATTRIBUTES, FILE_ATTRIBUTES.withOwnership("other", "other")};
    long[] noBlocks = {};
    long initialBytes = measureLiveHeapBytes();
    var writer = new NamespaceChunkWriter(loader, 256 << 10);
    writer.beginDirectory(
        ROOT_DIRECTORY, ROOT_INODE_ID, StoreFixtures.DIRECTORY_ATTRIBUTES, 0, fileCount);
    for (int index = 1; index <= fileCount; index++) {
      byte[] name = toBytes(Integer.toString(10_000_000 + index));
      writer.addFile(
          name, name.length, ROOT_INODE_ID + index, owners[index % 2], 1, 1, 0, noBlocks, noBlocks);
    }
    NamespaceChunkWriter.writeHeader(loader, List.of(writer.finishChunks()));

    assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(12L * fileCount);
    loader.finishLoad(1, 1).close();
  }

  @ParameterizedTest(name = "isImage={0}")
  @ValueSource(booleans = {false, true})
  void loadingOpenFilesTakesLessThanTwoProbesPerFile(boolean isImage) throws IOException {
    byte[] none = Bytes.EMPTY;
    int fileCount = 400_000;
    var tables = new Tables(1L << 30, 100);
    try (NamespaceStore store = StoreFixtures.createStore();
        NamespaceLoader target = StoreFixtures.createLoader(tables, isImage)) {
      for (int index = 1; index <= fileCount; index++) {
        long inodeId = ROOT_INODE_ID + index;
        StoreFixtures.applyEdit(
            store,
            edit ->
                edit.addFile(
                    ROOT_DIRECTORY,
                    toBytes("f" + inodeId),
                    inodeId,
                    FILE_ATTRIBUTES,
                    1,
                    none,
                    none,
                    none));
      }
      StoreFixtures.commitVersion(store);
      try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
        if (isImage) {
          snapshot.writeImage(target, 1);
        } else {
          snapshot.writeChunks(target, 1);
        }
      }

      try (NamespaceStore _ = target.finishLoad(1, 1)) {
        assertThat(tables.openFiles.findFile(ROOT_INODE_ID + fileCount, Long.MAX_VALUE))
            .isNotNull();
        assertThat(tables.openFiles.getCollisionCount()).isLessThan(fileCount);
      }
    }
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
