package io.qjfs.namespace.lease;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;

/** The stamp and the storage nodes with which a pipeline or a recovery rewrites a block. */
public final class BlockReopening {
  private BlockReopening() {}

  /** Returns a new stamp for a last block that keeps its journaled bytes. */
  public static long computeNextStamp(BlockService blocks, NamespaceView view, Inode file) {
    int index = file.getBlockCount() - 1;
    return computeNextStamp(blocks, view, file, index, file.getBlockLength(index));
  }

  /** Returns a new stamp for the block at {@code index}, which is or becomes the last one. */
  public static long computeNextStamp(
      BlockService blocks, NamespaceView view, Inode file, int index, long newLength) {
    var block =
        new GenerationStamps.BlockState(
            file.getBlockId(index),
            file.getBlockGenerationStamp(index),
            file.getBlockLength(index),
            LeaseRecovery.getRecoveryId(file));
    GenerationStamps stamps = blocks.getGenerationStamps();
    long replicaStamp =
        stamps.predatesRollback(block.blockId(), block.generationStamp())
            ? blocks.findMaxReplicaStamp(block.blockId())
            : 0;
    return stamps.computeNextStamp(
        view.getLastGenerationStamp(), block, replicaStamp, newLength < block.length());
  }

  /** Returns the holders of a complete block that is about to be reopened. */
  public static long[] getSourceKeys(BlockService blocks, PathName path, long blockId)
      throws RemoteError {
    long[] nodeKeys = blocks.getSourceNodeKeys(blockId);
    if (nodeKeys.length == 0) {
      throw new RemoteError(
          ErrorType.IO, "blockId=" + blockId + " of " + path + " has no live replica");
    }
    return nodeKeys;
  }
}
