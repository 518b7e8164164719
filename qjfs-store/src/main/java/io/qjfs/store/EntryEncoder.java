package io.qjfs.store;

import io.qjfs.common.memory.NativeMemory;

/**
 * Encodes one {@link LeafNode} entry, moving it to an overflow node if need be. Not thread-safe.
 */
final class EntryEncoder {
  private final NodeHeap heap;
  private final NameCodec names;
  private final NodeAllocator allocator;
  private final ValueCodec codec;
  private final ByteWriter output = new ByteWriter();

  EntryEncoder(Tables tables, NodeAllocator allocator) {
    heap = tables.heap;
    codec = new ValueCodec(tables.rangeBases);
    names = new NameCodec(tables.nameTemplates);
    this.allocator = allocator;
  }

  /** Returns the entry's bytes, valid until the next call. May initialize {@code base}. */
  ByteWriter encodeEntry(Inode entry, LeafBase base) {
    base.initializeFrom(entry);
    base.configureCodec(codec);
    writeNameAndValue(entry);
    if (output.getSize() == LeafNode.OVERFLOW_ENTRY_BYTES) {
      output.writeByte(0);
    } else if (output.getSize() > LeafNode.MAX_ENTRY_BYTES) {
      writeOverflowEntry(entry);
    }
    return output;
  }

  private void writeOverflowEntry(Inode entry) {
    codec.clearBase();
    writeNameAndValue(entry);
    int length = output.getSize();
    int node = allocator.allocateNode(NodeHeader.OVERFLOW_SIZE_BYTES + length, 0, false);
    NativeMemory.putBytes(
        heap.getAddress(node) + NodeHeader.OVERFLOW_SIZE_BYTES, output.getArray(), 0, length);
    output.clear();
    output.writeLowBytes(node, LeafNode.OVERFLOW_ENTRY_BYTES);
  }

  private void writeNameAndValue(Inode entry) {
    output.clear();
    names.encodeName(entry.name, output);
    codec.writeValue(entry, entry.attributesIndex, output);
  }
}
