package io.qjfs.store.encoding;

import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.StoreLoader;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SharedExtensionsTest {
  /** Leaves room for one template and one extension. */
  private static final int MAX_ATTRIBUTES_COUNT = 4;

  private static final int FILE_COUNT = 1000;
  private static final String SHARED_TEXT = "x".repeat(200);

  @AutoClose
  private final NamespaceStore store =
      StoreLoader.loadEmptyNamespace(createLoader(), StoreFixtures.DIRECTORY_ATTRIBUTES);

  @Test
  void checkpointNeedsNoMoreMemoryThanItsWriterWhateverComesFirst() throws IOException {
    StoreFixtures.applyEdit(store, edit -> edit.setFeatureLevel(FeatureLevel.LATEST));
    int firstDirectory = StoreFixtures.addDirectory(store, ROOT_DIRECTORY, "p");
    int secondDirectory = StoreFixtures.addDirectory(store, ROOT_DIRECTORY, "q");
    addFiles(secondDirectory, SHARED_TEXT, FILE_COUNT);
    addFiles(firstDirectory, "y", 10);
    StoreFixtures.commitVersion(store);
    assertThat(store.getUsedBytes()).isLessThan(20 * FILE_COUNT);

    List<Chunk> chunks;
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      chunks = StoreFixtures.saveChunks(snapshot, NamespaceChunkWriter.DEFAULT_CHUNK_BYTES);
    }

    assertThat(chunks.stream().mapToInt(chunk -> chunk.bytes().length).sum())
        .isLessThan(20 * FILE_COUNT);
    try (NamespaceStore loaded = StoreFixtures.loadChunks(createLoader(), chunks, 0)) {
      assertThat(loaded.getUsedBytes()).isLessThanOrEqualTo(store.getUsedBytes());
      assertThat(findInode(loaded, secondDirectory, SHARED_TEXT + "999").getExtension())
          .isEqualTo(toBytes(SHARED_TEXT));
      assertThat(findInode(loaded, firstDirectory, "y009").getExtension()).isEqualTo(toBytes("y"));
    }
  }

  /** Adds files that have {@code text} as their name prefix and their extension. */
  private void addFiles(int directory, String text, int count) {
    for (int i = 0; i < count; i++) {
      String name = "%s%03d".formatted(text, i);
      StoreFixtures.addClosedFile(store, directory, name, 0);
      Inode file = findInode(store, directory, name);
      StoreFixtures.applyEdit(store, edit -> edit.setExtension(file, toBytes(text)));
    }
  }

  private static NamespaceLoader createLoader() {
    return StoreFixtures.createLoader(MAX_ATTRIBUTES_COUNT, BlockListener.NONE);
  }
}
