package io.qjfs.store.snapshot;

import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.FeatureLevel;
import io.qjfs.common.UnsupportedFeatureLevelException;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.StoreFixtures.Chunk;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.FeatureLevelRecord;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final byte[] FUTURE_LEVEL = {(byte) (FeatureLevel.LATEST.getNumber() + 1)};

  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();

  @Test
  void chunkVersionFollowsTheCommittedLevel() throws IOException {
    applyEdit(store, edit -> edit.setFeatureLevel(FeatureLevel.NODE_ADMINISTRATION));
    store.sealVersion(1);
    assertThat(saveChunks()).extracting(chunk -> chunk.bytes()[0]).containsOnly((byte) 2);

    store.publishVersion(1);

    List<Chunk> chunks = saveChunks();
    assertThat(chunks).extracting(chunk -> chunk.bytes()[0]).containsOnly((byte) 3);
    try (NamespaceStore loaded = StoreFixtures.loadChunks(createLoader(), chunks, 1)) {
      assertThat(loaded.getLatestView().getFeatureLevel())
          .isEqualTo(FeatureLevel.NODE_ADMINISTRATION);
    }
  }

  @Test
  void rollbackRestoresTheLevel() {
    commitVersion(store);
    applyEdit(store, edit -> edit.setFeatureLevel(FeatureLevel.LATEST));
    assertThat(store.getLatestView().getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);

    store.rollback();

    assertThat(store.getLatestView().getFeatureLevel()).isEqualTo(FeatureLevel.BASE);
  }

  @Test
  void recordTypeNeedsItsLevel() {
    byte[] key = {1};
    Consumer<EditBuilder> change = edit -> edit.putRecord(RecordType.EXCLUDE_RULE, key, key);
    assertThatThrownBy(() -> applyEdit(store, change)).hasMessageContaining("EXCLUDE_RULE");

    applyEdit(store, edit -> edit.setFeatureLevel(FeatureLevel.NODE_ADMINISTRATION));
    applyEdit(store, change);

    assertThat(store.getLatestView().getRecord(RecordType.EXCLUDE_RULE, key)).isEqualTo(key);
  }

  @Test
  void editOfALaterLevelIsRefused() {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    edit.setFeatureLevel(FeatureLevel.LATEST);
    ByteBuffer primitive = edit.getPrimitives();
    assertThat(primitive.get(0)).as("opcode that stops release 0.3.0").isEqualTo((byte) 36);
    primitive.put(primitive.limit() - 1, FUTURE_LEVEL);

    assertThatThrownBy(() -> store.replayEdits(store.compactEdits(primitive)))
        .isInstanceOf(UnsupportedFeatureLevelException.class)
        .hasMessageContaining("featureLevel=" + FUTURE_LEVEL[0]);
  }

  @Test
  void checkpointOfALaterLevelIsRefused() throws IOException {
    try (NamespaceLoader loader = createLoader()) {
      var writer = new NamespaceChunkWriter(loader);
      writer.beginDirectory(
          NamespaceView.ROOT_DIRECTORY,
          NamespaceView.ROOT_INODE_ID,
          StoreFixtures.DIRECTORY_ATTRIBUTES,
          0,
          0);
      writer.addRecords(
          List.of(new StoredRecord(RecordType.SETTING, FeatureLevelRecord.getKey(), FUTURE_LEVEL)));
      NamespaceChunkWriter.writeHeader(loader, List.of(writer.finishChunks()));

      assertThatThrownBy(() -> loader.finishLoad(1, 1))
          .isInstanceOf(UnsupportedFeatureLevelException.class);
    }
  }

  private List<Chunk> saveChunks() throws IOException {
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      return StoreFixtures.saveChunks(snapshot, 1024);
    }
  }

  private static NamespaceLoader createLoader() {
    return StoreFixtures.createLoader(100, BlockListener.NONE);
  }
}
