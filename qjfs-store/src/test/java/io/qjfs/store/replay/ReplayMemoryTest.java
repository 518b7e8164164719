package io.qjfs.store.replay;

import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.edit.EditApplier;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.version.LatestVersion;
import java.lang.ref.WeakReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap that a replay needs does not grow with the size of the files that its edits name. */
class ReplayMemoryTest {
  private static final int BLOCK_COUNT = 10_000;

  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();

  private Inode file;

  @BeforeEach
  void addLargeFile() {
    StoreFixtures.addClosedFile(store, ROOT_DIRECTORY, "file", BLOCK_COUNT);
    file = findInode(store, ROOT_DIRECTORY, "file");
    StoreFixtures.applyEdit(store, edit -> edit.setExtension(file, new byte[500_000]));
    StoreFixtures.commitVersion(store);
  }

  @Test
  void largeFileIsMovedWithinTheTables() {
    CompactedEdits edits = replayEdit(edit -> edit.move(file, ROOT_DIRECTORY, toBytes("new"), 1));
    assertThat(edits.stagedFiles.values).containsOnlyNulls();
    assertThat(findInode(store, ROOT_DIRECTORY, "new").getBlockCount()).isEqualTo(BLOCK_COUNT);
  }

  @Test
  void closedFileIsReleasedBeforeItsVersionIsPublished() {
    replayEdit(edit -> edit.openFile(file, Bytes.EMPTY, Bytes.EMPTY));
    var extension = new WeakReference<>(findInode(store, ROOT_DIRECTORY, "file").getExtension());
    replayEdit(
        edit -> {
          edit.closeFile(file.getId(), 1);
          edit.openFile(file, Bytes.EMPTY, Bytes.EMPTY);
          edit.closeFile(file.getId(), 2);
        });
    System.gc();
    assertThat(extension.refersTo(null)).isTrue();
  }

  @Test
  void replayStopsToDeliverBlockEvents() {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    for (int replication = 4; replication < 100; replication++) {
      edit.setAttributes(file, FILE_ATTRIBUTES.withReplication(replication));
    }
    var latest = (LatestVersion) store.getLatestView();
    new EditApplier(latest, new FileStager(latest))
        .applyPrimitives(edit.getPrimitives().array(), 0, edit.getSizeBytes(), true);
    assertThat(store.getMemoryUsage().getUnpublishedBytes()).isBetween(1L, 2L << 20);

    store.rollback();
    store.replayEdits(store.compactEdits(edit.getPrimitives()));
    assertThat(findInode(store, ROOT_DIRECTORY, "file").getAttributes().getReplication())
        .isEqualTo(99);
  }

  @Test
  void plainReplayDeliversBlockEventsAfterEachEdit() {
    for (int replication = 4; replication < 100; replication++) {
      EditBuilder edit = new EditBuilder().reset(store.getLatestView());
      edit.setAttributes(file, FILE_ATTRIBUTES.withReplication(replication));
      store.applyCommittedEdit(edit.getPrimitives());
    }
    assertThat(store.getMemoryUsage().getUnpublishedBytes()).isLessThan(2L << 20);
    assertThat(findInode(store, ROOT_DIRECTORY, "file").getAttributes().getReplication())
        .isEqualTo(99);
  }

  private CompactedEdits replayEdit(Consumer<EditBuilder> primitives) {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    primitives.accept(edit);
    CompactedEdits edits = store.compactEdits(edit.getPrimitives());
    store.replayEdits(edits);
    return edits;
  }
}
