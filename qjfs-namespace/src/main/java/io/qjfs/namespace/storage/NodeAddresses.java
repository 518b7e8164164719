package io.qjfs.namespace.storage;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.version.NamespaceReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The store records with the addresses of storage nodes. They let a server repeat an {@code
 * addBlock} reply whose targets have not registered with it. The key is the node key, and the value
 * an encoded {@code DatanodeInfoProto}.
 */
public record NodeAddresses(NamespaceView view) implements StoredAddresses {
  private static final RecordType RECORD_TYPE = RecordType.NODE_ADDRESS;

  /** Returns whether no target needs a new record. Requires a committed view. */
  public static boolean areCommitted(BlockService blocks, NamespaceView view, long[] nodeKeys) {
    StoredAddresses committed = nodeKey -> findAddress(view, nodeKey);
    for (long nodeKey : nodeKeys) {
      if (blocks.findUnstoredAddress(nodeKey, committed) != null) {
        return false;
      }
    }
    return true;
  }

  /** Adds the records that are missing or outdated to {@code edit}. */
  public static void storeAddresses(
      BlockService blocks, NamespaceView view, long[] nodeKeys, EditBuilder edit) {
    for (long nodeKey : nodeKeys) {
      byte[] address = blocks.findUnstoredAddress(nodeKey, StoredAddresses.NONE);
      if (address != null && !Arrays.equals(address, findAddress(view, nodeKey))) {
        edit.putRecord(RECORD_TYPE, encodeKey(nodeKey), address);
      }
    }
  }

  /**
   * Returns whether a request may name the node as a target of the last block of {@code file}. An
   * edit makes every server reserve one of its limited node indexes for each target.
   */
  public static boolean isKnownNode(
      BlockService blocks, NamespaceView view, Inode file, long nodeKey) {
    BlockConstruction construction = file.getConstruction();
    return blocks.isNodeLive(nodeKey)
        || findAddress(view, nodeKey) != null
        || (construction != null
            && Arrays.stream(construction.targetKeys()).anyMatch(key -> key == nodeKey));
  }

  static void forEachNodeKey(NamespaceView view, LongConsumer visitor) {
    view.forEachRecord(RECORD_TYPE, (key, _) -> visitor.accept(ByteBuffer.wrap(key).getLong()));
  }

  static void removeAddress(long nodeKey, EditBuilder edit) {
    edit.removeRecord(RECORD_TYPE, encodeKey(nodeKey));
  }

  public static byte @Nullable [] readAddress(NamespaceReader reader, long nodeKey) {
    NamespaceView view = reader.beginRead();
    try {
      return findAddress(view, nodeKey);
    } finally {
      reader.end();
    }
  }

  @Override
  public byte @Nullable [] findAddress(long nodeKey) {
    return findAddress(view, nodeKey);
  }

  public static byte @Nullable [] findAddress(NamespaceView view, long nodeKey) {
    return view.getRecord(RECORD_TYPE, encodeKey(nodeKey));
  }

  static byte[] encodeKey(long key) {
    return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
  }
}
