package io.qjfs.store;

import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupt edits and chunks either fail with a clear error or leave a consistent namespace. */
class DecoderFuzzTest {
  @AutoClose private final NamespaceStore store = createStore();
  private final NamespaceModel model = new NamespaceModel();

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void corruptEditThrowsOnlyFormatErrorAndRollsBack(long seed) throws IOException {
    Random random = new Random(seed);
    RandomEditGenerator generator = populateStore(random);
    long usedBytes = store.getUsedBytes();
    int rejectedCount = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] edit = generator.generateEdit(model.copyModel(), store.getLatestView());
      try {
        store.apply(ByteBuffer.wrap(corruptBytes(edit, random)));
      } catch (StoreFormatException e) {
        rejectedCount++;
      }
      store.rollback();
    }
    assertThat(rejectedCount).isGreaterThan(1000);
    assertThat(store.getUsedBytes()).isEqualTo(usedBytes);
    model.assertMatches(store.getLatestView());
    saveChunks();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void corruptCheckpointIsRejectedOrLoadsSameNamespace(long seed) throws IOException {
    Random random = new Random(seed);
    populateStore(random);
    List<Chunk> validChunks = saveChunks();
    int rejectedCount = 0;
    for (int i = 0; i < 600; i++) {
      List<Chunk> chunks = new ArrayList<>(validChunks);
      Chunk chunk = chunks.remove(random.nextInt(chunks.size()));
      switch (random.nextInt(10)) {
        case 0 -> {}
        case 1 -> chunks.addAll(List.of(chunk, chunk));
        case 2 -> chunks.add(new Chunk(random.nextInt(4), chunk.bytes()));
        default -> chunks.add(new Chunk(chunk.type(), corruptBytes(chunk.bytes(), random)));
      }
      NamespaceLoader loader = StoreFixtures.createLoader(100, BlockListener.NONE);
      try (NamespaceStore loaded = StoreFixtures.loadChunks(loader, chunks, 0)) {
        model.assertMatches(loaded.getLatestView());
      } catch (IOException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(500);
  }

  private RandomEditGenerator populateStore(Random random) {
    var generator = new RandomEditGenerator(random);
    for (int i = 0; i < 100; i++) {
      store.apply(ByteBuffer.wrap(generator.generateEdit(model, store.getLatestView())));
    }
    commitVersion(store);
    return generator;
  }

  private List<Chunk> saveChunks() throws IOException {
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      return StoreFixtures.saveChunks(snapshot, 100);
    }
  }

  private static byte[] corruptBytes(byte[] original, Random random) {
    if (original.length == 0 || random.nextInt(20) == 0) {
      return RandomEditGenerator.generateBytes(random, random.nextInt(40));
    }
    int index = random.nextInt(Math.min(original.length, 8 << random.nextInt(8)));
    if (random.nextInt(10) == 0) {
      return Arrays.copyOf(original, index);
    }
    byte[] bytes = original.clone();
    switch (random.nextInt(3)) {
      case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
      case 1 -> bytes[index] = (byte) random.nextInt(36);
      default ->
          Arrays.fill(
              bytes, index, Math.min(bytes.length, index + 1 + random.nextInt(10)), (byte) -1);
    }
    return bytes;
  }
}
