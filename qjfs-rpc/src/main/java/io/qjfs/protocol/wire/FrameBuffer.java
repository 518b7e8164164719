package io.qjfs.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The unprocessed input of a connection. It borrows the caller's array while frames are processed
 * and copies only a remainder, so a connection without a partial frame holds no memory.
 */
public final class FrameBuffer {
  private static final byte[] EMPTY = new byte[0];
  private static final VarHandle BIG_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[] array = EMPTY;
  private int start;
  private int end;
  private boolean borrowed;

  /** Appends {@code length} bytes. Call {@link #detach} before {@code source} is reused. */
  public void appendBytes(byte[] source, int length) {
    if (start == end) {
      array = source;
      start = 0;
      end = length;
      borrowed = true;
      return;
    }
    if (borrowed || array.length - end < length) {
      int requiredBytes = getSize() + length;
      reallocate(requiredBytes + requiredBytes / 2);
    }
    System.arraycopy(source, 0, array, end, length);
    end += length;
  }

  /** Makes room for {@code totalBytes} bytes, including those already buffered. */
  public void ensureCapacity(int totalBytes, FrameArrayPool pool) {
    if (borrowed || array.length - start < totalBytes) {
      moveTo(pool.acquireArray(totalBytes));
    }
  }

  /** Gives up the array, so that its consumed bytes stay valid. Returns false if it is borrowed. */
  public boolean tryDisownArray() {
    if (borrowed) {
      return false;
    }
    reallocate(getSize());
    return true;
  }

  /** Stops using a borrowed array, and frees an owned one that is mostly consumed. */
  public void detach() {
    if (start == end) {
      clear();
    } else if (borrowed || start > array.length / 2) {
      reallocate(getSize());
    }
  }

  public void clear() {
    array = EMPTY;
    start = 0;
    end = 0;
    borrowed = false;
  }

  private void reallocate(int capacity) {
    moveTo(new byte[capacity]);
  }

  private void moveTo(byte[] target) {
    System.arraycopy(array, start, target, 0, getSize());
    array = target;
    end -= start;
    start = 0;
    borrowed = false;
  }

  public byte[] getArray() {
    return array;
  }

  public int getStart() {
    return start;
  }

  public int getSize() {
    return end - start;
  }

  /** Returns the unused length of an array that this buffer owns. */
  public int getSpareBytes() {
    return borrowed ? 0 : array.length - getSize();
  }

  /** Returns the length prefix of the next frame. Requires a size of at least 4. */
  public int peekFrameLength() {
    return (int) BIG_ENDIAN_INT.get(array, start);
  }

  public boolean hasCompleteFrame() {
    return getSize() >= Integer.BYTES && getSize() - Integer.BYTES >= peekFrameLength();
  }

  public void skipBytes(int length) {
    start += length;
  }
}
