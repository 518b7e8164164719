package io.qjfs.store;

/** Allocates and releases nodes for copy-on-write changes of the latest version. */
interface TreeAllocator extends NodeAllocator {
  /** Returns whether no reader can see the node. */
  boolean isMutable(int node);

  /** Releases a node that the latest version no longer refers to. */
  void releaseNode(int node);
}
