package io.qjfs.simulation.invariant;

import java.util.HashSet;
import java.util.Set;

/** P2 for storage nodes: no command of any active removes the last replica of a live block. */
public final class StorageFencing {
  private final Set<Long> liveBlockIds = new HashSet<>();

  /** A client has written the block. */
  public void addLiveBlock(long blockId) {
    liveBlockIds.add(blockId);
  }

  /** A client is about to delete the block's file. */
  public void removeLiveBlock(long blockId) {
    liveBlockIds.remove(blockId);
  }

  /** Checks a deletion that {@code nodeId} has accepted, and that can take effect at any time. */
  public void checkDeletion(String nodeId, long blockId, long remainingReplicaCount) {
    if (remainingReplicaCount == 0 && liveBlockIds.contains(blockId)) {
      throw new AssertionError(
          "P2: %s deleted the last replica of blockId=%d".formatted(nodeId, blockId));
    }
  }
}
