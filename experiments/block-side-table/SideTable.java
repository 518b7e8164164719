package io.qjfs.blocks;

import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.store.BlockConstruction;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Heap storage, as immutable varint arrays, for blocks that do not fit a row. Thread-safe. */
final class SideTable {
  private static final int MAX_VARINT_BYTES = 10;
  private static final int BLOCK_FIELD_COUNT = 6;
  private static final int REPLICA_FIELD_COUNT = 4;
  private static final BlockConstruction.State[] BLOCK_STATES = BlockConstruction.State.values();
  private static final ReplicaState[] REPLICA_STATES = ReplicaState.values();

  private final Map<Long, byte[]> recordsBySlot = new ConcurrentHashMap<>();
  private final NodeRegistry registry;

  SideTable(NodeRegistry registry) {
    this.registry = registry;
  }

  int getRecordCount() {
    return recordsBySlot.size();
  }

  void putRecord(long slot, BlockRecord block) {
    int fieldCount = BLOCK_FIELD_COUNT + block.getReplicaCount() * REPLICA_FIELD_COUNT;
    byte[] bytes = new byte[fieldCount * MAX_VARINT_BYTES];
    BlockConstruction.State state = block.constructionState;
    int size = ProtoWriter.putVarint(bytes, 0, BlockIds.getLap(block.blockId));
    size = ProtoWriter.putVarint(bytes, size, block.generationStamp);
    size = ProtoWriter.putVarint(bytes, size, block.length);
    size = ProtoWriter.putVarint(bytes, size, block.replication);
    size = ProtoWriter.putVarint(bytes, size, block.recoveryId);
    size = ProtoWriter.putVarint(bytes, size, state == null ? 0 : state.ordinal() + 1);
    for (Replica replica : block.getReplicas()) {
      int code = RowFormat.encodeReplica(replica.node.getIndex(), replica.mark, false);
      size = ProtoWriter.putVarint(bytes, size, code);
      size = ProtoWriter.putVarint(bytes, size, replica.state.ordinal());
      size = ProtoWriter.putVarint(bytes, size, replica.generationStamp ^ block.generationStamp);
      size = ProtoWriter.putVarint(bytes, size, replica.length ^ block.length);
    }
    recordsBySlot.put(slot, Arrays.copyOf(bytes, size));
  }

  /** Returns false if the slot has no record. */
  boolean readRecord(long slot, BlockRecord block) {
    byte[] bytes = recordsBySlot.get(slot);
    if (bytes == null) {
      return false;
    }
    ProtoReader reader = new ProtoReader(bytes);
    block.resetBlock(BlockIds.composeId(reader.readVarint(), slot));
    block.generationStamp = reader.readVarint();
    block.length = reader.readVarint();
    block.replication = reader.readInt();
    block.recoveryId = reader.readVarint();
    int stateCode = reader.readInt();
    block.constructionState = stateCode == 0 ? null : BLOCK_STATES[stateCode - 1];
    while (reader.hasRemaining()) {
      int code = reader.readInt();
      block
          .appendReplica(registry.getNode(RowFormat.getNodeIndex(code)), RowFormat.getMark(code))
          .setContent(
              REPLICA_STATES[reader.readInt()],
              reader.readVarint() ^ block.generationStamp,
              reader.readVarint() ^ block.length);
    }
    return true;
  }

  void removeRecord(long slot) {
    recordsBySlot.remove(slot);
  }
}
