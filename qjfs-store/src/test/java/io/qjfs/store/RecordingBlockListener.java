package io.qjfs.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Builds a block map from events, and fails on an event that contradicts the map. */
public final class RecordingBlockListener implements BlockListener {
  record State(long generationStamp, long length, int replication, String construction) {}

  public final Map<Long, State> blocks = new ConcurrentHashMap<>();
  public final Queue<String> events = new ConcurrentLinkedQueue<>();

  @Override
  public void onBlockAdded(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    assertNull(putBlock(blockId, stamp, length, replication, construction));
  }

  @Override
  public void onBlockChanged(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    assertNotNull(putBlock(blockId, stamp, length, replication, construction));
  }

  @Override
  public int getIndexBytesPerBlock(int replication) {
    return 10 + replication;
  }

  @Override
  public void onBlockRemoved(long blockId, long stamp) {
    events.add("removed " + blockId);
    assertEquals(blocks.remove(blockId).generationStamp(), stamp);
  }

  private State putBlock(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    String description = NamespaceModel.describeConstruction(construction);
    State state = new State(stamp, length, replication, description);
    events.add(blockId + " " + state);
    return blocks.put(blockId, state);
  }
}
