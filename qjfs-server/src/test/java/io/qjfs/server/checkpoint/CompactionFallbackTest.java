package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.CompactionPolicy;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server catches up although its edit compactor is defective. */
class CompactionFallbackTest {
  private static final int LAGGING_EDITS = CompactionPolicy.MIN_LAGGING_EDITS;

  @TempDir private Path dataDirectory;
  private final RebuildRequests rebuildRequests = new RebuildRequests();

  @Test
  void correctCompactorReproducesDigest() throws IOException {
    assertThat(replayEdits(createPolicy(), LAGGING_EDITS, UnaryOperator.identity())).isTrue();
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void currentStandbyDoesNotCompact() throws IOException {
    assertThat(replayEdits(createPolicy(), LAGGING_EDITS - 1, this::failCompaction)).isTrue();
  }

  @Test
  void rebuildAfterDigestMismatchDoesNotCompact() throws IOException {
    CompactionPolicy policy = createPolicy();
    assertThat(replayEdits(policy, LAGGING_EDITS, edits -> edits.limit(0))).isFalse();
    rebuildRequests.onDigestMismatch(new StateVersion(LAGGING_EDITS, 0));
    assertThat(replayEdits(policy, LAGGING_EDITS, edits -> edits.limit(0))).isTrue();
  }

  @Test
  void onlyFirstStartAfterReplayFailureDoesNotCompact() throws IOException {
    CompactionPolicy policy = createPolicy();
    assertThatThrownBy(() -> replayEdits(policy, LAGGING_EDITS, this::failCompaction))
        .hasMessageContaining("Injected compaction failure");
    assertThat(replayEdits(createPolicy(), LAGGING_EDITS, this::failCompaction)).isTrue();
    assertThat(createPolicy().shouldCompact(LAGGING_EDITS)).isTrue();
  }

  private CompactionPolicy createPolicy() throws IOException {
    return new CompactionFallback(dataDirectory, rebuildRequests);
  }

  private ByteBuffer failCompaction(ByteBuffer primitives) {
    throw new IllegalStateException("Injected compaction failure: primitives=" + primitives);
  }

  /** Replays one group into an empty state. Returns whether its digest equals the writer's. */
  private static boolean replayEdits(
      CompactionPolicy policy, int editCount, UnaryOperator<ByteBuffer> compactorFault) {
    try (ReplicatedState active = createState(compactorFault);
        ReplicatedState standby = createState(compactorFault)) {
      var writer = new BatchWriter(active);
      writer.beginBatch(0);
      for (int index = 0; index < editCount; index++) {
        EditBuilder edit = new EditBuilder().reset(active.getStore().getLatestView());
        edit.raiseCounters(100_000L + index, 0, 0);
        writer.addEdit(edit.getPrimitives());
      }
      Batch batch = Batch.encode(1, 1, editCount, writer.sealBatch().payload());
      standby.setCompactionPolicy(policy);
      standby.replayBatches(standby.prepareReplay(List.of(batch)));
      return standby.publishReplayedBatches();
    }
  }

  private static ReplicatedState createState(UnaryOperator<ByteBuffer> compactorFault) {
    NamespaceStore store =
        NamespaceStore.createEmpty(
            1 << 26, BlockListener.NONE, new InodeAttributes("root", "root", 0755, 0, 0));
    Object faultyStore =
        Proxy.newProxyInstance(
            NamespaceStore.class.getClassLoader(),
            new Class<?>[] {NamespaceStore.class},
            (_, method, arguments) ->
                method.getName().equals("compactEdits")
                    ? store.compactEdits(compactorFault.apply((ByteBuffer) arguments[0]))
                    : method.invoke(store, arguments));
    return new ReplicatedState(
        (NamespaceStore) faultyStore, new RetryTable(new RetryLimits(4, 100, 1000)));
  }
}
