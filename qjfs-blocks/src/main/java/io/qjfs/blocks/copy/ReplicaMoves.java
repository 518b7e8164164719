package io.qjfs.blocks.copy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Corrects the locations of a stored index with the <em>moves</em> since it was stored. A move is
 * the list of a block's holders after one has deleted its replica. Not thread-safe.
 *
 * <pre>
 * move: | block ID (8) | stamp (8) | holder count (2) | node keys (8 each) |
 * </pre>
 */
public final class ReplicaMoves {
  /** Bounds the heap. Further moves of blocks that are newer than the index are left to reports. */
  private static final int MAX_PENDING_COUNT = 100_000;

  private record Move(long generationStamp, long[] holderKeys) {}

  private final IndexPin.Source source;
  private final BlockRecord block = new BlockRecord();

  /** The last move of each block that the replay has not yet completed, by block ID. */
  private final NavigableMap<Long, Move> pendingMoves = new TreeMap<>();

  ReplicaMoves(IndexPin.Source source) {
    this.source = source;
  }

  /** Returns the move of a block that has just lost a replica. */
  public static byte[] encodeMove(BlockRecord block) {
    long[] holderKeys = StorageNode.collectKeys(block.selectNodes(block::isReadable));
    ByteBuffer move = ByteBuffer.allocate(Character.BYTES + (2 + holderKeys.length) * Long.BYTES);
    move.putLong(block.blockId).putLong(block.generationStamp).putChar((char) holderKeys.length);
    move.asLongBuffer().put(holderKeys);
    return move.array();
  }

  /** Takes moves in the order in which they were encoded. Follows the end of the index's load. */
  public void addMoves(ByteBuffer moves) throws IOException {
    source.accessIndex(
        () -> {
          while (moves.hasRemaining()) {
            long blockId = moves.getLong();
            var move = new Move(moves.getLong(), new long[moves.getChar()]);
            Arrays.setAll(move.holderKeys(), _ -> moves.getLong());
            pendingMoves.remove(blockId);
            if (!tryApplyMove(blockId, move) && pendingMoves.size() < MAX_PENDING_COUNT) {
              pendingMoves.put(blockId, move);
            }
          }
        });
  }

  /** Call it often during the replay of the journal. */
  public void applyPendingMoves() throws IOException {
    if (!source.coverage().usesStoredLocations()) {
      pendingMoves.clear();
    }
    if (!pendingMoves.isEmpty()) {
      source.accessIndex(
          () ->
              pendingMoves
                  .headMap(source.index().getLastBlockId(), true)
                  .entrySet()
                  .removeIf(entry -> tryApplyMove(entry.getKey(), entry.getValue())));
    }
  }

  /** Returns false if a later edit may give the block the stamp of {@code move}. */
  private boolean tryApplyMove(long blockId, Move move) {
    BlockIndex index = source.index();
    if (InternalIds.getRowId(blockId) > index.getLastBlockId()) {
      return false;
    }
    try {
      if (!index.lockBlock(blockId, block) || block.generationStamp > move.generationStamp()) {
        return true;
      }
      if (!block.isComplete() || block.generationStamp < move.generationStamp()) {
        return false;
      }
      replaceHolders(move.holderKeys());
      index.storeAndUnlock(block);
      return true;
    } finally {
      index.unlockBlock(block);
    }
  }

  /** A new holder is a target, which justifies nothing even if its report is being applied. */
  private void replaceHolders(long[] holderKeys) {
    block.removeReplicas(
        replica ->
            !replica.node.getReports().hasEverReported() && !replica.node.isAmong(holderKeys));
    for (long holderKey : holderKeys) {
      StorageNode node = source.registry().findOrAddNode(holderKey);
      if (node != null && !node.getReports().hasEverReported() && block.findReplica(node) == null) {
        block
            .putReplica(node)
            .setContent(ReplicaState.EXPECTED, block.generationStamp, block.length);
      }
    }
  }
}
