package io.qjfs.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.NamespaceModel;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.RandomEditGenerator;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ImageLayoutTest {
  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();
  private List<Chunk> chunks;

  @BeforeEach
  void writeImage() throws IOException {
    var generator = new RandomEditGenerator(new Random(1));
    var model = new NamespaceModel();
    for (int index = 0; index < 3000; index++) {
      store.apply(ByteBuffer.wrap(generator.generateEdit(model, store.getLatestView())));
      StoreFixtures.commitVersion(store);
    }
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      chunks = StoreFixtures.saveImage(snapshot, 1, 4096);
    }
  }

  /** A server would misread the nodes of a peer with another layout and the same version. */
  @Test
  void bytesChangeOnlyWithTheVersion() {
    long hash = 0;
    for (Chunk chunk : chunks) {
      // The padding of a node is undefined, so nodes are hashed below.
      hash =
          chunk.type() == ImageFormat.NODES_CHUNK
              ? Hashing.mixLong(hash, chunk.bytes().length)
              : Hashing.mixBytes(hash, chunk.bytes());
    }
    Tables tables = ((LatestVersion) store.getLatestView()).tables;
    for (int directory = 0; directory < 100; directory++) {
      int root = tables.directories.getRoot(directory);
      if (root != NodeHeap.NULL) {
        byte[] node = new byte[NodeHeader.getSizeBytes(tables.heap.getAddress(root))];
        NativeMemory.getBytes(tables.heap.getAddress(root), node, 0, node.length);
        hash = Hashing.mixBytes(hash, node);
      }
    }

    assertThat("version=%d hash=%016x".formatted(ImageFormat.VERSION, hash))
        .isEqualTo("version=8 hash=88d52bf6765fd90f");
  }

  @Test
  void anyMissingChunkFailsTheLoad() {
    for (int type = ImageFormat.NODES_CHUNK; type <= ImageFormat.OPEN_FILES_CHUNK; type++) {
      List<Chunk> remaining = new ArrayList<>(chunks);
      remaining.remove(remaining.stream().map(Chunk::type).toList().lastIndexOf(type));

      assertThatThrownBy(() -> loadImage(remaining, Tables.MAX_ATTRIBUTES_INDEX))
          .hasMessageContaining("incomplete");
    }
  }

  @Test
  void smallerDictionaryOrAnotherVersionFailsTheLoad() {
    assertThatThrownBy(() -> loadImage(chunks, 4)).hasMessageContaining("exceeds this server's");

    chunks.getFirst().bytes()[0]++;
    assertThatThrownBy(() -> loadImage(chunks, Tables.MAX_ATTRIBUTES_INDEX))
        .hasMessageContaining("Unsupported memory image");
  }

  private static void loadImage(List<Chunk> image, int maxAttributesCount) throws IOException {
    StoreFixtures.loadChunks(
            StoreFixtures.createImageLoader(maxAttributesCount, BlockListener.NONE), image, 0)
        .close();
  }
}
