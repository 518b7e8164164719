package io.qjfs.store.tree;

import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.addDirectory;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback or an import raises the inode and block IDs to the floors of an incarnation. */
class RaisedIdsTest {
  private static final int BLOCK_SLOT_BITS = 34;

  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();

  @ParameterizedTest
  @ValueSource(longs = {Epochs.MIN_STRIDE, 3_000_000, Epochs.MAX_INCARNATION})
  void inodesTakeAsLittleMemoryAsBefore(long incarnation) {
    addTree("names");
    long bytesBefore = addTree("before");
    raiseCounters(incarnation);

    assertThat(addTree("raised")).isLessThan(bytesBefore * 102 / 100);
  }

  @Test
  void idsSurviveMoreRollbacksThanPrefixesAndAnImage() throws IOException {
    int rollbackCount = 12;
    for (int index = 1; index <= rollbackCount; index++) {
      raiseCounters(index * 3_000_000L);
      addClosedFile(store, addDirectory(store, ROOT_DIRECTORY, "d" + index), "file", 1);
    }
    commitVersion(store);

    try (NamespaceSnapshot snapshot = store.pinSnapshot();
        NamespaceStore copy =
            StoreFixtures.loadChunks(
                StoreFixtures.createImageLoader(100, BlockListener.NONE),
                StoreFixtures.saveImage(snapshot, 1, 4096),
                snapshot.getTxid())) {
      for (int index = 1; index <= rollbackCount; index++) {
        long incarnation = index * 3_000_000L;
        Inode directory = findInode(copy, ROOT_DIRECTORY, "d" + index);
        Inode file = findInode(copy, directory.getDirectory(), "file");
        assertThat(directory.getId()).isEqualTo(Epochs.getFirstEpoch(incarnation) + 1);
        assertThat(directory.getModificationTime()).isOne();
        assertThat(file.getId()).isEqualTo(directory.getId() + 1);
        assertThat(file.getBlockId(0)).isEqualTo((incarnation << BLOCK_SLOT_BITS) + 1);
      }
    }
  }

  private void raiseCounters(long incarnation) {
    applyEdit(
        store,
        edit ->
            edit.raiseCounters(
                Epochs.getFirstEpoch(incarnation), incarnation << BLOCK_SLOT_BITS, 0));
  }

  /** Returns the bytes of the new tree. */
  private long addTree(String name) {
    long initialBytes = store.getUsedBytes();
    int top = addDirectory(store, ROOT_DIRECTORY, name);
    for (int index = 0; index < 1000; index++) {
      int directory = addDirectory(store, top, "d" + index);
      for (int fileIndex = 0; fileIndex < 10; fileIndex++) {
        addClosedFile(store, directory, "f" + fileIndex, 1);
      }
      commitVersion(store);
    }
    return store.getUsedBytes() - initialBytes;
  }
}
