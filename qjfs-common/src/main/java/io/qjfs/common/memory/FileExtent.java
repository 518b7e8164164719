package io.qjfs.common.memory;

import io.qjfs.common.Libc;
import java.util.Objects;

/** The range of a {@link RetainedMemory}'s file that one region maps. */
record FileExtent(int descriptor, long fileOffset, Runnable releaseAction) {
  /** The file is sparse, so every extent has the same size. */
  static final long SIZE_BYTES = 1L << 40;

  private static final int FALLOC_FL_KEEP_SIZE_AND_PUNCH_HOLE = 0x3;

  void mapAt(long address, long sizeBytes) {
    Objects.checkFromIndexSize(0, sizeBytes, SIZE_BYTES);
    MemorySyscalls.mapFileAt(address, sizeBytes, descriptor, fileOffset);
  }

  /** Zeroes a range and frees its pages. */
  void clearRange(long offset, long lengthBytes) {
    if (Libc.fallocate(
            descriptor, FALLOC_FL_KEEP_SIZE_AND_PUNCH_HOLE, fileOffset + offset, lengthBytes)
        != 0) {
      throw new IllegalStateException(
          "Cannot free retained memory: fileOffset=%d, lengthBytes=%d"
              .formatted(fileOffset + offset, lengthBytes));
    }
  }
}
