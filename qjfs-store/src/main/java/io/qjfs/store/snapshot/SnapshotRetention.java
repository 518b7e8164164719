package io.qjfs.store.snapshot;

import io.qjfs.store.encoding.LongQueue;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.heap.VersionedAllocator;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * Frees retired nodes, except those that a snapshot can see: born at or before its version and
 * retired after it. Such a node waits with the newest of these snapshots. Sequencer only.
 */
public final class SnapshotRetention {
  /** Bounds the pause when a released snapshot has retained millions of nodes. */
  private static final int MAX_RELEASED_NODES_PER_CALL = 256;

  private record Retainer(VersionPin snapshot, boolean isRestartPoint, LongQueue nodes) {}

  private final Tables tables;
  private final VersionedAllocator allocator;

  /** In the order of pinning, which is also version order. */
  private final List<Retainer> retainers = new ArrayList<>();

  /** The nodes retained since the last drain, which must keep up with a replay's large versions. */
  private long newNodeCount;

  public SnapshotRetention(Tables tables, VersionedAllocator allocator) {
    this.tables = tables;
    this.allocator = allocator;
  }

  void addPin(VersionPin pin, boolean isRestartPoint) {
    retainers.add(new Retainer(pin, isRestartPoint, new LongQueue()));
    drainReleasedSnapshots();
  }

  /** Disposes of the nodes retired in {@code version}, which no reader precedes. */
  public void reclaimNodes(Version version) {
    int olderCount = 0;
    while (olderCount < retainers.size()
        && retainers.get(olderCount).snapshot.version.number() < version.number()) {
      olderCount++;
    }
    int candidateCount = olderCount;
    allocator.drainRetiredBefore(
        version.retirementPosition(), node -> retainOrFreeNode(node, candidateCount));
  }

  /** Disposes of some of the nodes that released snapshots have retained. */
  public void drainReleasedSnapshots() {
    long maxNodeCount = MAX_RELEASED_NODES_PER_CALL + 2 * newNodeCount;
    for (int i = retainers.size() - 1; i >= 0; i--) {
      Retainer retainer = retainers.get(i);
      if (!retainer.snapshot.isReleased()) {
        continue;
      }
      tables.directories.unpinRows(retainer.snapshot.rows);
      for (long n = 0; n < maxNodeCount && !retainer.nodes.isEmpty(); n++) {
        int node = (int) retainer.nodes.removeFirst();
        tables.restartPointBytes -= getRestartPointBytes(retainer, node);
        retainOrFreeNode(node, i);
      }
      if (retainer.nodes.isEmpty()) {
        retainers.remove(i);
      }
    }
    newNodeCount = 0;
  }

  private long getRestartPointBytes(Retainer retainer, int node) {
    return retainer.isRestartPoint
        ? NodeReferences.toBytes(
            NodeReferences.getAllocatedGranules(
                NodeReferences.toGranule(node),
                NodeHeader.getSizeBytes(tables.heap.getAddress(node))))
        : 0;
  }

  /** Returns whether {@link #drainReleasedSnapshots} has work left. */
  public boolean hasReleasedSnapshot() {
    return retainers.stream().anyMatch(retainer -> retainer.snapshot.isReleased());
  }

  private void retainOrFreeNode(int node, int candidateCount) {
    for (int i = candidateCount - 1; i >= 0; i--) {
      Retainer retainer = retainers.get(i);
      long birthVersion = NodeHeader.getBirthVersion(tables.heap.getAddress(node));
      if (birthVersion <= retainer.snapshot.version.number() && !retainer.snapshot.isReleased()) {
        retainer.nodes.addLast(node);
        tables.restartPointBytes += getRestartPointBytes(retainer, node);
        newNodeCount++;
        return;
      }
    }
    allocator.freeNode(node);
  }
}
