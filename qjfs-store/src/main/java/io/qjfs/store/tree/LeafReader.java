package io.qjfs.store.tree;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.NameCodec;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.Tables;

/** Searches leaves and decodes their entries. Not thread-safe. */
public final class LeafReader {
  private final NodeHeap.Addresses heap;
  private final NameCodec names;
  private final ValueCodec.Dictionaries dictionaries;
  private final LeafBase base;
  private final ValueCodec codec;
  private final ByteReader input = new ByteReader();
  private byte[] valueBytes = new byte[LeafNode.MAX_ENTRY_BYTES + Long.BYTES];

  public LeafReader(Tables tables) {
    base = new LeafBase(tables.rangeBases);
    heap = tables.heap.newAddresses();
    codec = new ValueCodec(tables.rangeBases);
    names = new NameCodec(tables.nameTemplates, tables.admissionFilter);
    dictionaries = tables.newDictionaryReaders();
  }

  /** Returns the index of {@code name}, or the bitwise complement of its insertion index. */
  public int findEntry(long leaf, Name name) {
    int entryCount = NodeHeader.getSlotCount(leaf);
    long leafEnd = leaf + NodeHeader.getSizeBytes(leaf);
    int low = 0;
    int high = entryCount - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = names.compareEncoded(getNameAddress(leaf, entryCount, middle), leafEnd, name);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  void readName(long leaf, int index, Name result) {
    names.decodeName(
        getNameAddress(leaf, NodeHeader.getSlotCount(leaf), index),
        leaf + NodeHeader.getSizeBytes(leaf),
        result);
  }

  /** Returns the address of the byte with the UUID slot of an entry, or 0. */
  long findSlotByte(long entryAddress, int entryLength) {
    return entryLength == LeafNode.OVERFLOW_ENTRY_BYTES ? 0 : names.findSlotByte(entryAddress);
  }

  public int readSubdirectory(long leaf, int index) {
    long address = getNameAddress(leaf, NodeHeader.getSlotCount(leaf), index);
    return ValueCodec.decodeSubdirectory(
        NativeMemory.getLong(address + names.getEncodedLength(address)));
  }

  void readValue(long leaf, int index, Inode result) {
    long address = LeafNode.getEntryAddress(leaf, NodeHeader.getSlotCount(leaf), index);
    int entryLength = LeafNode.getEntryLength(leaf, index);
    if (entryLength == LeafNode.OVERFLOW_ENTRY_BYTES) {
      long overflow = heap.getAddress(NativeMemory.getInt(address));
      address = overflow + NodeHeader.OVERFLOW_SIZE_BYTES;
      entryLength = NodeHeader.getSizeBytes(overflow) - NodeHeader.OVERFLOW_SIZE_BYTES;
      if (entryLength + Long.BYTES > valueBytes.length) {
        valueBytes = new byte[2 * entryLength];
      }
      base.clear();
    } else {
      base.readFrom(leaf);
    }
    base.configureCodec(codec);
    int nameLength = names.getEncodedLength(address);
    NativeMemory.getBytes(address + nameLength, valueBytes, 0, entryLength - nameLength);
    input.wrapArray(valueBytes, 0, entryLength - nameLength);
    codec.readValue(input.readByte(), input, dictionaries, result);
  }

  private long getNameAddress(long leaf, int entryCount, int index) {
    long address = LeafNode.getEntryAddress(leaf, entryCount, index);
    return LeafNode.getEntryLength(leaf, index) == LeafNode.OVERFLOW_ENTRY_BYTES
        ? heap.getAddress(NativeMemory.getInt(address)) + NodeHeader.OVERFLOW_SIZE_BYTES
        : address;
  }
}
