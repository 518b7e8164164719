package io.qjfs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.FeatureLevelRecord;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.NamespaceReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random edits, seals, publications, rollbacks, reads, snapshots and loads against a model. A
 * replica with another memory layout replays the committed edits and must reach the same digests.
 */
class NamespaceStoreModelTest {
  private static final int STEP_COUNT = 1500;

  private record SealedVersion(long txid, long digest, NamespaceModel model, List<byte[]> edits) {}

  private record Pin(NamespaceSnapshot snapshot, SealedVersion version) {}

  private final RecordingBlockListener listener = new RecordingBlockListener();
  private final ArrayDeque<SealedVersion> unpublished = new ArrayDeque<>();
  private final List<SealedVersion> committed = new ArrayList<>();
  private final List<Pin> pins = new ArrayList<>();
  private List<byte[]> unsealedEdits = new ArrayList<>();
  private NamespaceModel model = new NamespaceModel();
  private NamespaceStore replica =
      NamespaceStore.createEmpty(
          StoreFixtures.MEMORY_LIMIT_BYTES,
          new RecordingBlockListener(),
          StoreFixtures.DIRECTORY_ATTRIBUTES);
  private NamespaceStore store;
  private NamespaceStore imageCopy;
  private Random random;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("qjfs.store.seeds", 20));
  }

  @AfterEach
  void closeStores() {
    pins.forEach(pin -> pin.snapshot.close());
    store.close();
    replica.close();
    if (imageCopy != null) {
      imageCopy.close();
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void matchesModelUnderRandomOperations(long seed) throws IOException {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    store =
        StoreLoader.loadEmptyNamespace(createLoader(listener), StoreFixtures.DIRECTORY_ATTRIBUTES);
    committed.add(new SealedVersion(0, store.getPublishedDigest(), model.copyModel(), List.of()));
    long emptyBytes = store.getUsedBytes();
    List<Long> emptyCharges = StoreFixtures.listCharges(store);
    var generator = new RandomEditGenerator(random);
    try (NamespaceReader reader = store.newReader()) {
      NamespaceView readerView = reader.beginRead();
      SealedVersion readerVersion = committed.getLast();
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step >= STEP_COUNT / 2
            && store.getLatestView().getFeatureLevel() == FeatureLevel.BASE) {
          raiseFeatureLevel();
        }
        int choice = random.nextInt(300);
        if (choice < 255) {
          unsealedEdits.add(generator.generateEdit(model, store.getLatestView()));
          store.apply(ByteBuffer.wrap(unsealedEdits.getLast()));
        } else if (choice < 275) {
          sealVersion();
        } else if (choice < 291) {
          publishVersions(1 + random.nextInt(3));
        } else if (choice < 293) {
          rollBack();
        } else if (choice < 294) {
          model.assertMatches(store.getLatestView());
        } else if (choice < 296) {
          readerVersion.model.assertMatches(readerView);
          reader.end();
          readerView = reader.beginRead();
          readerVersion = committed.getLast();
          assertThat(reader.getTxid()).isEqualTo(readerVersion.txid);
        } else if (choice < 298 || pins.isEmpty()) {
          pins.add(new Pin(store.pinSnapshot(), committed.getLast()));
        } else {
          rebuildReplica(pins.remove(random.nextInt(pins.size())));
        }
      }
    }
    replayOnReplica();
    committed.getLast().model.assertMatches(replica.getLatestView());
    rollBack();
    assertThat(StoreFixtures.listCharges(replica)).isEqualTo(StoreFixtures.listCharges(store));
    if (imageCopy != null) {
      assertThat(StoreFixtures.listCharges(imageCopy)).isEqualTo(StoreFixtures.listCharges(store));
      committed.getLast().model.assertMatches(imageCopy.getLatestView());
      removeEverything(imageCopy);
      assertThat(imageCopy.getUsedBytes()).isEqualTo(emptyBytes);
    }
    removeEverything(store);
    assertThat(StoreFixtures.listCharges(store)).isEqualTo(emptyCharges);
    assertThat(listener.blocks).isEmpty();
    assertThat(store.getUsedBytes()).isEqualTo(emptyBytes);
  }

  /** Half of the stores have dictionaries that fill up at once. */
  private NamespaceLoader createLoader(BlockListener blockListener) {
    return StoreFixtures.createLoader(
        random.nextBoolean() ? 6 : Tables.MAX_ATTRIBUTES_INDEX, blockListener);
  }

  /** The earlier snapshots are written in the previous checkpoint format. */
  private void raiseFeatureLevel() {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    edit.setFeatureLevel(FeatureLevel.LATEST);
    model.records.put(
        StoreFixtures.toBytes("\0featureLevel"),
        FeatureLevelRecord.encodeValue(FeatureLevel.LATEST));
    unsealedEdits.add(StoreFixtures.copyBytes(edit.getPrimitives()));
    store.apply(edit.getPrimitives());
  }

  private void sealVersion() {
    long txid = committed.size() + unpublished.size();
    unpublished.add(
        new SealedVersion(txid, store.sealVersion(txid), model.copyModel(), unsealedEdits));
    unsealedEdits = new ArrayList<>();
  }

  private void publishVersions(int count) {
    for (int i = 0; i < count && !unpublished.isEmpty(); i++) {
      committed.add(unpublished.removeFirst());
    }
    store.publishVersion(committed.getLast().txid);
    assertThat(store.getPublishedDigest()).isEqualTo(committed.getLast().digest);
    if (random.nextInt(5) == 0) {
      assertBlocks(store, listener, committed.getLast().model);
      replayOnReplica();
    }
  }

  private void rollBack() {
    store.rollback();
    unpublished.clear();
    unsealedEdits.clear();
    model = committed.getLast().model.copyModel();
  }

  private void replayOnReplica() {
    replayEdits(replica);
    if (imageCopy != null) {
      replayEdits(imageCopy);
    }
  }

  private void copyImage(Pin pin) throws IOException {
    var chunks = StoreFixtures.saveImage(pin.snapshot, 2, 64 << random.nextInt(12));
    Collections.shuffle(chunks, random);
    if (imageCopy != null) {
      imageCopy.close();
    }
    var indexSizes =
        new BlockListener() {
          @Override
          public int getIndexBytesPerBlock(int replication) {
            return listener.getIndexBytesPerBlock(replication);
          }
        };
    imageCopy =
        StoreFixtures.loadChunks(
            StoreFixtures.createImageLoader(Tables.MAX_ATTRIBUTES_INDEX, indexSizes),
            chunks,
            pin.version.txid);
    try (NamespaceReader reader = imageCopy.newReader()) {
      NamespaceView copiedView = reader.beginRead();
      assertThat(imageCopy.getLatestView().getHeightBound(NamespaceView.ROOT_DIRECTORY))
          .isEqualTo(pin.version.model.root.computeHeight());
      replayEdits(imageCopy);
      pin.version.model.assertMatches(copiedView);
    }
  }

  private void replayEdits(NamespaceStore replica) {
    var edits = new ByteArrayOutputStream();
    for (int txid = (int) replica.getPublishedTxid() + 1; txid < committed.size(); txid++) {
      for (byte[] edit : committed.get(txid).edits) {
        edits.writeBytes(edit);
      }
    }
    replica.replayEdits(replica.compactEdits(ByteBuffer.wrap(edits.toByteArray())));
    assertThat(replica.sealVersion(committed.getLast().txid)).isEqualTo(committed.getLast().digest);
    replica.publishVersion(committed.getLast().txid);
  }

  private void rebuildReplica(Pin pin) throws IOException {
    assertThat(pin.snapshot.getDigest()).isEqualTo(pin.version.digest);
    var chunks = StoreFixtures.saveChunks(pin.snapshot, 2 << random.nextInt(16));
    copyImage(pin);
    pin.snapshot.close();
    Collections.shuffle(chunks, random);
    replica.close();
    var replicaListener = new RecordingBlockListener();
    replica = StoreFixtures.loadChunks(createLoader(replicaListener), chunks, pin.version.txid);
    pin.version.model.assertMatches(replica.getLatestView());
    assertBlocks(replica, replicaListener, pin.version.model);
    replayOnReplica();
  }

  private static void assertBlocks(
      NamespaceStore store, RecordingBlockListener listener, NamespaceModel expected) {
    try (NamespaceReader reader = store.newReader()) {
      assertEquals(reader.beginRead().getBlockCount(), listener.blocks.size());
      assertTrue(listener.blocks.entrySet().containsAll(expected.collectBlocks().entrySet()));
    }
  }

  private void removeEverything(NamespaceStore store) {
    rollBack();
    pins.forEach(pin -> pin.snapshot.close());
    for (byte[] name : model.root.children.keySet()) {
      StoreFixtures.removeInode(store, NamespaceView.ROOT_DIRECTORY, StoreFixtures.toText(name));
    }
    NamespaceView view = store.getLatestView();
    Inode root = new Inode();
    view.readDirectory(NamespaceView.ROOT_DIRECTORY, root);
    StoreFixtures.applyEdit(
        store,
        edit -> {
          edit.setAttributes(root, StoreFixtures.DIRECTORY_ATTRIBUTES);
          edit.setExtension(root, EditBuilder.NO_EXTENSION);
          edit.setTimes(root, 0, 0);
          edit.freeDetached(Integer.MAX_VALUE);
          for (RecordType type : NamespaceModel.RECORD_TYPES) {
            view.forEachRecord(type, (key, _) -> edit.removeRecord(type, key));
          }
        });
    // Each publication frees a bounded number of the nodes that snapshots retained.
    for (int i = 0; i < 20; i++) {
      StoreFixtures.commitVersion(store);
    }
  }
}
