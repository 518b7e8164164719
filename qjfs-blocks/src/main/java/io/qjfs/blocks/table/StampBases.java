package io.qjfs.blocks.table;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Short codes for the stamps of imported blocks. HDFS increments the ID and the stamp together, so
 * their difference changes slowly. Each range of IDs has two bases for that difference, which its
 * first blocks set; the second is for ranges whose first block was appended to. Thread-safe.
 */
public final class StampBases implements AutoCloseable {
  static final int CODE_BITS = 23;

  /** The code of the initial stamp. */
  static final int INITIAL_CODE = 0;

  private static final int DELTA_BITS = CODE_BITS - 1;
  private static final long DELTA_LIMIT = 1L << DELTA_BITS;
  private static final int RANGE_ID_BITS = 22;
  private static final int BASES_PER_RANGE = 2;

  private final NativeRegion region;
  private final long baseAddress;
  private final AtomicLong usedBytes = new AtomicLong();

  public StampBases(RegionSource regions, long blockIdLimit) {
    region = regions.openRegion("stamp-bases", getOffset(blockIdLimit, 0));
    baseAddress = region.getAddress();
  }

  private static long getOffset(long blockId, long baseIndex) {
    return ((blockId >>> RANGE_ID_BITS) * BASES_PER_RANGE + baseIndex) * Long.BYTES;
  }

  /** Returns {@link #INITIAL_CODE} if the stamp has no code. */
  long encodeStamp(long blockId, long generationStamp) {
    if (generationStamp == INITIAL_GENERATION_STAMP) {
      return INITIAL_CODE;
    }
    long difference = generationStamp - blockId;
    for (long baseIndex = 0; baseIndex < BASES_PER_RANGE; baseIndex++) {
      long offset = getOffset(blockId, baseIndex);
      if (NativeMemory.getLong(baseAddress + offset) == 0) {
        NativeMemory.compareAndSetLong(baseAddress + offset, 0, (difference - DELTA_LIMIT / 2) | 1);
        usedBytes.accumulateAndGet(offset + Long.BYTES, Math::max);
      }
      long delta = difference - NativeMemory.getLong(baseAddress + offset);
      if (delta > 0 && delta < DELTA_LIMIT) {
        return (baseIndex << DELTA_BITS) | delta;
      }
    }
    return INITIAL_CODE;
  }

  long decodeStamp(long blockId, long code) {
    return code == INITIAL_CODE
        ? INITIAL_GENERATION_STAMP
        : blockId + getBase(blockId, code >>> DELTA_BITS) + (code & (DELTA_LIMIT - 1));
  }

  long getBase(long blockId, long baseIndex) {
    return NativeMemory.getLong(baseAddress + getOffset(blockId, baseIndex));
  }

  /** Requires that no code is in use and that no other thread encodes a stamp. */
  public void clearBases() {
    region.releasePages(0, region.getSizeBytes());
    usedBytes.set(0);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  @Override
  public void close() {
    region.close();
  }
}
