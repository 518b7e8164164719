package io.qjfs.protocol.wire;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Reuses the arrays of very large frames on one event loop. Allocating one per block report makes
 * the garbage collector run continuously and grows the heap by gigabytes.
 */
public final class FrameArrayPool {
  /** Smaller frames are not pooled. */
  public static final int MIN_FRAME_BYTES = 1 << 20;

  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  private final long maxPooledBytes;
  private final ArrayDeque<byte[]> arrays = new ArrayDeque<>();
  private long pooledBytes;
  private long idleMillis;

  public FrameArrayPool(long maxPooledBytes) {
    this.maxPooledBytes = maxPooledBytes;
  }

  /** Returns an array with unspecified content and between one and two times {@code minLength}. */
  byte[] acquireArray(int minLength) {
    if (minLength < MIN_FRAME_BYTES) {
      return new byte[minLength];
    }
    idleMillis = 0;
    for (Iterator<byte[]> iterator = arrays.descendingIterator(); iterator.hasNext(); ) {
      byte[] array = iterator.next();
      if (array.length >= minLength && array.length / 2 <= minLength) {
        iterator.remove();
        pooledBytes -= array.length;
        return array;
      }
    }
    return new byte[minLength + minLength / 16];
  }

  void releaseArray(byte[] array) {
    arrays.addLast(array);
    pooledBytes += array.length;
    while (pooledBytes > maxPooledBytes) {
      pooledBytes -= arrays.removeFirst().length;
    }
  }

  public void handleTick(long elapsedMillis) {
    idleMillis += elapsedMillis;
    if (idleMillis > IDLE_TIMEOUT_MILLIS) {
      arrays.clear();
      pooledBytes = 0;
    }
  }
}
