package io.qjfs.store.tree;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.AdmissionFilter;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.NameCodec;
import io.qjfs.store.encoding.SharedExtensions;
import io.qjfs.store.encoding.UuidTable;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.heap.NodeAllocator;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.Tables;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link LeafNode} entry, moving it to an overflow node if need be. Not thread-safe.
 */
final class EntryEncoder {
  private final NodeHeap heap;
  private final NameCodec names;
  private final SharedExtensions extensions;
  private final AdmissionFilter filter;
  private final NodeAllocator allocator;
  private final ValueCodec codec;
  private final ByteWriter output = new ByteWriter();

  EntryEncoder(Tables tables, NodeAllocator allocator) {
    heap = tables.heap;
    codec = new ValueCodec(tables.rangeBases);
    filter = tables.admissionFilter;
    names = new NameCodec(tables.nameTemplates, filter);
    extensions = tables.extensions;
    this.allocator = allocator;
  }

  /**
   * Returns the entry's bytes, valid until the next call. May initialize {@code base} and add a
   * UUID.
   */
  ByteWriter encodeEntry(Inode entry, LeafBase base, UuidTable uuids) {
    int slotCount = uuids.getSlotCount();
    base.initializeFrom(entry);
    base.configureCodec(codec);
    writeNameAndValue(entry, uuids);
    if (output.getSize() == LeafNode.OVERFLOW_ENTRY_BYTES) {
      output.writeByte(0);
    } else if (output.getSize() > LeafNode.MAX_ENTRY_BYTES) {
      uuids.truncateSlots(slotCount);
      writeOverflowEntry(entry);
    }
    return output;
  }

  private void writeOverflowEntry(Inode entry) {
    codec.clearBase();
    writeNameAndValue(entry, null);
    int length = output.getSize();
    int node = allocator.allocateNode(NodeHeader.OVERFLOW_SIZE_BYTES + length, 0, false);
    NativeMemory.putBytes(
        heap.getAddress(node) + NodeHeader.OVERFLOW_SIZE_BYTES, output.getArray(), 0, length);
    output.clear();
    output.writeLowBytes(node, LeafNode.OVERFLOW_ENTRY_BYTES);
  }

  private void writeNameAndValue(Inode entry, @Nullable UuidTable uuids) {
    output.clear();
    if (entry.type == EntryType.RECORD) {
      // Keys contain binary numbers, which would fill the dictionary with templates.
      NameCodec.encodeLiteral(entry.name, output);
    } else {
      names.encodeName(entry.name, uuids, output);
    }
    int extensionIndex =
        entry.type == EntryType.FILE
            ? extensions.findOrAdmit(entry.extension, filter)
            : Dictionary.ABSENT;
    codec.writeValue(entry, entry.attributesIndex, extensionIndex, output);
  }
}
