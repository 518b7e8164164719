package io.qjfs.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Reads every connection of one event loop into the same buffer, once per iteration. The reader
 * must copy the bytes out before it returns. Epoll is level-triggered, so the rest is read later.
 */
final class SharedReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int READ_BYTES = 32 << 10;

  private final ByteBuf buffer = Unpooled.directBuffer(READ_BYTES, READ_BYTES);

  SharedReadBufferAllocator() {
    super(1);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return buffer.clear().retain();
      }

      @Override
      public int guess() {
        return READ_BYTES;
      }
    };
  }

  void releaseBuffer() {
    buffer.release();
  }
}
