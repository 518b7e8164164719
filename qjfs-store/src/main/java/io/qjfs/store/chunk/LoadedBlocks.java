package io.qjfs.store.chunk;

import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import org.jspecify.annotations.Nullable;

/** Passes the blocks of one checkpoint chunk to the listener in batches. */
final class LoadedBlocks {
  private final BlockListener listener;
  private final long[] blockIds = new long[BlockListener.MAX_LOADED_BLOCK_COUNT];
  private final long[] generationStamps = new long[blockIds.length];
  private final long[] lengths = new long[blockIds.length];
  private final int[] replications = new int[blockIds.length];
  private int count;

  LoadedBlocks(BlockListener listener) {
    this.listener = listener;
  }

  void addBlocks(Inode file) {
    int replication = file.attributes.getReplication();
    int blockCount = file.getBlockCount();
    for (int i = 0; i < blockCount; i++) {
      BlockConstruction construction = i == blockCount - 1 ? file.getConstruction() : null;
      addBlock(
          file.getBlockId(i),
          file.getBlockGenerationStamp(i),
          file.getBlockLength(i),
          replication,
          construction);
    }
  }

  void flushBlocks() {
    listener.onBlocksLoaded(blockIds, generationStamps, lengths, replications, count);
    count = 0;
  }

  void addBlock(
      long blockId,
      long generationStamp,
      long length,
      int replication,
      @Nullable BlockConstruction construction) {
    if (construction != null) {
      listener.onBlockAdded(blockId, generationStamp, length, replication, construction);
      return;
    }
    blockIds[count] = blockId;
    generationStamps[count] = generationStamp;
    lengths[count] = length;
    replications[count] = replication;
    if (++count == blockIds.length) {
      flushBlocks();
    }
  }
}
