package io.qjfs.store.inode;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reusable list of a file's blocks. Not thread-safe. */
public final class BlockList {
  /** A block is its ID, generation stamp and length. */
  static final int FIELD_COUNT = 3;

  private long[] fields = new long[4 * FIELD_COUNT];
  private int blockCount;
  private long totalLength;

  /** The first blocks of an open file, which are not copied. {@code fields} has the others. */
  private long[] sharedFields = fields;

  private int sharedCount;

  /** Adds the blocks when one is first needed. */
  private @Nullable Runnable pendingDecoder;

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
    runPendingDecoder();
    return index < sharedCount
        ? sharedFields[index * FIELD_COUNT + field]
        : fields[(index - sharedCount) * FIELD_COUNT + field];
  }

  public void clear() {
    blockCount = 0;
    totalLength = 0;
    sharedCount = 0;
    // The comparison avoids the garbage collector's write barrier.
    if (pendingDecoder != null) {
      pendingDecoder = null;
    }
  }

  /** Sets the totals of an empty list, whose blocks {@code decoder} adds on demand. */
  void deferBlocks(int count, long length, Runnable decoder) {
    blockCount = count;
    totalLength = length;
    pendingDecoder = decoder;
  }

  private void runPendingDecoder() {
    Runnable decoder = pendingDecoder;
    if (decoder != null) {
      clear();
      decoder.run();
    }
  }

  public void addBlock(long blockId, long generationStamp, long length) {
    runPendingDecoder();
    int index = blockCount++ - sharedCount;
    if (index * FIELD_COUNT == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
    setBlock(fields, index, blockId, generationStamp, length);
    totalLength += length;
  }

  /** Requires a list that {@link #setBlocks} or {@link #addBlock} has filled. */
  public void removeLastBlock() {
    totalLength -= getLength(blockCount - 1);
    blockCount--;
    sharedCount = Math.min(sharedCount, blockCount);
  }

  void setBlocks(OpenFile file) {
    clear();
    sharedFields = file.earlierBlocks;
    sharedCount = Math.max(file.blockCount - 1, 0);
    setBlock(fields, 0, file.blockId, file.generationStamp, file.blockLength);
    blockCount = file.blockCount;
    totalLength = file.getLength();
  }

  public long computeHash() {
    long hash = 0;
    for (int i = 0; i < blockCount; i++) {
      hash = Digests.mixBlock(hash, getBlockId(i), getGenerationStamp(i), getLength(i));
    }
    return hash;
  }

  static void setBlock(long[] fields, int index, long blockId, long generationStamp, long length) {
    fields[index * FIELD_COUNT] = blockId;
    fields[index * FIELD_COUNT + 1] = generationStamp;
    fields[index * FIELD_COUNT + 2] = length;
  }
}
