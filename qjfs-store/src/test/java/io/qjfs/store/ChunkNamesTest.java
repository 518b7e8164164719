package io.qjfs.store;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkNamesTest {
  private static final int FILE_COUNT = 3000;
  private static final int CHUNK_BYTES = 20_000;

  /** With 4 attribute sets, the loading store has room for one template. */
  @ParameterizedTest(name = "maxAttributesCount={0}")
  @ValueSource(ints = {4, 1000})
  void namesWithTemplatesAreCompactAndLoadUnchanged(int maxAttributesCount) throws IOException {
    List<String> patterns =
        List.of("sample-%04d-%08x.fastq.gz", "\u00e9%05d%08x", "x".repeat(243) + "%04d%08x");
    Random random = new Random(1);
    List<String> names = new ArrayList<>(List.of("unique"));
    for (int i = 0; i < FILE_COUNT; i++) {
      names.add(patterns.get(i % patterns.size()).formatted(i, random.nextInt()));
    }
    List<Chunk> chunks;
    try (NamespaceStore store = StoreFixtures.createStore()) {
      names.forEach(name -> StoreFixtures.addClosedFile(store, ROOT_DIRECTORY, name, 0));
      StoreFixtures.commitVersion(store);
      try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
        chunks = StoreFixtures.saveChunks(snapshot, CHUNK_BYTES);
      }
    }
    // A value takes 4 to 5 bytes, a template index 1, and the digits 6 or 7.
    assertThat(chunks.stream().mapToInt(chunk -> chunk.bytes().length).sum())
        .isLessThan(13 * FILE_COUNT);

    NamespaceLoader loader = StoreFixtures.createLoader(maxAttributesCount, BlockListener.NONE);
    try (NamespaceStore loaded = StoreFixtures.loadChunks(loader, chunks, 0)) {
      names.forEach(name -> StoreFixtures.findInode(loaded, ROOT_DIRECTORY, name));
    }
  }
}
