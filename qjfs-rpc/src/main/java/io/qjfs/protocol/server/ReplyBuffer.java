package io.qjfs.protocol.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.protocol.wire.ErrorType;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap buffer in which an event loop encodes one reply at a time. Beyond 1 MiB, it borrows from
 * {@link HeapShare#REPLIES} until a later task of the loop, and a write that does not fit throws
 * {@link ReplyLimitException}.
 */
public final class ReplyBuffer extends UnpooledHeapByteBuf {
  private static final int INITIAL_BYTES = 16 << 10;
  private static final int RETAINED_BYTES = 1 << 20;

  /** Hadoop's client accepts no longer reply. */
  private static final long MAX_BORROWED_BYTES =
      Math.min(128 << 20, HeapShare.REPLIES.getLimitBytes());

  private static final AtomicLong TOTAL_BORROWED_BYTES = new AtomicLong();

  private final Executor eventLoop;
  private long borrowedBytes;
  private boolean isLimited;

  public ReplyBuffer(Executor eventLoop) {
    super(UnpooledByteBufAllocator.DEFAULT, INITIAL_BYTES, Integer.MAX_VALUE);
    this.eventLoop = eventLoop;
  }

  /** Clears the buffer for a response message. */
  public ByteBuf beginResponse() {
    isLimited = true;
    return clear();
  }

  /** Clears the buffer for a message that must not fail, and whose size is already bounded. */
  ByteBuf beginBoundedMessage() {
    isLimited = false;
    return clear();
  }

  @Override
  public ByteBuf capacity(int newCapacity) {
    long addedBytes = newCapacity - RETAINED_BYTES - borrowedBytes;
    if (addedBytes > 0) {
      if (TOTAL_BORROWED_BYTES.addAndGet(addedBytes) > MAX_BORROWED_BYTES && isLimited) {
        TOTAL_BORROWED_BYTES.addAndGet(-addedBytes);
        throw borrowedBytes + addedBytes > MAX_BORROWED_BYTES
            ? new ReplyLimitException(
                ErrorType.IO,
                "The reply exceeds maxReplyBytes=%d. Request a shorter range of the file, or lower its replication."
                    .formatted(MAX_BORROWED_BYTES))
            : new ReplyLimitException(ErrorType.RETRIABLE, "Other large replies are being encoded");
      }
      if (borrowedBytes == 0) {
        eventLoop.execute(this::returnBytes);
      }
      borrowedBytes += addedBytes;
    }
    return super.capacity(newCapacity);
  }

  private void returnBytes() {
    clear().capacity(INITIAL_BYTES);
    TOTAL_BORROWED_BYTES.addAndGet(-borrowedBytes);
    borrowedBytes = 0;
  }
}
