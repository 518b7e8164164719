package io.qjfs.blocks.node;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * What a reader of block locations needs of each node, in dense arrays by node index. Following the
 * references of a {@link StorageNode} would cost two more cache misses per replica. Thread-safe.
 */
public final class LocationTable {
  private static final int CAPACITY = StorageNode.MAX_INDEX + 1;

  /**
   * A position of {@link NearestLocations}. Bit m: the node has timely heartbeats and is in
   * service, and parity m is not omitted.
   */
  private final AtomicLongArray states = new AtomicLongArray(CAPACITY);

  private final AtomicReferenceArray<byte[]> encodedInfos = new AtomicReferenceArray<>(CAPACITY);

  /** Copies the node's current state. Calls for one node must not overlap. */
  void updateNode(StorageNode node) {

    long state = 0;
    if (node.hasTimelyHeartbeats() && node.isInService()) {
      NodeLocation location = node.getLocation();
      encodedInfos.set(node.getIndex(), location.encodedInfo());
      state =
          NearestLocations.encodePosition(location.addressHash(), node.getDomain())
              | (node.isOmittedParity(0) ? 0 : 1)
              | (node.isOmittedParity(1) ? 0 : 2);
    }
    states.set(node.getIndex(), state);
  }

  /**
   * Adds a replica's node. Returns false unless the node has timely heartbeats and is in service,
   * and the replica is not omitted.
   */
  public boolean tryAddLocation(int nodeIndex, int reportParity, NearestLocations locations) {
    long state = states.get(nodeIndex);
    if ((state & (1L << reportParity)) == 0) {
      return false;
    }
    locations.addPreferredLocation(state, encodedInfos.get(nodeIndex));
    return true;
  }
}
