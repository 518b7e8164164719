package io.qjfs.store.tree;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.UuidTable;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.TreeAllocator;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.table.Tables;
import java.util.List;

/**
 * Copy-on-write changes to a B+tree at the position of a cursor. Each returns the new root and
 * invalidates the cursor. Not thread-safe.
 *
 * <p>Nodes take only the bytes they use, so a sparse interior node wastes almost nothing: those are
 * removed when empty and never merged.
 */
public final class TreeWriter {
  private static final int MERGE_THRESHOLD_BYTES = LeafNode.MAX_SIZE_BYTES / 4;
  private static final int MAX_MERGED_BYTES = LeafNode.MAX_SIZE_BYTES * 3 / 4;

  private final NodeHeap heap;
  private final TreeAllocator allocator;
  private final TreeCursor cursor;
  private final EntryEncoder encoder;
  private final LeafBuilder builder;
  private final LeafBase base;
  private final UuidTable uuids = new UuidTable();
  private final Inode movedEntry = new Inode();

  /** The offset in the cursor's leaf at which its UUIDs begin. */
  private int entriesEnd;

  public TreeWriter(Tables tables, TreeAllocator allocator, TreeCursor cursor) {
    base = new LeafBase(tables.rangeBases);
    heap = tables.heap;
    this.allocator = allocator;
    this.cursor = cursor;
    encoder = new EntryEncoder(tables, allocator);
    builder = new LeafBuilder(tables, allocator);
  }

  public int insertEntry(Inode entry) {
    if (cursor.leafNode == NodeHeap.NULL) {
      builder.addEntry(entry);
      return builder.finishLeaves().getFirst().node();
    }
    return writeEntry(entry, 0);
  }

  public int replaceEntry(Inode entry) {
    return writeEntry(entry, 1);
  }

  /** Removes {@code removedCount} entries of one leaf, starting at the cursor. */
  public int removeEntries(int removedCount) {
    long oldLeaf = heap.getAddress(cursor.leafNode);
    if (NodeHeader.getSlotCount(oldLeaf) == removedCount) {
      releaseEntries(oldLeaf, 0, removedCount);
      allocator.releaseNode(cursor.leafNode);
      return replaceLeaves(1, List.of(), -removedCount);
    }
    readSharedFields(oldLeaf);
    long allSlots = (1L << uuids.getSlotCount()) - 1;
    long usedSlots = findUsedSlots(oldLeaf, removedCount, allSlots);
    uuids.retainSlots(usedSlots);
    int leaf = spliceLeaf(removedCount, Bytes.EMPTY, 0);
    if (usedSlots != allSlots) {
      renumberSlots(heap.getAddress(leaf), usedSlots);
    }
    if (cursor.depth > 0 && getSizeBytes(leaf) < MERGE_THRESHOLD_BYTES) {
      return mergeWithSibling(leaf, -removedCount);
    }
    return updateAncestors(cursor.depth - 1, leaf, -removedCount);
  }

  private int writeEntry(Inode entry, int removedCount) {
    readSharedFields(heap.getAddress(cursor.leafNode));
    ByteWriter encoded = encoder.encodeEntry(entry, base, uuids);
    int leaf = spliceLeaf(removedCount, encoded.getArray(), encoded.getSize());
    int entryCount = NodeHeader.getSlotCount(heap.getAddress(leaf));
    if (getSizeBytes(leaf) <= LeafNode.MAX_SIZE_BYTES && entryCount <= LeafNode.MAX_ENTRY_COUNT) {
      return updateAncestors(cursor.depth - 1, leaf, 1 - removedCount);
    }
    builder.limitEntriesPerLeaf(Math.ceilDiv(entryCount, 2));
    moveEntriesToBuilder(leaf);
    return replaceLeaves(1, builder.finishLeaves(), 1 - removedCount);
  }

  private void readSharedFields(long leaf) {
    base.readFrom(leaf);
    int entryCount = NodeHeader.getSlotCount(leaf);
    entriesEnd = (int) (LeafNode.getEntryAddress(leaf, entryCount, entryCount) - leaf);
    uuids.readFrom(leaf + entriesEnd, leaf + NodeHeader.getSizeBytes(leaf));
  }

  /** Returns a bit for each UUID slot that is still used without the entries at the cursor. */
  private long findUsedSlots(long leaf, int removedCount, long allSlots) {
    int entryCount = NodeHeader.getSlotCount(leaf);
    long address = LeafNode.getEntryAddress(leaf, entryCount, 0);
    long usedSlots = 0;
    for (int index = 0; index < entryCount && usedSlots != allSlots; index++) {
      int length = LeafNode.getEntryLength(leaf, index);
      long slotByte = cursor.leafReader.findSlotByte(address, length);
      if (slotByte != 0
          && (index < cursor.entryIndex || index >= cursor.entryIndex + removedCount)) {
        usedSlots |= 1L << NativeMemory.getUnsignedByte(slotByte);
      }
      address += length;
    }
    return usedSlots;
  }

  private void renumberSlots(long leaf, long usedSlots) {
    int entryCount = NodeHeader.getSlotCount(leaf);
    long address = LeafNode.getEntryAddress(leaf, entryCount, 0);
    for (int index = 0; index < entryCount; index++) {
      int length = LeafNode.getEntryLength(leaf, index);
      long slotByte = cursor.leafReader.findSlotByte(address, length);
      if (slotByte != 0) {
        long lowerSlots = (1L << NativeMemory.getUnsignedByte(slotByte)) - 1;
        NativeMemory.putByte(slotByte, Long.bitCount(usedSlots & lowerSlots));
      }
      address += length;
    }
  }

  /** Copies the cursor's leaf with some entries removed and up to one inserted. */
  private int spliceLeaf(int removedCount, byte[] inserted, int insertedLength) {
    long source = heap.getAddress(cursor.leafNode);
    int index = cursor.entryIndex;
    int oldCount = NodeHeader.getSlotCount(source);
    int insertedCount = insertedLength == 0 ? 0 : 1;
    int removedLength = releaseEntries(source, index, removedCount);
    int countDelta = insertedCount - removedCount;
    int newSize = entriesEnd + countDelta + insertedLength - removedLength + uuids.getSizeBytes();
    int node = allocator.allocateNode(newSize, oldCount + countDelta, false);
    long target = heap.getAddress(node);
    base.writeTo(target);
    uuids.writeTo(target + newSize);

    int lengthOffset = LeafNode.LENGTHS_OFFSET + index;
    long entryOffset = LeafNode.getEntryAddress(source, oldCount, index) - source;
    NativeMemory.copyBytes(
        source + LeafNode.LENGTHS_OFFSET, target + LeafNode.LENGTHS_OFFSET, index);
    // The lengths after the entry and the entries before it are contiguous.
    NativeMemory.copyBytes(
        source + lengthOffset + removedCount,
        target + lengthOffset + insertedCount,
        entryOffset - lengthOffset - removedCount);
    long entryTarget = target + entryOffset + countDelta;
    NativeMemory.copyBytes(
        source + entryOffset + removedLength,
        entryTarget + insertedLength,
        entriesEnd - entryOffset - removedLength);
    if (insertedCount != 0) {
      NativeMemory.putByte(target + lengthOffset, insertedLength);
      NativeMemory.putBytes(entryTarget, inserted, 0, insertedLength);
    }
    allocator.releaseNode(cursor.leafNode);
    return node;
  }

  private int mergeWithSibling(int leaf, int entryCountDelta) {
    int level = cursor.depth - 1;
    long parent = heap.getAddress(cursor.pathNodes[level]);
    int index = cursor.pathIndexes[level];
    int availableBytes = MAX_MERGED_BYTES - getSizeBytes(leaf);
    if (isChildWithinSize(parent, index - 1, availableBytes)) {
      moveEntriesToBuilder(InteriorNode.getChild(parent, index - 1));
      moveEntriesToBuilder(leaf);
      cursor.pathIndexes[level]--;
    } else if (isChildWithinSize(parent, index + 1, availableBytes)) {
      moveEntriesToBuilder(leaf);
      moveEntriesToBuilder(InteriorNode.getChild(parent, index + 1));
    } else {
      return updateAncestors(level, leaf, entryCountDelta);
    }
    return replaceLeaves(2, builder.finishLeaves(), entryCountDelta);
  }

  private boolean isChildWithinSize(long parent, int index, int maxSizeBytes) {
    return index >= 0
        && index < NodeHeader.getSlotCount(parent)
        && getSizeBytes(InteriorNode.getChild(parent, index)) <= maxSizeBytes;
  }

  /** Re-encodes a leaf's entries, which also gives them a new delta base, and releases the leaf. */
  private void moveEntriesToBuilder(int node) {
    long leaf = heap.getAddress(node);
    int entryCount = NodeHeader.getSlotCount(leaf);
    for (int i = 0; i < entryCount; i++) {
      cursor.leafReader.readName(leaf, i, movedEntry.name);
      cursor.leafReader.readValue(leaf, i, movedEntry);
      releaseEntries(leaf, i, 1);
      builder.addEntry(movedEntry);
    }
    allocator.releaseNode(node);
  }

  /** Replaces {@code leafCount} leaves at the cursor, splitting or removing their ancestors. */
  private int replaceLeaves(int leafCount, List<Subtree> leaves, int entryCountDelta) {
    List<Subtree> replacements = leaves;
    int removedCount = leafCount;
    for (int level = cursor.depth - 1; level >= 0; level--) {
      if (removedCount == 1 && replacements.size() == 1) {
        return updateAncestors(level, replacements.getFirst().node(), entryCountDelta);
      }
      int index = cursor.pathIndexes[level];
      List<Subtree> children = InteriorNode.readChildren(heap.getAddress(cursor.pathNodes[level]));
      allocator.releaseNode(cursor.pathNodes[level]);
      byte[] lowerBound = children.get(index).separator();
      children.subList(index, index + removedCount).clear();
      if (children.addAll(index, replacements)) {
        children.set(index, children.get(index).withSeparator(lowerBound));
      }
      replacements = InteriorNode.buildLevel(children, heap, allocator);
      removedCount = 1;
    }
    return collapseRoot(InteriorNode.buildRoot(replacements, heap, allocator));
  }

  private int collapseRoot(int oldRoot) {
    int root = oldRoot;
    while (root != NodeHeap.NULL) {
      long address = heap.getAddress(root);
      if (!NodeHeader.isInterior(address) || NodeHeader.getSlotCount(address) > 1) {
        break;
      }
      int child = InteriorNode.getChild(address, 0);
      allocator.releaseNode(root);
      root = child;
    }
    return root;
  }

  private int updateAncestors(int parentLevel, int newChild, int entryCountDelta) {
    int child = newChild;
    for (int level = parentLevel; level >= 0; level--) {
      int node = ensureMutable(cursor.pathNodes[level]);
      InteriorNode.updateChild(
          heap.getAddress(node), cursor.pathIndexes[level], child, entryCountDelta);
      child = node;
    }
    return child;
  }

  private int ensureMutable(int interiorNode) {
    if (allocator.isMutable(interiorNode)) {
      return interiorNode;
    }
    long source = heap.getAddress(interiorNode);
    int sizeBytes = NodeHeader.getSizeBytes(source);
    int copy = allocator.allocateNode(sizeBytes, NodeHeader.getSlotCount(source), true);
    NativeMemory.copyBytes(
        source + NodeHeader.SIZE_BYTES,
        heap.getAddress(copy) + NodeHeader.SIZE_BYTES,
        sizeBytes - NodeHeader.SIZE_BYTES);
    allocator.releaseNode(interiorNode);
    return copy;
  }

  /** Releases the overflow nodes of a range of entries, and returns the length of the range. */
  private int releaseEntries(long leaf, int firstIndex, int entryCount) {
    int totalLength = 0;
    for (int index = firstIndex; index < firstIndex + entryCount; index++) {
      totalLength += LeafNode.getEntryLength(leaf, index);
      int overflowNode = LeafNode.getOverflowNode(leaf, index);
      if (overflowNode != NodeHeap.NULL) {
        allocator.releaseNode(overflowNode);
      }
    }
    return totalLength;
  }

  private int getSizeBytes(int node) {
    return NodeHeader.getSizeBytes(heap.getAddress(node));
  }
}
