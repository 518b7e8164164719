package io.qjfs.store.heap;

import io.qjfs.store.encoding.LongQueue;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * One thread's access to a {@link VersionedAllocator} while several threads change different trees.
 * It reuses the mutable nodes that it has released, so most allocations take no lock.
 */
public final class WorkerAllocator implements TreeAllocator {
  private static final int SIZE_CLASS_COUNT =
      NodeReferences.toGranules(2 * LeafNode.MAX_SIZE_BYTES);

  private final NodeHeap.Addresses heap;
  private final VersionedAllocator shared;
  private final IntArrayList[] reusableNodesByGranules = new IntArrayList[SIZE_CLASS_COUNT];
  private final LongQueue releasedNodes = new LongQueue();

  /** A copy, because other threads write the cache line of the original. */
  private long latestVersion;

  public WorkerAllocator(NodeHeap heap, VersionedAllocator shared) {
    this.heap = heap.newAddresses();
    this.shared = shared;
    Arrays.setAll(reusableNodesByGranules, _ -> new IntArrayList());
  }

  /** Until {@link #finishChanges}, all threads use the shared allocator through this class only. */
  public void beginChanges() {
    latestVersion = shared.getLatestVersion();
  }

  @Override
  public int allocateNode(int sizeBytes, int slotCount, boolean isInterior) {
    int granules = NodeReferences.toGranules(sizeBytes);
    int node;
    if (granules < SIZE_CLASS_COUNT && !reusableNodesByGranules[granules].isEmpty()) {
      node = reusableNodesByGranules[granules].popInt();
    } else {
      synchronized (shared) {
        node = shared.allocateBytes(sizeBytes);
      }
    }
    NodeHeader.writeHeader(heap.getAddress(node), sizeBytes, slotCount, isInterior, latestVersion);
    return node;
  }

  @Override
  public boolean isMutable(int node) {
    return NodeHeader.getBirthVersion(heap.getAddress(node)) == latestVersion;
  }

  @Override
  public void releaseNode(int node) {
    int granules = NodeReferences.toGranules(NodeHeader.getSizeBytes(heap.getAddress(node)));
    if (granules < SIZE_CLASS_COUNT && isMutable(node)) {
      reusableNodesByGranules[granules].pushInt(node);
    } else {
      releasedNodes.addLast(node);
    }
  }

  /** Passes every released node to the shared allocator. */
  public void finishChanges() {
    synchronized (shared) {
      for (IntArrayList nodes : reusableNodesByGranules) {
        while (!nodes.isEmpty()) {
          shared.releaseNode(nodes.popInt());
        }
      }
      while (!releasedNodes.isEmpty()) {
        shared.releaseNode((int) releasedNodes.removeFirst());
      }
    }
  }
}
