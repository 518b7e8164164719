package io.qjfs.store.heap;

import io.qjfs.store.encoding.LongQueue;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Tracks the lifetime of nodes across versions. A node born in the latest version is invisible to
 * readers, so it may be modified or freed at once; any other is retired, and freed when no reader
 * can see it. Sequencer only, except through a {@link WorkerAllocator}.
 */
public final class VersionedAllocator implements TreeAllocator {
  private final NodeHeap heap;

  /** Allocations and immediate frees in unpublished versions. For one node, the two alternate. */
  private final LongQueue allocationLog = new LongQueue();

  private final LongQueue retiredNodes = new LongQueue();
  private final NodeHasher hasher;
  private long latestVersion;

  // Where the latest version begins in both queues.
  private long firstAllocationPosition;
  private long firstRetirementPosition;

  public VersionedAllocator(NodeHeap heap) {
    this.heap = heap;
    hasher = new NodeHasher(heap);
  }

  public void beginVersion(long version) {
    if (version >>> NodeHeader.VERSION_BITS != 0) {
      throw new IllegalStateException("Version overflows the node header: version=" + version);
    }
    latestVersion = version;
    firstAllocationPosition = allocationLog.getTailPosition();
    firstRetirementPosition = retiredNodes.getTailPosition();
  }

  /** Returns the hashes of the latest version's new nodes, minus those of the nodes it retired. */
  public long hashLatestChanges() {
    int[] nodes = new int[Math.toIntExact(getAllocationPosition() - firstAllocationPosition)];
    for (int i = 0; i < nodes.length; i++) {
      nodes[i] = (int) allocationLog.getElement(firstAllocationPosition + i);
    }
    Arrays.sort(nodes);
    long sum = 0;
    for (int i = 0; i < nodes.length; ) {
      boolean isFreed = i + 1 < nodes.length && nodes[i + 1] == nodes[i];
      sum += isFreed ? 0 : hasher.hashNode(nodes[i]);
      i += isFreed ? 2 : 1;
    }
    for (long position = firstRetirementPosition; position < getRetirementPosition(); position++) {
      sum -= hasher.hashNode((int) retiredNodes.getElement(position));
    }
    return sum;
  }

  @Override
  public int allocateNode(int sizeBytes, int slotCount, boolean isInterior) {
    int node = allocateBytes(sizeBytes);
    NodeHeader.writeHeader(heap.getAddress(node), sizeBytes, slotCount, isInterior, latestVersion);
    return node;
  }

  /** Allocates a node whose header the caller writes. */
  int allocateBytes(int sizeBytes) {
    int node = heap.allocateBytes(sizeBytes);
    allocationLog.addLast(node);
    return node;
  }

  long getLatestVersion() {
    return latestVersion;
  }

  @Override
  public boolean isMutable(int node) {
    return NodeHeader.getBirthVersion(heap.getAddress(node)) == latestVersion;
  }

  @Override
  public void releaseNode(int node) {
    if (isMutable(node)) {
      allocationLog.addLast(node);
      freeNode(node);
    } else {
      retiredNodes.addLast(node);
    }
  }

  public void freeNode(int node) {
    heap.freeBytes(node, NodeHeader.getSizeBytes(heap.getAddress(node)));
  }

  public long getAllocationPosition() {
    return allocationLog.getTailPosition();
  }

  public long getRetirementPosition() {
    return retiredNodes.getTailPosition();
  }

  public void commitAllocationsBefore(long allocationPosition) {
    allocationLog.discardBefore(allocationPosition);
  }

  public void drainRetiredBefore(long retirementPosition, IntConsumer consumer) {
    while (retiredNodes.getHeadPosition() < retirementPosition) {
      consumer.accept((int) retiredNodes.removeFirst());
    }
    retiredNodes.discardBefore(retirementPosition);
  }

  /** Frees every uncommitted node, and revives those retired from the given position on. */
  public void rollBackTo(long retirementPosition) {
    retiredNodes.discardFrom(retirementPosition);
    Set<Integer> liveNodes = new HashSet<>();
    while (!allocationLog.isEmpty()) {
      int node = (int) allocationLog.removeFirst();
      if (!liveNodes.add(node)) {
        liveNodes.remove(node);
      }
    }
    liveNodes.forEach(this::freeNode);
  }
}
