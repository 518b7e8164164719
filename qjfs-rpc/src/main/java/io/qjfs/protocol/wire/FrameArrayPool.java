package io.qjfs.protocol.wire;

import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays of very large frames on one port. Allocating one per block report makes the
 * garbage collector run continuously, and so do the idle arrays of a pool for each event loop.
 * Thread-safe.
 */
public final class FrameArrayPool {
  /** Smaller frames are not pooled. */
  public static final int MIN_FRAME_BYTES = 1 << 20;

  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  private final long maxPooledBytes;
  private final ArrayDeque<byte[]> arrays = new ArrayDeque<>();
  private long pooledBytes;
  private long timeMillis;
  private long lastUseMillis;

  public FrameArrayPool(long maxPooledBytes) {
    this.maxPooledBytes = maxPooledBytes;
  }

  /** Returns an array with unspecified content and between one and two times {@code minLength}. */
  byte[] acquireArray(int minLength) {
    if (minLength < MIN_FRAME_BYTES) {
      return new byte[minLength];
    }
    byte[] array = removeArray(minLength);
    return array != null ? array : new byte[minLength + minLength / 16];
  }

  private synchronized byte @Nullable [] removeArray(int minLength) {
    lastUseMillis = timeMillis;
    for (Iterator<byte[]> iterator = arrays.descendingIterator(); iterator.hasNext(); ) {
      byte[] array = iterator.next();
      if (array.length >= minLength && array.length / 2 <= minLength) {
        iterator.remove();
        pooledBytes -= array.length;
        return array;
      }
    }
    return null;
  }

  synchronized void releaseArray(byte[] array) {
    arrays.addLast(array);
    pooledBytes += array.length;
    while (pooledBytes > maxPooledBytes) {
      pooledBytes -= arrays.removeFirst().length;
    }
  }

  /** {@code loopTimeMillis} is the time since the start of the calling event loop. */
  public synchronized void handleTick(long loopTimeMillis) {
    timeMillis = Math.max(timeMillis, loopTimeMillis);
    if (timeMillis - lastUseMillis > IDLE_TIMEOUT_MILLIS) {
      arrays.clear();
      pooledBytes = 0;
    }
  }
}
