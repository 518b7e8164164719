package io.qjfs.store.snapshot;

import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OpenFileChunksTest {
  private static final long INODE_ID = NamespaceView.ROOT_INODE_ID + 1;

  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();

  @Test
  @Timeout(120)
  void unwrittenSnapshotKeepsNoClosedFileOnTheHeap() throws Exception {
    byte[] none = Bytes.EMPTY;
    applyEdit(
        store,
        edit ->
            edit.addFile(
                ROOT_DIRECTORY, toBytes("file"), INODE_ID, FILE_ATTRIBUTES, 1, none, none, none));
    commitVersion(store);
    Tables tables = ((LatestVersion) store.getLatestView()).tables;
    var revision = new WeakReference<>(tables.openFiles.findFile(INODE_ID, Long.MAX_VALUE));
    assertThat(revision.get()).isNotNull();

    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      applyEdit(store, edit -> edit.closeFile(INODE_ID, 2));
      commitVersion(store);
      while (!revision.refersTo(null)) {
        Thread.sleep(50);
        System.gc();
      }

      try (NamespaceStore loaded =
          StoreFixtures.loadChunks(
              StoreFixtures.createLoader(100, BlockListener.NONE),
              StoreFixtures.saveChunks(snapshot, 1024),
              snapshot.getTxid())) {
        assertThat(StoreFixtures.findInode(loaded, ROOT_DIRECTORY, "file").isOpen()).isTrue();
      }
    }
  }
}
