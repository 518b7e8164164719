package io.qjfs.blocks.memory;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.invoke.VarHandle;

/**
 * Bounded off-heap queue of longs, addressed by ever-increasing positions. One thread at a time
 * writes at the tail, and one at a time reads at the head.
 */
public final class LongRing implements AutoCloseable {
  /** Separates the two positions, so that they share no cache line. */
  private static final int POSITION_SPACING_BYTES = 128;

  private final NativeRegion region;
  private final int capacity;
  private final long headAddress;
  private final long tailAddress;
  private final long elementAddress;

  /** The writer's copy of the head, on the cache line of the tail. */
  private final long cachedHeadAddress;

  /** {@code capacity} is a power of two. */
  public LongRing(int capacity) {
    this.capacity = capacity;
    region = NativeRegion.reserve(2 * POSITION_SPACING_BYTES + (long) capacity * Long.BYTES);
    headAddress = region.getAddress();
    tailAddress = headAddress + POSITION_SPACING_BYTES;
    cachedHeadAddress = tailAddress + Long.BYTES;
    elementAddress = tailAddress + POSITION_SPACING_BYTES;
  }

  /** Keeps page faults off the writer. Allowed only before the first use. */
  public void pretouchPages() {
    region.getSegment().fill((byte) 0);
  }

  /** Returns whether the writer may set the elements from the tail up to {@code endPosition}. */
  public boolean canWriteUntil(long endPosition) {
    if (endPosition - NativeMemory.getLong(cachedHeadAddress) > capacity) {
      NativeMemory.putLong(cachedHeadAddress, getHead());
    }
    return endPosition - NativeMemory.getLong(cachedHeadAddress) <= capacity;
  }

  public long getHead() {
    return loadPosition(headAddress);
  }

  public long getTail() {
    return loadPosition(tailAddress);
  }

  public void setHead(long position) {
    storePosition(headAddress, position);
  }

  public void setTail(long position) {
    storePosition(tailAddress, position);
  }

  public long getElement(long position) {
    return NativeMemory.getLong(elementAddress + (position & (capacity - 1)) * Long.BYTES);
  }

  public void setElement(long position, long value) {
    NativeMemory.putLong(elementAddress + (position & (capacity - 1)) * Long.BYTES, value);
  }

  private static long loadPosition(long address) {
    long position = NativeMemory.getLong(address);
    VarHandle.acquireFence();
    return position;
  }

  private static void storePosition(long address, long position) {
    VarHandle.releaseFence();
    NativeMemory.putLong(address, position);
  }

  @Override
  public void close() {
    region.close();
  }
}
