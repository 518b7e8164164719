package io.qjfs.protocol.socket;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.Buffer;
import java.nio.ByteBuffer;

/** An event loop and the transfer buffers that its sockets share. */
public final class SocketLoop {
  /** The most bytes that one socket delivers per event loop iteration. */
  public static final int READ_BYTES = 32 << 10;

  /** The largest read within a large message. Each read can cost a TCP window update. */
  static final int BULK_READ_BYTES = 256 << 10;

  final ByteBuffer transferBuffer = ByteBuffer.allocateDirect(BULK_READ_BYTES);
  final long transferAddress = Buffer.memoryAddress(transferBuffer);
  final byte[] readArray = new byte[BULK_READ_BYTES];
  private final IoEventLoop eventLoop;

  public SocketLoop(EventLoop eventLoop) {
    this.eventLoop = (IoEventLoop) eventLoop;
  }

  /** Runs on the event loop, where a registration completes at once and makes no system call. */
  IoRegistration registerHandle(EpollIoHandle handle) {
    return eventLoop.register(handle).syncUninterruptibly().getNow();
  }

  /** Drops {@code task} during a shutdown, which closes every socket. */
  void executeTask(Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(task);
    }
  }
}
