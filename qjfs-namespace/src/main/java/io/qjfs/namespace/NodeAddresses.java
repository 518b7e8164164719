package io.qjfs.namespace;

import io.qjfs.blocks.StoredAddresses;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceReader;
import io.qjfs.store.NamespaceView;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The store records with the addresses of storage nodes. They let a server repeat an {@code
 * addBlock} reply whose targets have not registered with it. The key is the node key, and the value
 * an encoded {@code DatanodeInfoProto}.
 */
record NodeAddresses(NamespaceView view) implements StoredAddresses {
  private static final int RECORD_TYPE = 2;

  /** Returns whether no target needs a new record. Requires a committed view. */
  static boolean areCommitted(CallContext context, long[] nodeKeys) {
    StoredAddresses committed = nodeKey -> findAddress(context.getView(), nodeKey);
    for (long nodeKey : nodeKeys) {
      if (context.blocks.findUnstoredAddress(nodeKey, committed) != null) {
        return false;
      }
    }
    return true;
  }

  /** Adds the records that are missing or outdated to {@code edit}. */
  static void storeAddresses(CallContext context, long[] nodeKeys, EditBuilder edit) {
    for (long nodeKey : nodeKeys) {
      byte[] address = context.blocks.findUnstoredAddress(nodeKey, StoredAddresses.NONE);
      if (address != null && !Arrays.equals(address, findAddress(context.getView(), nodeKey))) {
        edit.putRecord(RECORD_TYPE, encodeKey(nodeKey), address);
      }
    }
  }

  /**
   * Returns whether a request may name the node as a target of the last block of {@code file}. An
   * edit makes every server reserve one of its limited node indexes for each target.
   */
  static boolean isKnownNode(CallContext context, Inode file, long nodeKey) {
    BlockConstruction construction = file.getConstruction();
    return context.blocks.isNodeLive(nodeKey)
        || findAddress(context.getView(), nodeKey) != null
        || (construction != null
            && Arrays.stream(construction.targetKeys()).anyMatch(key -> key == nodeKey));
  }

  static void forEachNodeKey(NamespaceView view, LongConsumer visitor) {
    view.forEachRecord(RECORD_TYPE, (key, _) -> visitor.accept(ByteBuffer.wrap(key).getLong()));
  }

  static void removeAddress(long nodeKey, EditBuilder edit) {
    edit.removeRecord(RECORD_TYPE, encodeKey(nodeKey));
  }

  static byte @Nullable [] readAddress(NamespaceReader reader, long nodeKey) {
    NamespaceView view = reader.begin();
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

  static byte @Nullable [] findAddress(NamespaceView view, long nodeKey) {
    return view.getRecord(RECORD_TYPE, encodeKey(nodeKey));
  }

  static byte[] encodeKey(long key) {
    return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
  }
}
