package io.qjfs.store;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;

import java.util.Arrays;
import java.util.Objects;

/**
 * Reusable list of a file's blocks, and its encoding in leaves and checkpoints. Not thread-safe.
 *
 * <p>A list is <em>regular</em> if every block has the initial stamp, the last is not empty and all
 * others are full. The file length then implies everything but the block IDs.
 */
final class BlockList {
  /** A block is its ID, generation stamp and length. */
  static final int FIELD_COUNT = 3;

  private static final long MAX_REGULAR_BLOCK_SIZE = 1L << 40;
  private static final int MAX_REGULAR_BLOCK_COUNT = 1 << 20;

  private long[] fields = new long[4 * FIELD_COUNT];
  private int blockCount;
  private long totalLength;

  /** The first blocks of an open file, which are not copied. {@code fields} has the others. */
  private long[] sharedFields = fields;

  private int sharedCount;

  int getBlockCount() {
    return blockCount;
  }

  long getTotalLength() {
    return totalLength;
  }

  long getBlockId(int index) {
    return getField(index, 0);
  }

  long getGenerationStamp(int index) {
    return getField(index, 1);
  }

  long getLength(int index) {
    return getField(index, 2);
  }

  private long getField(int index, int field) {
    Objects.checkIndex(index, blockCount);
    return index < sharedCount
        ? sharedFields[index * FIELD_COUNT + field]
        : fields[(index - sharedCount) * FIELD_COUNT + field];
  }

  void clear() {
    blockCount = 0;
    totalLength = 0;
    sharedCount = 0;
  }

  void addBlock(long blockId, long generationStamp, long length) {
    int index = blockCount++ - sharedCount;
    if (index * FIELD_COUNT == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
    setBlock(fields, index, blockId, generationStamp, length);
    totalLength += length;
  }

  void setBlocks(OpenFile file) {
    sharedFields = file.earlierBlocks;
    sharedCount = Math.max(file.blockCount - 1, 0);
    setBlock(fields, 0, file.blockId, file.generationStamp, file.blockLength);
    blockCount = file.blockCount;
    totalLength = file.getLength();
  }

  long computeHash() {
    long hash = 0;
    for (int i = 0; i < blockCount; i++) {
      hash = Digests.mixBlock(hash, getBlockId(i), getGenerationStamp(i), getLength(i));
    }
    return hash;
  }

  boolean isRegular(long blockSize) {
    // The limits keep totalLength from overflowing.
    if (blockSize > MAX_REGULAR_BLOCK_SIZE || blockCount > MAX_REGULAR_BLOCK_COUNT) {
      return false;
    }
    for (int i = 0; i < blockCount; i++) {
      long length = getLength(i);
      if (getGenerationStamp(i) != INITIAL_GENERATION_STAMP
          || length <= 0
          || length > blockSize
          || (length < blockSize && i < blockCount - 1)) {
        return false;
      }
    }
    return true;
  }

  void writeTo(ByteWriter output, boolean isRegular, long baseBlockId) {
    output.writeVarint(isRegular ? totalLength : blockCount);
    long previousId = baseBlockId;
    for (int i = 0; i < blockCount; i++) {
      long blockId = getBlockId(i);
      output.writeSignedVarint(blockId - previousId);
      previousId = blockId;
      if (!isRegular) {
        output.writeVarint(getGenerationStamp(i) - INITIAL_GENERATION_STAMP);
        output.writeVarint(getLength(i));
      }
    }
  }

  void readFrom(ByteReader input, boolean isRegular, long baseBlockId, long blockSize) {
    clear();
    long blockId = baseBlockId;
    if (isRegular) {
      // Every iteration consumes input, so a corrupt length or block size ends in an exception.
      for (long remaining = input.readVarint(); remaining > 0; remaining -= blockSize) {
        blockId += input.readSignedVarint();
        addBlock(blockId, INITIAL_GENERATION_STAMP, Math.min(remaining, blockSize));
      }
    } else {
      for (int remaining = input.readLength(); remaining > 0; remaining--) {
        blockId += input.readSignedVarint();
        addBlock(blockId, input.readVarint() + INITIAL_GENERATION_STAMP, input.readVarint());
      }
    }
  }

  static void setBlock(long[] fields, int index, long blockId, long generationStamp, long length) {
    fields[index * FIELD_COUNT] = blockId;
    fields[index * FIELD_COUNT + 1] = generationStamp;
    fields[index * FIELD_COUNT + 2] = length;
  }
}
