package io.qjfs.simulation.environment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One file as the page cache and as the medium hold it. Sectors are written atomically but in any
 * order, and are small, so that short records tear too.
 */
final class FileContent {
  private static final int SECTOR_BYTES = 32;

  private byte[] cached = new byte[0];
  private byte[] durable = new byte[0];
  private int size;
  private int durableSize;
  private final BitSet dirtySectors = new BitSet();
  private final BitSet corruptOffsets = new BitSet();
  private final BitSet flippedBits = new BitSet();

  int getSize() {
    return size;
  }

  void read(ByteBuffer target, long offset) {
    if (offset < size) {
      target.put(cached, (int) offset, Math.min(target.remaining(), size - (int) offset));
    }
  }

  void write(ByteBuffer source, int offset, int length) {
    int end = offset + length;
    if (end > cached.length) {
      int capacity = Math.ceilDiv(end, SECTOR_BYTES) * SECTOR_BYTES;
      cached = Arrays.copyOf(cached, capacity);
      durable = Arrays.copyOf(durable, capacity);
    }
    source.get(cached, offset, length);
    size = Math.max(size, end);
    markDirty(offset, end);
  }

  void truncate(int newSize) {
    if (newSize < size) {
      Arrays.fill(cached, newSize, size, (byte) 0);
      markDirty(newSize, size);
      size = newSize;
    }
  }

  private void markDirty(int start, int end) {
    dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
    corruptOffsets.clear(start, end);
    flippedBits.clear(start * Byte.SIZE, end * Byte.SIZE);
  }

  /**
   * Writes back the dirty sectors, and the size, for which {@code written} holds. The others become
   * clean all the same, as Linux pages do after a write error.
   */
  void writeBack(BooleanSupplier written) {
    for (int sector = dirtySectors.nextSetBit(0);
        sector >= 0;
        sector = dirtySectors.nextSetBit(sector + 1)) {
      if (written.getAsBoolean()) {
        System.arraycopy(
            cached, sector * SECTOR_BYTES, durable, sector * SECTOR_BYTES, SECTOR_BYTES);
      }
    }
    dirtySectors.clear();
    if (written.getAsBoolean()) {
      durableSize = size;
      Arrays.fill(durable, size, durable.length, (byte) 0);
    }
  }

  /** Returns the file as it would be read after a reboot that writes nothing back. */
  FileContent copyDurable() {
    FileContent copy = new FileContent();
    copy.durable = durable.clone();
    Arrays.fill(copy.durable, durableSize, durable.length, (byte) 0);
    copy.cached = copy.durable.clone();
    copy.size = durableSize;
    copy.durableSize = durableSize;
    copy.corruptOffsets.or(corruptOffsets);
    copy.flippedBits.or(flippedBits);
    return copy;
  }

  /** Like {@link #viewDurable}, but with every flipped bit restored. */
  FileContent viewWritten() {
    FileContent view = viewDurable();
    view.cached = durable.clone();
    flippedBits.stream()
        .forEach(bit -> view.cached[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE)));
    return view;
  }

  /** Like {@link #copyDurable}, but shares the bytes: for reading, until this file changes. */
  FileContent viewDurable() {
    FileContent view = new FileContent();
    view.cached = durable;
    view.size = durableSize;
    return view;
  }

  /** Flips one bit before the trailing zeros. */
  void flipBit(RandomGenerator random) {
    int usedBytes = size;
    while (usedBytes > 0 && cached[usedBytes - 1] == 0) {
      usedBytes--;
    }
    if (usedBytes > 0) {
      int offset = random.nextInt(usedBytes);
      int bitIndex = random.nextInt(Byte.SIZE);
      flippedBits.flip(offset * Byte.SIZE + bitIndex);
      byte mask = (byte) (1 << bitIndex);
      cached[offset] ^= mask;
      durable[offset] ^= mask;
      corruptOffsets.set(offset);
    }
  }

  boolean isCorrupt() {
    return !corruptOffsets.isEmpty();
  }
}
