package io.qjfs.store.tree;

import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.inode.Inode;
import org.junit.jupiter.api.Test;

class LeafReaderTest {
  /** The numbers at the end of a value are read a word at a time. */
  @Test
  void readsValueThatFillsItsBuffer() {
    try (NamespaceStore store = StoreFixtures.createStore()) {
      StoreFixtures.addClosedFile(store, ROOT_DIRECTORY, "f", 1);
      for (int sizeBytes = 200; sizeBytes < 1200; sizeBytes++) {
        Inode file = findInode(store, ROOT_DIRECTORY, "f");
        byte[] extension = new byte[sizeBytes];
        StoreFixtures.applyEdit(store, edit -> edit.setExtension(file, extension));

        assertEquals(StoreFixtures.BLOCK_SIZE, findInode(store, ROOT_DIRECTORY, "f").getLength());
      }
    }
  }
}
