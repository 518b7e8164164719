package io.qjfs.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Builds a block map from events, and fails on an event that contradicts the map. */
final class RecordingBlockListener implements BlockListener {
  record State(long generationStamp, long length, int replication, String construction) {}

  final Map<Long, State> blocks = new ConcurrentHashMap<>();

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
  public void onBlockRemoved(long blockId, long stamp) {
    assertEquals(blocks.remove(blockId).generationStamp(), stamp);
  }

  private State putBlock(
      long blockId, long stamp, long length, int replication, BlockConstruction construction) {
    String description = NamespaceModel.describeConstruction(construction);
    return blocks.put(blockId, new State(stamp, length, replication, description));
  }
}
