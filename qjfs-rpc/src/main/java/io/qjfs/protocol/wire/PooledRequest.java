package io.qjfs.protocol.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A request that is still in the array of its frame. Thread-safe. */
@SuppressWarnings("ByteBufferBackingArray")
public // The buffers are created by wrap.
final class PooledRequest {
  private final FrameArrayPool pool;
  private final int length;
  private ByteBuffer message;
  private boolean isBorrowed;
  private boolean isReleased;

  public PooledRequest(FrameArrayPool pool, byte[] array, int offset, int length) {
    this.pool = pool;
    this.length = length;
    message = ByteBuffer.wrap(array, offset, length);
  }

  public int getLength() {
    return length;
  }

  public synchronized byte[] getCopy() {
    checkNotReleased();
    if (message.capacity() != length) {
      message =
          ByteBuffer.wrap(Arrays.copyOfRange(message.array(), message.position(), message.limit()));
    }
    return message.array();
  }

  public synchronized ByteBuffer borrowMessage() {
    checkNotReleased();
    isBorrowed = true;
    return message.duplicate();
  }

  /** Returns the array to the pool if the handler has only borrowed it. Event loop only. */
  public synchronized void releaseArray() {
    if (isBorrowed && message.capacity() != length) {
      isReleased = true;
      pool.releaseArray(message.array());
    }
  }

  private void checkNotReleased() {
    if (isReleased) {
      throw new IllegalStateException("Borrowed request accessed after the call completed");
    }
  }
}
