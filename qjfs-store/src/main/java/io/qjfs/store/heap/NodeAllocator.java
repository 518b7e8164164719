package io.qjfs.store.heap;

/** Source of nodes, for the sequencer or for one checkpoint loading thread. */
public interface NodeAllocator {
  /** Returns a node whose {@link NodeHeader} is written and whose contents are undefined. */
  int allocateNode(int sizeBytes, int slotCount, boolean isInterior);
}
