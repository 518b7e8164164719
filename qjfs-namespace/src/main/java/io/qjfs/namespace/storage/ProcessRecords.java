package io.qjfs.namespace.storage;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The store records that order the start of a storage node's process against the opening of a
 * block. A server that did not observe both needs them to trust a finalized replica. A record stays
 * true after its process or pipeline has ended, and a missing one only withholds that trust.
 */
public record ProcessRecords(NamespaceView view) implements StoredProcesses {
  /** By node key: a {@link NodeRecord}. */
  private static final RecordType NODE_RECORD_TYPE = RecordType.NODE_PROCESS;

  /** By block ID: the inode ID, and the processes that started between the block and its append. */
  private static final RecordType BLOCK_RECORD_TYPE = RecordType.BLOCK_PROCESSES;

  private static final int PROCESS_ID_BYTES = 2 * Long.BYTES;

  /** A process, and the store's counters at a time when it had started. */
  private record NodeRecord(UUID processId, long lastBlockId, long lastStamp) {}

  @Override
  public boolean predatesOpening(long nodeKey, UUID processId, long blockId, long generationStamp) {
    return predatesBlock(nodeKey, processId, blockId, generationStamp)
        || predatesAppend(processId, blockId);
  }

  private boolean predatesBlock(long nodeKey, UUID processId, long blockId, long generationStamp) {
    NodeRecord node = findNodeRecord(nodeKey);
    return node != null
        && node.processId().equals(processId)
        && (blockId > node.lastBlockId() || generationStamp > node.lastStamp());
  }

  private boolean predatesAppend(UUID processId, long blockId) {
    ByteBuffer processIds = findValue(BLOCK_RECORD_TYPE, blockId);
    if (processIds == null) {
      return false;
    }
    processIds.position(Long.BYTES);
    while (processIds.hasRemaining()) {
      if (readProcessId(processIds).equals(processId)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable NodeRecord findNodeRecord(long nodeKey) {
    ByteBuffer value = findValue(NODE_RECORD_TYPE, nodeKey);
    return value == null
        ? null
        : new NodeRecord(readProcessId(value), value.getLong(), value.getLong());
  }

  private @Nullable ByteBuffer findValue(RecordType recordType, long key) {
    byte[] value = view.getRecord(recordType, NodeAddresses.encodeKey(key));
    return value == null ? null : ByteBuffer.wrap(value);
  }

  private static @Nullable UUID findUnstoredId(
      BlockService blocks, NamespaceView view, long nodeKey) {
    UUID processId = blocks.findProcessId(nodeKey);
    NodeRecord node = new ProcessRecords(view).findNodeRecord(nodeKey);
    return node != null && node.processId().equals(processId) ? null : processId;
  }

  /** Returns whether no target needs a new record. */
  public static boolean areStored(BlockService blocks, NamespaceView view, long[] nodeKeys) {
    for (long nodeKey : nodeKeys) {
      if (findUnstoredId(blocks, view, nodeKey) != null) {
        return false;
      }
    }
    return true;
  }

  /** Records that the nodes' processes precede the block ID or stamp that {@code edit} assigns. */
  public static void storeProcesses(
      BlockService blocks, NamespaceView view, long[] nodeKeys, EditBuilder edit) {
    for (long nodeKey : nodeKeys) {
      UUID processId = findUnstoredId(blocks, view, nodeKey);
      if (processId != null) {
        ByteBuffer value = ByteBuffer.allocate(PROCESS_ID_BYTES + 2 * Long.BYTES);
        writeProcessId(value, processId);
        value.putLong(view.getLastBlockId());
        value.putLong(view.getLastGenerationStamp());
        edit.putRecord(NODE_RECORD_TYPE, NodeAddresses.encodeKey(nodeKey), value.array());
      }
    }
  }

  /** Like {@link #storeProcesses}, but adds no record, which the memory limit could refuse. */
  public static void replaceProcesses(
      BlockService blocks, NamespaceView view, long[] nodeKeys, EditBuilder edit) {
    var records = new ProcessRecords(view);
    storeProcesses(
        blocks,
        view,
        Arrays.stream(nodeKeys).filter(key -> records.findNodeRecord(key) != null).toArray(),
        edit);
  }

  /** Records that the nodes' processes precede an append, which keeps the block's ID and stamp. */
  public static void storeAppend(
      BlockService blocks, NamespaceView view, Inode file, long[] nodeKeys, EditBuilder edit) {
    long blockId = file.getBlockId(file.getBlockCount() - 1);
    long generationStamp = file.getBlockGenerationStamp(file.getBlockCount() - 1);
    var records = new ProcessRecords(view);
    ByteBuffer fields =
        ByteBuffer.allocate(Long.BYTES + nodeKeys.length * PROCESS_ID_BYTES).putLong(file.getId());
    for (long nodeKey : nodeKeys) {
      UUID processId = blocks.findProcessId(nodeKey);
      if (processId != null
          && !records.predatesBlock(nodeKey, processId, blockId, generationStamp)) {
        writeProcessId(fields, processId);
      }
    }
    if (fields.position() > Long.BYTES) {
      byte[] value = Arrays.copyOf(fields.array(), fields.position());
      edit.putRecord(BLOCK_RECORD_TYPE, NodeAddresses.encodeKey(blockId), value);
      storeProcesses(blocks, view, nodeKeys, edit);
    }
  }

  /** Passes the block ID and the inode ID of each append's record to {@code visitor}. */
  static void forEachBlock(NamespaceView view, BiConsumer<Long, Long> visitor) {
    view.forEachRecord(
        BLOCK_RECORD_TYPE,
        (key, value) ->
            visitor.accept(ByteBuffer.wrap(key).getLong(), ByteBuffer.wrap(value).getLong()));
  }

  static void removeBlock(long blockId, EditBuilder edit) {
    edit.removeRecord(BLOCK_RECORD_TYPE, NodeAddresses.encodeKey(blockId));
  }

  static void removeNode(long nodeKey, EditBuilder edit) {
    edit.removeRecord(NODE_RECORD_TYPE, NodeAddresses.encodeKey(nodeKey));
  }

  private static UUID readProcessId(ByteBuffer input) {
    return new UUID(input.getLong(), input.getLong());
  }

  private static void writeProcessId(ByteBuffer output, UUID processId) {
    output.putLong(processId.getMostSignificantBits()).putLong(processId.getLeastSignificantBits());
  }
}
