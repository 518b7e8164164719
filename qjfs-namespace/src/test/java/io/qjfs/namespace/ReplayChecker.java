package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.NamespaceView;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Random;

/** Replays a store's edits in compacted groups, as a standby does, and requires the same state. */
final class ReplayChecker implements AutoCloseable {
  private static final int MEAN_GROUP_EDIT_COUNT = 500;

  private final NamespaceStore writer;
  private final NamespaceStore replica;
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

  private void replayAndCompare() {
    replica.replayEdits(replica.compactEdits(ByteBuffer.wrap(pendingEdits.toByteArray())));
    pendingEdits.reset();
    long txid = writer.getPublishedTxid();
    assertThat(replica.sealVersion(txid))
        .as("digest after replay, txid=%d", txid)
        .isEqualTo(writer.getPublishedDigest());
    replica.publish(txid);
    assertThat(replica.getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY))
        .isEqualTo(writer.getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY));
  }

  @Override
  public void close() {
    try (replica) {
      replayAndCompare();
    }
  }
}
