package io.qjfs.store.tree;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.NameCodec;
import io.qjfs.store.heap.NodeAllocator;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import java.util.ArrayList;
import java.util.List;

/**
 * Layout of an interior node: {@link NodeHeader}, total entry count (int), separator offsets (one
 * short per slot and one for the end), a child reference and entry count per slot (two ints), then
 * the separators. The first slot's separator is never compared.
 */
public final class InteriorNode {
  private static final int MAX_SLOT_COUNT = 48;
  private static final int TOTAL_OFFSET = NodeHeader.SIZE_BYTES;
  private static final int OFFSETS_OFFSET = TOTAL_OFFSET + Integer.BYTES;
  private static final int SLOT_BYTES = 2 * Integer.BYTES;

  private InteriorNode() {}

  /** Returns the number of entries below a leaf or an interior node. */
  static int getTotalEntryCount(long address) {
    return NodeHeader.isInterior(address)
        ? NativeMemory.getInt(address + TOTAL_OFFSET)
        : NodeHeader.getSlotCount(address);
  }

  public static int getChild(long address, int index) {
    return NativeMemory.getInt(getSlotAddress(address, index));
  }

  static int getChildEntryCount(long address, int index) {
    return NativeMemory.getInt(getSlotAddress(address, index) + Integer.BYTES);
  }

  /** Replaces one child of a mutable node. */
  static void updateChild(long address, int index, int child, int entryCountDelta) {
    long slot = getSlotAddress(address, index);
    NativeMemory.putInt(slot, child);
    addToInt(slot + Integer.BYTES, entryCountDelta);
    addToInt(address + TOTAL_OFFSET, entryCountDelta);
  }

  /** Returns the index of the child whose range contains {@code name}. */
  public static int findChildIndex(long address, Name name) {
    int low = 0;
    int high = NodeHeader.getSlotCount(address) - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int start = getSeparatorOffset(address, middle);
      int length = getSeparatorOffset(address, middle + 1) - start;
      if (NameCodec.compareLiteral(address + start, length, name) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  static List<Subtree> readChildren(long address) {
    int slotCount = NodeHeader.getSlotCount(address);
    List<Subtree> children = new ArrayList<>(slotCount + 2);
    for (int i = 0; i < slotCount; i++) {
      int start = getSeparatorOffset(address, i);
      byte[] separator = new byte[getSeparatorOffset(address, i + 1) - start];
      NativeMemory.getBytes(address + start, separator, 0, separator.length);
      children.add(new Subtree(separator, getChild(address, i), getChildEntryCount(address, i)));
    }
    return children;
  }

  /** Distributes {@code children} evenly over as few new interior nodes as possible. */
  static List<Subtree> buildLevel(List<Subtree> children, NodeHeap heap, NodeAllocator allocator) {
    int nodeCount = Math.ceilDiv(children.size(), MAX_SLOT_COUNT);
    List<Subtree> level = new ArrayList<>(nodeCount);
    int start = 0;
    for (int i = 1; i <= nodeCount; i++) {
      int end = (int) ((long) children.size() * i / nodeCount);
      level.add(buildNode(children.subList(start, end), heap, allocator));
      start = end;
    }
    return level;
  }

  /** Adds levels above {@code subtrees}, which have equal heights, and returns the root. */
  public static int buildRoot(List<Subtree> subtrees, NodeHeap heap, NodeAllocator allocator) {
    List<Subtree> level = subtrees;
    while (level.size() > 1) {
      level = buildLevel(level, heap, allocator);
    }
    return level.isEmpty() ? NodeHeap.NULL : level.getFirst().node();
  }

  private static Subtree buildNode(List<Subtree> children, NodeHeap heap, NodeAllocator allocator) {
    int slotCount = children.size();
    int separatorOffset = getSlotOffset(slotCount, slotCount);
    int sizeBytes = separatorOffset;
    int totalEntryCount = 0;
    for (Subtree child : children) {
      sizeBytes += child.separator().length;
      totalEntryCount += child.entryCount();
    }
    int node = allocator.allocateNode(sizeBytes, slotCount, true);
    long address = heap.getAddress(node);
    NativeMemory.putInt(address + TOTAL_OFFSET, totalEntryCount);
    for (int i = 0; i < slotCount; i++) {
      Subtree child = children.get(i);
      long slot = address + getSlotOffset(slotCount, i);
      NativeMemory.putInt(slot, child.node());
      NativeMemory.putInt(slot + Integer.BYTES, child.entryCount());
      NativeMemory.putShort(getOffsetAddress(address, i), separatorOffset);
      NativeMemory.putBytes(
          address + separatorOffset, child.separator(), 0, child.separator().length);
      separatorOffset += child.separator().length;
    }
    NativeMemory.putShort(getOffsetAddress(address, slotCount), separatorOffset);
    return new Subtree(children.getFirst().separator(), node, totalEntryCount);
  }

  private static int getSeparatorOffset(long address, int index) {
    return NativeMemory.getUnsignedShort(getOffsetAddress(address, index));
  }

  private static long getOffsetAddress(long address, int index) {
    return address + OFFSETS_OFFSET + (long) Short.BYTES * index;
  }

  private static long getSlotAddress(long address, int index) {
    return address + getSlotOffset(NodeHeader.getSlotCount(address), index);
  }

  private static int getSlotOffset(int slotCount, int index) {
    return OFFSETS_OFFSET + Short.BYTES * (slotCount + 1) + SLOT_BYTES * index;
  }

  private static void addToInt(long address, int delta) {
    NativeMemory.putInt(address, NativeMemory.getInt(address) + delta);
  }
}
