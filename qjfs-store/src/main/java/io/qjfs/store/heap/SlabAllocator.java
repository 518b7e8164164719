package io.qjfs.store.heap;

/** One loading thread's bump allocator over slabs of the shared heap. Not thread-safe. */
public final class SlabAllocator implements NodeAllocator {
  private static final int MIN_SLAB_BYTES = 4 << 10;

  /** Several huge pages, so that threads seldom fault on the same one. */
  private static final int MAX_SLAB_BYTES = 4 << 20;

  private final NodeHeap heap;
  private int nextSlabBytes = MIN_SLAB_BYTES;
  private long nextGranule;
  private int remainingGranules;

  public SlabAllocator(NodeHeap heap) {
    this.heap = heap;
  }

  @Override
  public int allocateNode(int sizeBytes, int slotCount, boolean isInterior) {
    if (NodeReferences.toGranules(sizeBytes) > remainingGranules) {
      allocateSlab(Math.max(sizeBytes, nextSlabBytes));
    }
    int node = NodeReferences.toNode(nextGranule);
    int granules = NodeReferences.getAllocatedGranules(nextGranule, sizeBytes);
    nextGranule += granules;
    remainingGranules -= granules;
    NodeHeader.writeHeader(heap.getAddress(node), sizeBytes, slotCount, isInterior, 0);
    return node;
  }

  /** Returns the unused end of the current slab to the heap. */
  public void releaseRemainder() {
    if (remainingGranules > 0) {
      synchronized (heap) {
        heap.freeBytes(
            NodeReferences.toNode(nextGranule), NodeReferences.toBytes(remainingGranules));
      }
      remainingGranules = 0;
    }
  }

  private void allocateSlab(int slabBytes) {
    releaseRemainder();
    int slab;
    synchronized (heap) {
      slab = heap.allocateBytes(slabBytes);
    }
    heap.preparePages(slab, slabBytes);
    nextGranule = NodeReferences.toGranule(slab);
    remainingGranules = NodeReferences.getAllocatedGranules(nextGranule, slabBytes);
    nextSlabBytes = Math.min(2 * nextSlabBytes, MAX_SLAB_BYTES);
  }
}
