package io.qjfs.store.snapshot;

import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.tree.InteriorNode;
import java.io.IOException;

/** Visits the nodes of a directory's tree, each after its children, as a load allocates them. */
final class TreeWalker {
  /** Far above the height of any tree. */
  private static final int MAX_DEPTH = 32;

  /** Keeps the arithmetic of sizes from overflowing. */
  private static final int MAX_NODE_BYTES = Integer.MAX_VALUE - Byte.MAX_VALUE;

  /** Receives a node reference. */
  @FunctionalInterface
  interface NodeVisitor {
    void visitNode(int node) throws IOException;
  }

  private final NodeHeap.Addresses heap;
  private final long topGranule;
  private final NodeVisitor visitor;

  /** Every valid node is below {@code topGranule}. */
  TreeWalker(NodeHeap heap, long topGranule, NodeVisitor visitor) {
    this.heap = heap.newAddresses();
    this.topGranule = topGranule;
    this.visitor = visitor;
  }

  /** {@code root} may be {@link NodeHeap#NULL}. */
  void walkTree(int root) throws IOException {
    if (root != NodeHeap.NULL) {
      walkNode(root, 0);
    }
  }

  private void walkNode(int node, int depth) throws IOException {
    if (NodeReferences.toGranule(node) >= topGranule || depth > MAX_DEPTH) {
      throw new StoreFormatException(
          "Invalid tree: node=%s, topGranule=%d, depth=%d"
              .formatted(Integer.toUnsignedString(node), topGranule, depth));
    }
    long address = heap.getAddress(node);
    int sizeBytes = NodeHeader.getSizeBytes(address);
    if (sizeBytes <= 0
        || sizeBytes > MAX_NODE_BYTES
        || NodeReferences.toGranule(node) + NodeReferences.toGranules(sizeBytes) > topGranule) {
      throw new StoreFormatException("Invalid node size: sizeBytes=" + sizeBytes);
    }
    boolean isInterior = NodeHeader.isInterior(address);
    int slotCount = NodeHeader.getSlotCount(address);
    for (int index = 0; index < slotCount; index++) {
      int child =
          isInterior
              ? InteriorNode.getChild(address, index)
              : LeafNode.getOverflowNode(address, index);
      if (child != NodeHeap.NULL) {
        walkNode(child, depth + 1);
      }
    }
    visitor.visitNode(node);
  }
}
