package io.qjfs.store.heap;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.encoding.Hashing;
import java.util.zip.CRC32C;

/** Hashes a node's reference and bytes, without decoding them. Not thread-safe. */
public final class NodeHasher {
  private final NodeHeap.Addresses addresses;
  private final CRC32C checksum = new CRC32C();
  private final byte[] buffer = new byte[2 * LeafNode.MAX_SIZE_BYTES];

  public NodeHasher(NodeHeap heap) {
    addresses = heap.newAddresses();
  }

  public long hashNode(int node) {
    long address = addresses.getAddress(node);
    checksum.reset();
    for (long end = address + NodeHeader.getSizeBytes(address); address < end; ) {
      int length = (int) Math.min(buffer.length, end - address);
      NativeMemory.getBytes(address, buffer, 0, length);
      checksum.update(buffer, 0, length);
      address += length;
    }
    return Hashing.mixLong(0, ((long) node << Integer.SIZE) | checksum.getValue());
  }
}
