package io.qjfs.store.inode;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.store.encoding.BitReader;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.IdRangeBases;
import io.qjfs.store.encoding.NumberReader;
import io.qjfs.store.encoding.NumberWriter;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link BlockList} in leaves and checkpoints. Not thread-safe. */
final class BlockListCodec {
  // These keep the file length from overflowing.
  private static final long MAX_IMPLIED_BLOCK_SIZE = 1L << 40;
  private static final int MAX_IMPLIED_BLOCK_COUNT = 1 << 20;

  /** Most calls need only a file's length, so longer lists are decoded on demand. */
  private static final int MAX_EAGER_BYTES = 20;

  private static final long FIRST_HDFS_BLOCK_ID = 1L << 30;

  /** The encodings. In the first two, the file length implies the length of each block. */
  enum Form {
    /** Every block has the initial stamp. */
    REGULAR,
    /**
     * Each block has a stamp code: 0 for the initial stamp, else {@link #toStampCode}. In a leaf, a
     * 0 before the last block is followed by the number of further blocks with the initial stamp,
     * which have no code.
     */
    STAMPED,
    /** Each block has a stamp and a length. */
    EXPLICIT
  }

  private final BlockList blocks;
  private final Runnable deferredDecoder = this::decodeDeferredBlocks;
  private final BitReader deferredInput = new BitReader();

  // The parameters of the list that is being read.
  private boolean hasStamps;
  private long baseBlockId;
  private long blockSize;
  private long fileLength;
  private boolean isLeaf;
  private boolean usesBases;
  private long firstBlockId;

  /** The prediction for the first block. */
  private long firstStamp;

  /** Creates a decoder into {@code blocks}. */
  BlockListCodec(BlockList blocks) {
    this.blocks = blocks;
  }

  static Form chooseForm(BlockList blocks, long blockSize) {
    int blockCount = blocks.getBlockCount();
    if (blockSize > MAX_IMPLIED_BLOCK_SIZE || blockCount > MAX_IMPLIED_BLOCK_COUNT) {
      return Form.EXPLICIT;
    }
    Form form = Form.REGULAR;
    for (int i = 0; i < blockCount; i++) {
      long length = blocks.getLength(i);
      if (length <= 0 || length > blockSize || (length < blockSize && i < blockCount - 1)) {
        return Form.EXPLICIT;
      }
      if (blocks.getGenerationStamp(i) != INITIAL_GENERATION_STAMP) {
        form = Form.STAMPED;
      }
    }
    return form;
  }

  static void writeBlocks(
      BlockList blocks,
      Form form,
      long baseBlockId,
      @Nullable IdRangeBases bases,
      NumberWriter output) {
    boolean usesBases =
        form == Form.STAMPED && bases != null && IdRangeBases.coversBlockId(blocks.getBlockId(0));
    long firstStamp = INITIAL_GENERATION_STAMP;
    if (bases != null && usesBases) {
      bases.initializeStamp(blocks.getBlockId(0), blocks.getGenerationStamp(0));
      firstStamp = bases.predictStamp(blocks.getBlockId(0));
    }
    if (form == Form.STAMPED) {
      output.writeVarint(0);
    }
    output.writeVarint(form == Form.EXPLICIT ? blocks.getBlockCount() : blocks.getTotalLength());
    long previousId = baseBlockId;
    long previousStamp = INITIAL_GENERATION_STAMP;
    int runEnd = 0;
    for (int i = 0; i < blocks.getBlockCount(); i++) {
      long idDelta = blocks.getBlockId(i) - previousId;
      long stamp = blocks.getGenerationStamp(i);
      output.writeSignedVarint(idDelta);
      if (form == Form.STAMPED && i >= runEnd) {
        long predicted =
            i == 0 ? firstStamp : predictStamp(previousId, previousStamp, idDelta, usesBases);
        output.writeVarint(toStampCode(stamp, predicted));
        if (bases != null && stamp == INITIAL_GENERATION_STAMP && i < blocks.getBlockCount() - 1) {
          runEnd = findNextRaisedStamp(blocks, i);
          output.writeVarint(runEnd - i - 1);
        }
      } else if (form == Form.EXPLICIT) {
        output.writeVarint(stamp - INITIAL_GENERATION_STAMP);
        output.writeVarint(blocks.getLength(i));
      }
      previousId += idDelta;
      previousStamp = stamp;
    }
  }

  /** Returns the first index from {@code start} without the initial stamp, or the block count. */
  private static int findNextRaisedStamp(BlockList blocks, int start) {
    int index = start;
    while (index < blocks.getBlockCount()
        && blocks.getGenerationStamp(index) == INITIAL_GENERATION_STAMP) {
      index++;
    }
    return index;
  }

  /** Only a leaf has {@code bases}. Its list is the rest of the input, which may be left unread. */
  void readBlocks(
      NumberReader input,
      boolean isRegular,
      boolean hasStampCodes,
      long baseBlockId,
      long blockSize,
      @Nullable IdRangeBases bases) {
    blocks.clear();
    this.baseBlockId = baseBlockId;
    this.blockSize = blockSize;
    isLeaf = bases != null;
    // With such a block size, an empty list is regular.
    hasStamps =
        !isRegular && hasStampCodes && blockSize <= MAX_IMPLIED_BLOCK_SIZE && input.skipZero();
    if (!isRegular && !hasStamps) {
      decodeExplicitBlocks(input);
      return;
    }
    fileLength = input.readVarint();
    firstBlockId = fileLength > 0 ? baseBlockId + input.readSignedVarint() : 0;
    usesBases = hasStamps && bases != null && IdRangeBases.coversBlockId(firstBlockId);
    firstStamp =
        bases != null && usesBases ? bases.predictStamp(firstBlockId) : INITIAL_GENERATION_STAMP;
    if (input instanceof BitReader bits && bits.getRemainingBytes() > MAX_EAGER_BYTES) {
      deferredInput.copyRemainder(bits);
      blocks.deferBlocks((int) Math.ceilDiv(fileLength, blockSize), fileLength, deferredDecoder);
    } else {
      decodeImpliedBlocks(input);
    }
  }

  /**
   * Like {@link #readBlocks} for a short regular list in a leaf. Most lists are, and this method's
   * calls have one receiver type.
   */
  boolean tryReadShortList(BitReader input, long baseBlockId, long blockSize) {
    if (input.getRemainingBytes() > MAX_EAGER_BYTES + Long.BYTES) {
      return false;
    }
    blocks.clear();
    long blockId = baseBlockId;
    for (long remaining = input.readVarint(); remaining > 0; remaining -= blockSize) {
      blockId += input.readSignedVarint();
      blocks.addBlock(blockId, INITIAL_GENERATION_STAMP, Math.min(remaining, blockSize));
    }
    return true;
  }

  private void decodeDeferredBlocks() {
    decodeImpliedBlocks(deferredInput);
  }

  private void decodeImpliedBlocks(NumberReader input) {
    long blockId = firstBlockId;
    long stamp = firstStamp;
    boolean isFirst = true;
    long runLength = 0;
    // Every later iteration consumes input, so a corrupt length or block size ends in an exception.
    for (long remaining = fileLength; remaining > 0; remaining -= blockSize) {
      long idDelta = isFirst ? 0 : input.readSignedVarint();
      if (runLength > 0) {
        runLength--;
      } else if (hasStamps) {
        stamp = toStamp(input.readVarint(), predictStamp(blockId, stamp, idDelta, usesBases));
        if (isLeaf && stamp == INITIAL_GENERATION_STAMP && remaining > blockSize) {
          runLength = input.readVarint();
        }
      }
      blockId += idDelta;
      isFirst = false;
      blocks.addBlock(blockId, stamp, Math.min(remaining, blockSize));
    }
  }

  private void decodeExplicitBlocks(NumberReader input) {
    long blockId = baseBlockId;
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      blockId += input.readSignedVarint();
      blocks.addBlock(blockId, input.readVarint() + INITIAL_GENERATION_STAMP, input.readVarint());
    }
  }

  /**
   * HDFS increments both counters for each block, so imported stamps follow the IDs. With {@code
   * usesMeanRate}, appends and recoveries are assumed to continue at their earlier rate.
   */
  private static long predictStamp(
      long previousId, long previousStamp, long idDelta, boolean usesMeanRate) {
    if (usesMeanRate) {
      double stampCount = (double) (previousStamp - INITIAL_GENERATION_STAMP);
      return previousStamp
          + (long) (idDelta * stampCount / Math.max(1, previousId - FIRST_HDFS_BLOCK_ID));
    }
    return previousStamp == INITIAL_GENERATION_STAMP ? previousStamp : previousStamp + idDelta;
  }

  /** Numbers the stamps by their distance from the prediction, with the initial stamp first. */
  private static long toStampCode(long stamp, long predictedStamp) {
    long rank = Bytes.encodeZigzag(stamp - predictedStamp);
    int order =
        Long.compareUnsigned(rank, Bytes.encodeZigzag(INITIAL_GENERATION_STAMP - predictedStamp));
    return order == 0 ? 0 : rank + (order < 0 ? 1 : 0);
  }

  private static long toStamp(long code, long predictedStamp) {
    int order =
        Long.compareUnsigned(code, Bytes.encodeZigzag(INITIAL_GENERATION_STAMP - predictedStamp));
    return code == 0
        ? INITIAL_GENERATION_STAMP
        : predictedStamp + Bytes.decodeZigzag(code - (order <= 0 ? 1 : 0));
  }
}
