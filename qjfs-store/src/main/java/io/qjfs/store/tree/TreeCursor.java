package io.qjfs.store.tree;

import io.qjfs.store.encoding.Name;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodePrefetcher;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.table.Tables;

/** A position in a directory's B+tree, with the path that leads to it. Not thread-safe. */
public final class TreeCursor {
  /** Each added level takes over 20 times as many insertions, so this is never reached. */
  private static final int MAX_DEPTH = 16;

  final LeafReader leafReader;

  // The interior nodes from the root down, and the child index taken in each.
  final int[] pathNodes = new int[MAX_DEPTH];
  final int[] pathIndexes = new int[MAX_DEPTH];
  int depth;

  /** The current leaf, or {@link NodeHeap#NULL} in an empty tree. */
  int leafNode;

  public int entryIndex;

  private final NodeHeap.Addresses heap;
  private final NodePrefetcher prefetcher = new NodePrefetcher();

  public TreeCursor(Tables tables) {
    heap = tables.heap.newAddresses();
    leafReader = new LeafReader(tables);
  }

  /** Moves to {@code name}, or to where it would be inserted. Returns whether it exists. */
  public boolean seekName(int root, Name name) {
    if (!moveToRoot(root)) {
      return false;
    }
    long address = heap.getAddress(root);
    prefetcher.prefetchNode(address);
    while (NodeHeader.isInterior(address)) {
      address = moveToChild(address, InteriorNode.findChildIndex(address, name));
      prefetcher.prefetchNode(address);
    }
    int index = leafReader.findEntry(address, name);
    entryIndex = index < 0 ? ~index : index;
    return index >= 0;
  }

  /** Moves to the last entry. Returns false if the tree is empty. */
  public boolean seekLast(int root) {
    if (!moveToRoot(root)) {
      return false;
    }
    long address = heap.getAddress(root);
    while (NodeHeader.isInterior(address)) {
      address = moveToChild(address, NodeHeader.getSlotCount(address) - 1);
    }
    entryIndex = NodeHeader.getSlotCount(address) - 1;
    return true;
  }

  /** Moves to the first entry at or after {@code name}. Returns false if there is none. */
  public boolean seekCeiling(int root, Name name) {
    return seekName(root, name) || skipEndOfLeaf();
  }

  /** Moves to the first entry after {@code name}. Returns false if there is none. */
  public boolean seekHigher(int root, Name name) {
    return seekName(root, name) ? moveToNext() : skipEndOfLeaf();
  }

  /** Returns false if there is no next entry. */
  public boolean moveToNext() {
    entryIndex++;
    return skipEndOfLeaf();
  }

  /** Returns the number of entries after the current one. */
  public int countRemainingEntries() {
    int remaining = NodeHeader.getSlotCount(heap.getAddress(leafNode)) - entryIndex - 1;
    for (int level = 0; level < depth; level++) {
      long address = heap.getAddress(pathNodes[level]);
      for (int i = NodeHeader.getSlotCount(address) - 1; i > pathIndexes[level]; i--) {
        remaining += InteriorNode.getChildEntryCount(address, i);
      }
    }
    return remaining;
  }

  public void readName(Name result) {
    leafReader.readName(heap.getAddress(leafNode), entryIndex, result);
  }

  /** Returns the current entry's directory number, or {@code NamespaceView.NO_DIRECTORY}. */
  public int readSubdirectory() {
    return leafReader.readSubdirectory(heap.getAddress(leafNode), entryIndex);
  }

  public void readValue(Inode result) {
    leafReader.readValue(heap.getAddress(leafNode), entryIndex, result);
  }

  private boolean skipEndOfLeaf() {
    if (leafNode == NodeHeap.NULL) {
      return false;
    }
    if (entryIndex < NodeHeader.getSlotCount(heap.getAddress(leafNode))) {
      return true;
    }
    while (depth > 0) {
      leafNode = pathNodes[--depth];
      long address = heap.getAddress(leafNode);
      if (pathIndexes[depth] + 1 < NodeHeader.getSlotCount(address)) {
        address = moveToChild(address, pathIndexes[depth] + 1);
        while (NodeHeader.isInterior(address)) {
          address = moveToChild(address, 0);
        }
        entryIndex = 0;
        return true;
      }
    }
    return false;
  }

  private boolean moveToRoot(int root) {
    depth = 0;
    leafNode = root;
    entryIndex = 0;
    return root != NodeHeap.NULL;
  }

  private long moveToChild(long address, int childIndex) {
    pathNodes[depth] = leafNode;
    pathIndexes[depth++] = childIndex;
    leafNode = InteriorNode.getChild(address, childIndex);
    return heap.getAddress(leafNode);
  }
}
