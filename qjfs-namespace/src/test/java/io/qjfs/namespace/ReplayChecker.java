package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.replay.CompactedEdits;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;

/** Replays a store's edits in compacted groups, as a standby does, and requires the same state. */
final class ReplayChecker implements AutoCloseable {
  private static final int MEAN_GROUP_EDIT_COUNT = 500;

  private final NamespaceStore writer;
  private NamespaceStore replica;
  private final ByteArrayOutputStream pendingEdits = new ByteArrayOutputStream();
  private final Random random = new Random(1);

  /** Takes ownership of {@code replica}, which has the state of {@code writer}. */
  ReplayChecker(NamespaceStore writer, NamespaceStore replica) {
    this.writer = writer;
    this.replica = replica;
  }

  /** Adds the edit that the writer has just published. */
  void addEdit(ByteBuffer primitives) {
    pendingEdits.write(
        primitives.array(),
        primitives.arrayOffset() + primitives.position(),
        primitives.remaining());
    if (random.nextInt(MEAN_GROUP_EDIT_COUNT) == 0) {
      replayAndCompare();
    }
  }

  void reloadReplica() throws IOException {
    replayAndCompare();
    try (NamespaceStore old = replica;
        NamespaceSnapshot pinned = old.pinSnapshot();
        NamespaceLoader loader = NamespaceStore.newLoader(1L << 30, new IndexedBlocks())) {
      pinned.writeChunks(loader, 1);
      replica = loader.finishLoad(pinned.getTxid(), 1);
    }
  }

  private void replayAndCompare() {
    ByteBuffer primitives = ByteBuffer.wrap(pendingEdits.toByteArray());
    CompactedEdits compacted = replica.compactEdits(primitives);
    if (replica.canReplay(compacted)) {
      replica.replayEdits(compacted);
    } else {
      replica.applyCommittedEdit(primitives);
    }
    pendingEdits.reset();
    long txid = writer.getPublishedTxid();
    assertThat(replica.sealVersion(txid))
        .as("digest after replay, txid=%d", txid)
        .isEqualTo(writer.getPublishedDigest());
    replica.publishVersion(txid);
    assertThat(replica.getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY))
        .isEqualTo(writer.getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY));
  }

  @Override
  public void close() {
    try (NamespaceStore _ = replica) {
      replayAndCompare();
    }
  }
}
