package io.qjfs.server.pipeline;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.EditBatch;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayHeapTest {
  private static final InodeAttributes ATTRIBUTES = new InodeAttributes("root", "root", 0755, 0, 0);
  private static final int DIRECTORY_COUNT = 300_000;

  @AutoClose private final PipelineFixture active = new PipelineFixture();
  @AutoClose private final PipelineFixture standby = new PipelineFixture();
  private final NamespaceView view = active.state.getStore().getLatestView();
  private final BatchWriter writer = new BatchWriter(active.state);
  private final List<Batch> batches = new ArrayList<>();

  /** A small subtree is freed by its removal, and a large one by later edits. */
  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "10000, false", "10000, true"})
  void replayOfDeletesDoesNotGrowTheUndoLog(int subtreeSize, boolean isCompacted) {
    int subtreeCount = DIRECTORY_COUNT / subtreeSize;
    for (int index = 0; index < subtreeCount; index++) {
      addSubtree(toName(index), subtreeSize);
    }
    replayBatches();
    for (int index = 0; index < subtreeCount; index++) {
      Inode subtree = new Inode();
      assertThat(view.lookup(ROOT_DIRECTORY, toName(index), subtree)).isTrue();
      commitEdit(edit -> edit.remove(subtree, 1));
    }
    while (view.hasDetachedDirectories()) {
      commitEdit(edit -> edit.freeDetached(2000));
    }
    assertBoundedReplay(isCompacted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayDoesNotRetainTheFilesThatItCloses(boolean isCompacted) {
    long firstId = view.getLastInodeId() + 1;
    int fileCount = 1000;
    var attributes = new InodeAttributes("root", "root", 0644, 1, 1 << 20);
    byte[] holder = new byte[1000];
    for (int index = 0; index < fileCount; index++) {
      byte[] name = toName(index);
      long inodeId = firstId + index;
      commitEdit(
          edit ->
              edit.addFile(
                  ROOT_DIRECTORY, name, inodeId, attributes, 1, new byte[16_000], holder, holder));
    }
    replayBatches();
    for (int index = 0; index < fileCount; index++) {
      long inodeId = firstId + index;
      commitEdit(edit -> edit.closeFile(inodeId, 2));
    }
    assertBoundedReplay(isCompacted);
  }

  /** Renames can build such a chain, and an open file at its end can still be written. */
  @ExpectedFailure("undo bytes of one deep change")
  void changeBelowDeeplyNestedDirectoriesRetainsBoundedHeap() {
    int[] deepest = {ROOT_DIRECTORY};
    commitEdit(
        edit -> {
          long inodeId = view.getLastInodeId();
          for (int depth = 0; depth < 10_000; depth++) {
            deepest[0] =
                edit.addDirectory(
                    deepest[0], toName(0), ++inodeId, ATTRIBUTES, 1, EditBuilder.NO_EXTENSION);
          }
        });
    EditBuilder edit = new EditBuilder().reset(view);
    edit.addDirectory(
        deepest[0], toName(0), view.getLastInodeId() + 1, ATTRIBUTES, 1, EditBuilder.NO_EXTENSION);
    writer.beginBatch(0);
    writer.addEdit(edit.getPrimitives());
    writer.sealBatch();
    assertThat(active.state.getStore().getMemoryUsage().getUndoBytes())
        .as("undo bytes of one deep change")
        .isLessThan(256L << 10);
  }

  private void assertBoundedReplay(boolean isCompacted) {
    standby.state.setCompactionPolicy(_ -> isCompacted);
    Runnable publishAction =
        () -> {
          assertThat(standby.state.getStore().getMemoryUsage().getUnpublishedBytes())
              .isLessThan(2L << 20);
          assertThat(standby.state.publishReplayedBatches()).isTrue();
        };
    standby.state.replayBatches(standby.state.prepareReplay(batches), publishAction);
    publishAction.run();
    assertThat(standby.state.getCommittedVersion()).isEqualTo(active.state.getCommittedVersion());
  }

  private void addSubtree(byte[] name, int subtreeSize) {
    commitEdit(
        edit -> {
          long inodeId = view.getLastInodeId();
          int parent =
              edit.addDirectory(
                  ROOT_DIRECTORY, name, ++inodeId, ATTRIBUTES, 1, EditBuilder.NO_EXTENSION);
          for (int index = 1; index < subtreeSize; index++) {
            edit.addDirectory(
                parent, toName(index), ++inodeId, ATTRIBUTES, 1, EditBuilder.NO_EXTENSION);
          }
        });
  }

  private void commitEdit(Consumer<EditBuilder> primitives) {
    EditBuilder edit = new EditBuilder().reset(view);
    primitives.accept(edit);
    writer.beginBatch(0);
    writer.addEdit(edit.getPrimitives());
    EditBatch batch = writer.sealBatch();
    active.state.commitBatches(batch.getLastTxid());
    batches.add(Batch.encode(1, batch.firstTxid(), 1, batch.payload()));
  }

  private void replayBatches() {
    standby.pipeline.onEdits(List.copyOf(batches));
    batches.clear();
    standby.runTasks();
    assertThat(standby.state.getCommittedVersion()).isEqualTo(active.state.getCommittedVersion());
  }

  private static byte[] toName(int index) {
    return Integer.toString(index).getBytes(UTF_8);
  }
}
