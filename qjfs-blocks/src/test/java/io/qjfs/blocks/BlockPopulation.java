package io.qjfs.blocks;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockListener;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/** Synthetic complete blocks, as functions of a block number. */
public enum BlockPopulation {
  FRESH,
  /** 72,000 wraps; 3% with another stamp, 2% with replication 2, and 1% with 4 to 10. */
  AGED,
  /** Every block has its own stamp, below 2^37. */
  APPENDED,
  /** Lengths up to 1 TiB. */
  LONG,
  REPLICATION_4,
  REPLICATION_10,
  /** One in 2,100 IDs from 2^30, in runs of 2.75, with the irregular shares of {@link #AGED}. */
  IMPORTED,
  /** Random 63-bit IDs, as HDFS assigned before release 2.1. */
  RANDOM_IDS;

  private static final long FIRST_IMPORTED_ID = 1L << 30;
  private static final long IDS_PER_RUN = 5850;

  static long computeHash(long value) {
    return new SplittableRandom(value).nextLong() >>> 1;
  }

  public long getBlockId(long number) {
    long run = number * 4 / 11;
    return switch (this) {
      case AGED -> BlockIds.composeId(1 + computeHash(~run) % 72_000, number);
      case IMPORTED ->
          FIRST_IMPORTED_ID + run * IDS_PER_RUN + computeHash(~run) % IDS_PER_RUN + number;
      case RANDOM_IDS -> computeHash(~number) / 1024 * 1023;
      default -> BlockIds.FIRST_ID + number;
    };
  }

  /** Returns a counter that is at least the IDs of the first {@code blockCount} blocks. */
  public long getLastBlockId(long blockCount) {
    return switch (this) {
      case AGED -> BlockIds.composeId(72_001, blockCount);
      case RANDOM_IDS -> Long.MAX_VALUE / 1024 * 1023;
      default -> getBlockId(blockCount - 1);
    };
  }

  public long getGenerationStamp(long number) {
    long hash = computeHash(number + (1L << 40));
    long increment = this == APPENDED || hash % 100 < 3 ? 1 + (hash >>> 26) : 0;
    return INITIAL_GENERATION_STAMP
        + switch (this) {
          case AGED, APPENDED -> increment;
          case IMPORTED -> (getBlockId(number) - FIRST_IMPORTED_ID) * 11 / 10 + increment;
          case RANDOM_IDS -> number + increment;
          default -> 0;
        };
  }

  public long getLength(long number) {
    long hash = computeHash(number);
    if (this == LONG) {
      return hash >>> 23;
    }
    return hash % 3 == 0 ? hash >>> (36 + (hash & 15)) : 1 << 27;
  }

  public int getReplication(long number) {
    int share = (int) (computeHash(number + (2L << 40)) % 700);
    return switch (this) {
      case AGED, IMPORTED -> share < 7 ? 4 + share : share < 21 ? 2 : 3;
      default -> getMaxReplication();
    };
  }

  int getMaxReplication() {
    return switch (this) {
      case AGED, IMPORTED, REPLICATION_10 -> 10;
      case REPLICATION_4 -> 4;
      default -> 3;
    };
  }

  public StoredReplica createReplica(long number) {
    return new StoredReplica(
        getBlockId(number), getGenerationStamp(number), getLength(number), ReplicaState.FINALIZED);
  }

  /** Loads the blocks whose numbers {@code order} gives for a range of positions. */
  public void loadBlocks(
      BlockListener listener, long startPosition, long endPosition, LongUnaryOperator order) {
    long[] blockIds = new long[BlockListener.MAX_LOADED_BLOCK_COUNT];
    long[] stamps = new long[blockIds.length];
    long[] lengths = new long[blockIds.length];
    int[] replications = new int[blockIds.length];
    for (long position = startPosition; position < endPosition; position += blockIds.length) {
      int count = (int) Math.min(blockIds.length, endPosition - position);
      for (int i = 0; i < count; i++) {
        long number = order.applyAsLong(position + i);
        blockIds[i] = getBlockId(number);
        stamps[i] = getGenerationStamp(number);
        lengths[i] = getLength(number);
        replications[i] = getReplication(number);
      }
      listener.onBlocksLoaded(blockIds, stamps, lengths, replications, count);
    }
  }
}
