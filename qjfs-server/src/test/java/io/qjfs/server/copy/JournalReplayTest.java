package io.qjfs.server.copy;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.EditBatch;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class JournalReplayTest {
  private static final InodeAttributes ATTRIBUTES =
      new InodeAttributes("root", "root", 0755, 1, 1 << 20);

  @AutoClose private final ReplicatedState active = createState(createStore());
  private final BatchWriter writer = new BatchWriter(active);
  private final List<Batch> batches = new ArrayList<>();
  private long maxUnpublishedBytes;

  @Test
  void replayDoesNotRetainTheFilesThatItCloses() throws Exception {
    byte[] holder = new byte[1000];
    for (int index = 0; index < 1000; index++) {
      byte[] name = Integer.toString(index).getBytes(UTF_8);
      long inodeId = active.getStore().getLatestView().getLastInodeId() + 1;
      commitEdit(
          edit ->
              edit.addFile(
                  ROOT_DIRECTORY, name, inodeId, ATTRIBUTES, 1, new byte[16_000], holder, holder));
    }
    try (ReplicatedState state = createState(observeVersions(createStore()))) {
      replayBatches(state);
      long lastInodeId = active.getStore().getLatestView().getLastInodeId();
      for (int index = 0; index < 1000; index++) {
        long inodeId = lastInodeId - index;
        commitEdit(edit -> edit.closeFile(inodeId, 2));
      }
      maxUnpublishedBytes = 0;
      replayBatches(state);
    }
    assertThat(maxUnpublishedBytes).isBetween(1L, 2L << 20);
  }

  private void replayBatches(ReplicatedState state) throws Exception {
    var replay = new JournalReplay(active.getCommittedVersion().txid(), Duration.ofMinutes(1));
    replay.onEdits(List.copyOf(batches));
    batches.clear();
    replay.replayEdits(state, _ -> {});
    assertThat(state.getCommittedVersion()).isEqualTo(active.getCommittedVersion());
  }

  private void commitEdit(Consumer<EditBuilder> primitives) {
    EditBuilder edit = new EditBuilder().reset(active.getStore().getLatestView());
    primitives.accept(edit);
    writer.beginBatch(0);
    writer.addEdit(edit.getPrimitives());
    EditBatch batch = writer.sealBatch();
    active.commitBatches(batch.getLastTxid());
    batches.add(Batch.encode(1, batch.firstTxid(), 1, batch.payload()));
  }

  private NamespaceStore observeVersions(NamespaceStore store) {
    return (NamespaceStore)
        Proxy.newProxyInstance(
            NamespaceStore.class.getClassLoader(),
            new Class<?>[] {NamespaceStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("sealVersion")) {
                maxUnpublishedBytes =
                    Math.max(maxUnpublishedBytes, store.getMemoryUsage().getUnpublishedBytes());
              }
              return method.invoke(store, arguments);
            });
  }

  private static NamespaceStore createStore() {
    return NamespaceStore.createEmpty(1L << 30, BlockListener.NONE, ATTRIBUTES);
  }

  private static ReplicatedState createState(NamespaceStore store) {
    return new ReplicatedState(store, new RetryTable(RetryLimits.DEFAULT));
  }
}
