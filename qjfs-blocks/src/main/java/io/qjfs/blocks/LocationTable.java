package io.qjfs.blocks;

import java.net.InetAddress;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;

/**
 * What a reader of block locations needs of each node, in dense arrays by node index. Following the
 * references of a {@link StorageNode} would cost two more cache misses per replica. Thread-safe.
 */
final class LocationTable {
  private static final int CAPACITY = RowFormat.MAX_NODE_INDEX + 1;

  /** The address hash in the high half. Bit m: the node is responsive and mark m is not omitted. */
  private final AtomicLongArray states = new AtomicLongArray(CAPACITY);

  private final AtomicReferenceArray<byte[]> encodedInfos = new AtomicReferenceArray<>(CAPACITY);

  /** Copies the node's current state. Calls for one node must not overlap. */
  void updateNode(StorageNode node) {

    long state = 0;
    if (node.isResponsive()) {
      NodeLocation location = node.getLocation();
      encodedInfos.set(node.getIndex(), location.encodedInfo());
      state =
          ((long) location.addressHash() << Integer.SIZE)
              | (node.isOmittedMark(0) ? 0 : 1)
              | (node.isOmittedMark(1) ? 0 : 2);
    }
    states.set(node.getIndex(), state);
  }

  /**
   * Appends the replicas of a plain row, the client's host first and the others from a random
   * position. Returns false unless the row has exactly its replication, on responsive nodes.
   */
  boolean tryAddLocations(
      Row row, InetAddress clientAddress, RandomGenerator random, List<byte[]> locations) {
    int replication = row.getReplication();
    if (row.getCode(replication) != 0) {
      return false;
    }
    int clientHash = clientAddress.hashCode();
    int position = replication > 1 ? random.nextInt(replication) : 0;
    for (int i = 0; i < replication; i++) {
      position = position + 1 == replication ? 0 : position + 1;
      int code = row.getCode(position);
      long state = states.get(RowFormat.getNodeIndex(code));
      if ((state & (1L << RowFormat.getMark(code))) == 0) {
        return false;
      }
      locations.add(encodedInfos.get(RowFormat.getNodeIndex(code)));
      if ((int) (state >> Integer.SIZE) == clientHash) {
        Collections.swap(locations, 0, i);
      }
    }
    return true;
  }
}
