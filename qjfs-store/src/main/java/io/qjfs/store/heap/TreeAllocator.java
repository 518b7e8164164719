package io.qjfs.store.heap;

/** Allocates and releases nodes for copy-on-write changes of the latest version. */
public interface TreeAllocator extends NodeAllocator {
  /** Returns whether no reader can see the node. */
  boolean isMutable(int node);

  /** Releases a node that the latest version no longer refers to. */
  void releaseNode(int node);
}
