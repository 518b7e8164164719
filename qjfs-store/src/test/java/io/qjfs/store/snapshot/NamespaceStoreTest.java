package io.qjfs.store.snapshot;

import static io.qjfs.store.StoreFixtures.BLOCK_SIZE;
import static io.qjfs.store.StoreFixtures.DIRECTORY_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.addDirectory;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.createStore;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.removeInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static io.qjfs.store.inode.RecordType.DELEGATION_TOKEN;
import static io.qjfs.store.inode.RecordType.SETTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.common.ChunkSink;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.RecordingBlockListener;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.NamespaceReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NamespaceStoreTest {
  private final RecordingBlockListener listener = new RecordingBlockListener();

  @AutoClose
  private final NamespaceStore store =
      NamespaceStore.createEmpty(StoreFixtures.MEMORY_LIMIT_BYTES, listener, DIRECTORY_ATTRIBUTES);

  private final NamespaceView view = store.getLatestView();

  @Test
  void findsPreviouslyAbsentRecordAfterPutAndAfterRollback() {
    byte[] key = {1};
    assertThat(view.getRecord(SETTING, key)).isNull();
    applyEdit(store, edit -> edit.putRecord(SETTING, key, key));
    assertThat(view.getRecord(SETTING, key)).isEqualTo(key);
    assertThat(view.getRecord(DELEGATION_TOKEN, key)).isNull();
    assertThat(view.getRecord(SETTING, key)).isEqualTo(key);
    commitVersion(store);

    applyEdit(store, edit -> edit.removeRecord(SETTING, key));
    assertThat(view.getRecord(SETTING, key)).isNull();
    store.rollback();
    assertThat(view.getRecord(SETTING, key)).isEqualTo(key);
  }

  @Test
  void loadComputesHeights() throws IOException {
    int top = addDirectory(store, ROOT_DIRECTORY, "top");
    addDirectory(store, addDirectory(store, top, "deep"), "leaf");
    addDirectory(store, top, "shallow");
    commitVersion(store);
    try (NamespaceSnapshot snapshot = store.pinSnapshot();
        NamespaceStore loaded =
            StoreFixtures.loadChunks(
                StoreFixtures.createLoader(100, BlockListener.NONE),
                StoreFixtures.saveChunks(snapshot, 1 << 20),
                snapshot.getTxid())) {
      assertThat(loaded.getLatestView().getHeightBound(top)).isEqualTo(2);
      assertThat(loaded.getLatestView().getHeightBound(ROOT_DIRECTORY)).isEqualTo(3);
    }
  }

  @Test
  void storesFileWithMaximumBlockCount() {
    addClosedFile(store, ROOT_DIRECTORY, "large", 10_000);
    assertThat(listener.blocks).isEmpty();
    commitVersion(store);

    Inode file = findInode(store, ROOT_DIRECTORY, "large");
    assertThat(file.getLength()).isEqualTo(10_000 * BLOCK_SIZE);
    assertThat(file.getBlockId(9_999)).isEqualTo(10_000);
    assertThat(listener.blocks).hasSize(10_000);
  }

  @Test
  void removedSubtreeHidesOpenFilesAtOnceAndIsFreedIncrementally() {
    int top = addDirectory(store, ROOT_DIRECTORY, "top");
    int nested = addDirectory(store, top, "nested");
    for (int i = 0; i < 1000; i++) {
      addClosedFile(store, nested, "file" + i, 1);
    }
    Inode file = findInode(store, nested, "file0");
    applyEdit(store, edit -> edit.openFile(file, toBytes("client"), Bytes.EMPTY));
    assertThat(view.getPath(nested)).isEqualTo("/top/nested");

    removeInode(store, ROOT_DIRECTORY, "top");
    assertThat(view.readOpenFile(file.getId(), new Inode())).isFalse();
    assertThat(view.getSummary(ROOT_DIRECTORY)).isEqualTo(new Summary(0, 1, 0, 0));

    int editCount = 0;
    for (; view.hasDetachedDirectories(); editCount++) {
      applyEdit(store, edit -> edit.freeDetached(100));
    }
    commitVersion(store);
    assertThat(editCount).isEqualTo(19);
    assertThat(listener.blocks).isEmpty();
    assertThat(view.getOpenFileCount()).isZero();
  }

  @Test
  void summariesStayExactWhenDirectoryMovesWithPendingDeltas() {
    int[] parents = {
      addDirectory(store, ROOT_DIRECTORY, "a"), addDirectory(store, ROOT_DIRECTORY, "b")
    };
    int moved = addDirectory(store, parents[0], "moved");
    List<Integer> others = new ArrayList<>();
    // Covers every fill level of the summary buffer at the time of the move.
    for (int round = 1; round <= 150; round++) {
      view.getSummary(ROOT_DIRECTORY);
      addClosedFile(store, moved, "file" + round, 0);
      for (int other : others) {
        addClosedFile(store, other, "file" + round, 0);
      }
      int source = parents[(round + 1) % 2];
      int target = parents[round % 2];
      applyEdit(
          store, edit -> edit.move(findInode(store, source, "moved"), target, toBytes("moved"), 1));
      assertEquals(0, view.getSummary(source).fileCount());
      assertEquals(round, view.getSummary(target).fileCount());
      others.add(addDirectory(store, ROOT_DIRECTORY, "other" + round));
    }
  }

  @Test
  void reusesLowestFreeDirectoryNumber() {
    for (int number = 2; number < 10_000; number++) {
      assertEquals(number, addDirectory(store, ROOT_DIRECTORY, "directory" + number));
    }
    removeInode(store, ROOT_DIRECTORY, "directory9000");
    removeInode(store, ROOT_DIRECTORY, "directory5000");

    assertThat(addDirectory(store, ROOT_DIRECTORY, "a")).isEqualTo(5000);
    assertThat(addDirectory(store, ROOT_DIRECTORY, "b")).isEqualTo(9000);
    assertThat(addDirectory(store, ROOT_DIRECTORY, "c")).isEqualTo(10_000);
  }

  @Test
  void detectsEveryChangeThatAffectsPathResolution() {
    List<BiConsumer<EditBuilder, Inode>> changes =
        List.of(
            (edit, inode) -> edit.setAttributes(inode, DIRECTORY_ATTRIBUTES.withPermission(0)),
            (edit, inode) -> edit.setExtension(inode, toBytes("acl")),
            (edit, inode) -> edit.move(inode, ROOT_DIRECTORY, toBytes("moved"), 1),
            (edit, inode) -> edit.remove(inode, 1));
    for (int i = 0; i < changes.size(); i++) {
      int directory = addDirectory(store, ROOT_DIRECTORY, "directory" + i);
      commitVersion(store);
      long version;
      try (NamespaceReader reader = store.newReader()) {
        version = reader.beginRead().getVersion();
      }
      addClosedFile(store, directory, "file", 1);
      assertThat(view.isDirectoryUnchanged(directory, version)).isTrue();

      var change = changes.get(i);
      Inode inode = findInode(store, ROOT_DIRECTORY, "directory" + i);
      applyEdit(store, edit -> change.accept(edit, inode));
      assertThat(view.isDirectoryUnchanged(directory, version)).isFalse();
    }
  }

  @Test
  void rejectsVersionOfAnotherStore() {
    try (NamespaceStore other = createStore()) {
      assertThat(view.isDirectoryUnchanged(ROOT_DIRECTORY, other.getLatestView().getVersion()))
          .isFalse();
    }
  }

  @Test
  void digestCoversEveryField() {
    int directory = addDirectory(store, ROOT_DIRECTORY, "directory");
    addClosedFile(store, ROOT_DIRECTORY, "file", 1);
    applyEdit(store, edit -> edit.raiseCounters(0, 0, 2000));
    Inode directoryInode = findInode(store, ROOT_DIRECTORY, "directory");
    var recovery = BlockConstruction.State.UNDER_RECOVERY;
    long[] targets = {2};
    List<BiConsumer<EditBuilder, Inode>> changes =
        List.of(
            (edit, _) -> edit.setAttributes(directoryInode, FILE_ATTRIBUTES),
            (edit, _) -> edit.setTimes(directoryInode, 2, 0),
            (edit, _) -> edit.setTimes(directoryInode, 2, 2),
            (edit, _) -> edit.setExtension(directoryInode, new byte[1]),
            (edit, file) -> edit.setAttributes(file, FILE_ATTRIBUTES.withOwnership("a", "b")),
            (edit, file) -> edit.setAttributes(file, FILE_ATTRIBUTES.withReplication(2)),
            (edit, file) -> edit.setTimes(file, 2, 1),
            (edit, file) -> edit.setTimes(file, 2, 2),
            (edit, file) -> edit.setExtension(file, new byte[1]),
            (edit, file) -> edit.openFile(file, Bytes.EMPTY, Bytes.EMPTY),
            (edit, file) -> edit.openFile(file, new byte[1], Bytes.EMPTY),
            (edit, file) -> edit.openFile(file, new byte[1], new byte[1]),
            (edit, file) -> edit.updateLastBlock(file.id, 1002, BLOCK_SIZE, null),
            (edit, file) -> edit.updateLastBlock(file.id, 1002, 1, null),
            (edit, file) -> edit.updateLastBlock(file.id, 1002, 1, BlockConstruction.ofTargets(1)),
            (edit, file) -> edit.updateLastBlock(file.id, 1002, 1, BlockConstruction.ofTargets(2)),
            (edit, file) ->
                edit.updateLastBlock(file.id, 1002, 1, new BlockConstruction(recovery, 0, targets)),
            (edit, file) ->
                edit.updateLastBlock(file.id, 1002, 1, new BlockConstruction(recovery, 1, targets)),
            (edit, _) -> edit.putRecord(DELEGATION_TOKEN, Bytes.EMPTY, Bytes.EMPTY),
            (edit, _) -> edit.putRecord(DELEGATION_TOKEN, Bytes.EMPTY, new byte[1]),
            (edit, _) -> edit.raiseCounters(1 << 20, 0, 0),
            (edit, _) -> edit.raiseCounters(0, 1 << 20, 0),
            (edit, _) -> edit.raiseCounters(0, 0, 1 << 20),
            (edit, file) -> edit.move(file, directory, toBytes("file"), 0));
    Set<Long> digests = new HashSet<>(Set.of(commitVersion(store)));
    for (var change : changes) {
      applyEdit(store, edit -> change.accept(edit, findInode(store, ROOT_DIRECTORY, "file")));
      assertTrue(digests.add(commitVersion(store)), "changeIndex=" + changes.indexOf(change));
    }
    // Journals and checkpoints hold digests, so changing this value needs a new format version.
    assertThat(store.getPublishedDigest()).isEqualTo(3531673831028390370L);
  }

  @Test
  void rejectsMoveBelowItself() {
    int nested = addDirectory(store, addDirectory(store, ROOT_DIRECTORY, "top"), "nested");
    Inode top = findInode(store, ROOT_DIRECTORY, "top");
    assertThatThrownBy(() -> applyEdit(store, edit -> edit.move(top, nested, toBytes("a"), 1)))
        .isInstanceOf(StoreFormatException.class);
  }

  @Test
  void closeLetsReaderAndSnapshotFinish() throws IOException {
    addClosedFile(store, ROOT_DIRECTORY, "file", 1);
    long digest = commitVersion(store);
    try (NamespaceReader reader = store.newReader();
        NamespaceSnapshot snapshot = store.pinSnapshot()) {
      NamespaceView published = reader.beginRead();
      store.close();
      assertThat(published.lookup(ROOT_DIRECTORY, toBytes("file"), new Inode())).isTrue();
      reader.end();
      assertThat(snapshot.writeChunks((_, _) -> {}, 2)).isEqualTo(digest);
      assertThatThrownBy(reader::beginRead).hasMessageContaining("closed");
    }
  }

  @Test
  void snapshotPropagatesSinkFailure() {
    ChunkSink failingSink =
        (_, _) -> {
          throw new IOException("No space left on device");
        };
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      assertThatThrownBy(() -> ((PinnedSnapshot) snapshot).writeChunks(failingSink, 3, 2))
          .isInstanceOf(IOException.class)
          .hasMessage("No space left on device");
    }
  }
}
