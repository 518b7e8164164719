package io.qjfs.store.tree;

import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodePrefetcher;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;

/** Descends the latest trees for a group of names, one level per pass. Sequencer only. */
final class TreePrefetcher {
  private static final int GROUP_SIZE = 32;

  private final DirectoryTable table;
  private final NodeHeap.Addresses heap;
  private final NodePrefetcher nodePrefetcher = new NodePrefetcher();
  private final int[] directories = new int[GROUP_SIZE];
  private final int[] nodes = new int[GROUP_SIZE];
  private final int[] nameOffsets = new int[GROUP_SIZE];

  /** A length byte and the bytes of each name. */
  private final ByteWriter names = new ByteWriter();

  private final Name name = new Name();
  private int entryCount;

  TreePrefetcher(Tables tables) {
    table = tables.directories;
    heap = tables.heap.newAddresses();
  }

  /** With an empty name, the descent stops at the root node. */
  void addEntry(int directory, byte[] nameBytes, int offset, int length) {
    if (Integer.compareUnsigned(directory, table.getMaxDirectory()) > 0) {
      return;
    }
    int validLength = Math.min(length, Name.MAX_LENGTH);
    nameOffsets[entryCount] = names.getSize();
    names.writeByte(validLength);
    names.writeBytes(nameBytes, offset, validLength);
    directories[entryCount++] = directory;
    if (entryCount == GROUP_SIZE) {
      prefetchAll();
    }
  }

  void prefetchAll() {
    for (int i = 0; i < entryCount; i++) {
      nodes[i] = table.getRoot(directories[i]);
    }
    while (entryCount > 0) {
      // The null node reads as an empty leaf, so these loops need no branch for an empty directory.
      for (int i = 0; i < entryCount; i++) {
        nodePrefetcher.prefetchStart(heap.getAddress(nodes[i]));
      }
      for (int i = 0; i < entryCount; i++) {
        nodePrefetcher.prefetchRemainder(heap.getAddress(nodes[i]));
      }
      descendOneLevel();
    }
    names.clear();
  }

  private void descendOneLevel() {
    int remainingCount = 0;
    for (int i = 0; i < entryCount; i++) {
      long address = heap.getAddress(nodes[i]);
      int length = names.getArray()[nameOffsets[i]] & 0xff;
      if (length > 0 && NodeHeader.isInterior(address)) {
        name.setBytes(names.getArray(), nameOffsets[i] + 1, length);
        nameOffsets[remainingCount] = nameOffsets[i];
        nodes[remainingCount++] =
            InteriorNode.getChild(address, InteriorNode.findChildIndex(address, name));
      }
    }
    entryCount = remainingCount;
  }
}
