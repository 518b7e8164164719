package io.qjfs.store.tree;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.UuidTable;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.heap.NodeAllocator;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.table.Tables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Packs entries, added in name order, into new leaves. Reusable; not thread-safe. */
public final class LeafBuilder {
  /** Leaves room for a few insertions before the first split. */
  private static final int TARGET_SIZE_BYTES = LeafNode.MAX_SIZE_BYTES * 7 / 8;

  private static final int TARGET_ENTRY_COUNT = LeafNode.MAX_ENTRY_COUNT * 7 / 8;

  private final NodeHeap heap;
  private final NodeAllocator allocator;
  private final EntryEncoder encoder;
  private final LeafBase base;
  private final UuidTable uuids = new UuidTable();
  private final ByteWriter lengths = new ByteWriter();
  private final ByteWriter entries = new ByteWriter();
  private final Name lastNameOfPreviousLeaf = new Name();
  private List<Subtree> leaves = new ArrayList<>();
  private byte[] separator = Bytes.EMPTY;
  private int entriesPerLeaf = TARGET_ENTRY_COUNT;

  public LeafBuilder(Tables tables, NodeAllocator allocator) {
    base = new LeafBase(tables.rangeBases);
    heap = tables.heap;
    this.allocator = allocator;
    encoder = new EntryEncoder(tables, allocator);
  }

  /** Lowers the number of entries per leaf until {@link #finishLeaves}. */
  void limitEntriesPerLeaf(int entryCount) {
    entriesPerLeaf = Math.min(entryCount, TARGET_ENTRY_COUNT);
  }

  public void addEntry(Inode entry) {
    if (lengths.getSize() == 0) {
      separator = leaves.isEmpty() ? entry.name.toArray() : computeShortestSeparator(entry.name);
    }
    ByteWriter encoded = encoder.encodeEntry(entry, base, uuids);
    lengths.writeByte(encoded.getSize());
    entries.writeBytes(encoded.getArray(), 0, encoded.getSize());
    if (lengths.getSize() == entriesPerLeaf || getSizeBytes() >= TARGET_SIZE_BYTES) {
      lastNameOfPreviousLeaf.copyFrom(entry.name);
      writeLeaf();
    }
  }

  /** Returns the leaves. The separator of the first one is its whole first name. */
  public List<Subtree> finishLeaves() {
    if (lengths.getSize() > 0) {
      writeLeaf();
    }
    List<Subtree> result = leaves;
    leaves = new ArrayList<>();
    entriesPerLeaf = TARGET_ENTRY_COUNT;
    return result;
  }

  private byte[] computeShortestSeparator(Name name) {
    Name previous = lastNameOfPreviousLeaf;
    int commonLength =
        Arrays.mismatch(name.bytes, 0, name.length, previous.bytes, 0, previous.length);
    return Arrays.copyOf(name.bytes, commonLength + 1);
  }

  private int getSizeBytes() {
    return LeafNode.LENGTHS_OFFSET + lengths.getSize() + entries.getSize() + uuids.getSizeBytes();
  }

  private void writeLeaf() {
    int entryCount = lengths.getSize();
    int node = allocator.allocateNode(getSizeBytes(), entryCount, false);
    long leaf = heap.getAddress(node);
    base.writeTo(leaf);
    uuids.writeTo(leaf + getSizeBytes());
    long lengthsAddress = leaf + LeafNode.LENGTHS_OFFSET;
    NativeMemory.putBytes(lengthsAddress, lengths.getArray(), 0, entryCount);
    NativeMemory.putBytes(lengthsAddress + entryCount, entries.getArray(), 0, entries.getSize());
    leaves.add(new Subtree(separator, node, entryCount));
    base.clear();
    uuids.truncateSlots(0);
    lengths.clear();
    entries.clear();
  }
}
