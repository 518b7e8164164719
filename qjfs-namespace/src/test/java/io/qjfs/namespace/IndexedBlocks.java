package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The blocks that a store has reported. Fails on an event that contradicts the earlier ones. */
public final class IndexedBlocks implements BlockListener {
  public record State(
      long generationStamp, long length, int replication, long recoveryId, boolean isComplete) {}

  public final Map<Long, State> states = new ConcurrentHashMap<>();

  @Override
  public int getIndexBytesPerBlock(int replication) {
    return 4 * replication;
  }

  @Override
  public void onBlockAdded(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    assertThat(putBlock(blockId, stamp, length, replication, construction)).isNull();
  }

  @Override
  public void onBlockChanged(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    assertThat(putBlock(blockId, stamp, length, replication, construction)).isNotNull();
  }

  @Override
  public void onBlockRemoved(long blockId, long stamp) {
    assertThat(states.remove(blockId).generationStamp()).isEqualTo(stamp);
  }

  private State putBlock(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    return states.put(
        blockId,
        new State(
            stamp,
            length,
            replication,
            construction == null ? 0 : construction.recoveryId(),
            construction == null));
  }
}
