package io.qjfs.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of an open file as a persistent list, last block first, so that versions share their
 * common prefix and adding a block takes constant time. Immutable.
 */
final class BlockChain {
  static final BlockChain EMPTY = new BlockChain(null, 0, 0, 0);

  final long blockId;
  final long generationStamp;
  final long length;

  // Totals of this block and all blocks before it.
  final int blockCount;
  final long totalLength;
  final long hash;

  private final @Nullable BlockChain previous;

  private BlockChain(
      @Nullable BlockChain previous, long blockId, long generationStamp, long length) {
    this.previous = previous;
    this.blockId = blockId;
    this.generationStamp = generationStamp;
    this.length = length;
    blockCount = previous == null ? 0 : previous.blockCount + 1;
    totalLength = previous == null ? 0 : previous.totalLength + length;
    hash = previous == null ? 0 : Digests.mixBlock(previous.hash, blockId, generationStamp, length);
  }

  BlockChain appendBlock(long newBlockId, long newGenerationStamp, long newLength) {
    return new BlockChain(this, newBlockId, newGenerationStamp, newLength);
  }

  /** Loads the previous block into the cache, and returns a value that depends on the load. */
  long prefetchPrevious() {
    return previous == null ? 0 : previous.hash + previous.blockId;
  }

  /** Returns the list without its last block. */
  BlockChain getPrevious() {
    return Objects.requireNonNull(previous, "Block list is empty");
  }
}
