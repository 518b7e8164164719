package io.qjfs.store.chunk;

import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.addDirectory;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.copyBytes;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecretFilterTest {
  private static final int RECORD_COUNT = 300;
  private static final List<RecordType> SECRET_TYPES =
      List.of(RecordType.DELEGATION_TOKEN, RecordType.BLOCK_KEYS);

  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();

  private static byte[] createKey(int index) {
    return toBytes("key-%08d".formatted(index));
  }

  private void populateStore() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      byte[] key = createKey(index);
      addClosedFile(store, addDirectory(store, ROOT_DIRECTORY, "a" + index), "part-00000", 2);
      applyEdit(
          store,
          edit -> {
            SECRET_TYPES.forEach(type -> edit.putRecord(type, key, toBytes("password")));
            edit.putRecord(RecordType.NODE_ADDRESS, key, key);
            edit.putRecord(RecordType.TRASH_CLOCK, key, key);
          });
    }
    commitVersion(store);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "5000, true", "4000000, false", "4000000, true"})
  void copyEqualsTheNamespaceWithoutItsSecrets(int chunkBytes, boolean isLatest)
      throws IOException {
    if (isLatest) {
      applyEdit(store, edit -> edit.setFeatureLevel(FeatureLevel.LATEST));
    }
    populateStore();
    List<Chunk> copies = new ArrayList<>();
    var filter = new SecretFilter((type, chunk) -> copies.add(new Chunk(type, copyBytes(chunk))));
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      List<Chunk> chunks = StoreFixtures.saveChunks(snapshot, chunkBytes);
      Collections.shuffle(chunks, new Random(1));
      for (Chunk chunk : chunks) {
        filter.acceptChunk(chunk.type(), ByteBuffer.wrap(chunk.bytes()));
      }
    }
    long digest = filter.finishChunks();

    for (int index = 0; index < RECORD_COUNT; index++) {
      byte[] key = createKey(index);
      applyEdit(store, edit -> SECRET_TYPES.forEach(type -> edit.removeRecord(type, key)));
    }
    commitVersion(store);
    assertThat(digest).isEqualTo(store.getPublishedDigest());
    assertThat(copies)
        .noneMatch(chunk -> new String(chunk.bytes(), ISO_8859_1).contains("password"));
    try (NamespaceStore loaded =
        StoreFixtures.loadChunks(
            StoreFixtures.createLoader(100, new BlockListener() {}), copies, 1)) {
      assertThat(loaded.getPublishedDigest()).isEqualTo(digest);
    }
  }
}
