package io.qjfs.journal.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} on TLS, with a 4-byte length before each message. All messages sent in one
 * event loop iteration leave in one write. Confined to the event loop.
 */
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);

  private final EventLoopScheduler scheduler;
  private final ConnectionHandler handler;
  private @Nullable Channel channel;
  private @Nullable ByteBuf pendingOutput;
  private boolean closed;

  NettyConnection(EventLoopScheduler scheduler, ConnectionHandler handler) {
    super(ByteBuf.class);
    this.scheduler = scheduler;
    this.handler = handler;
  }

  /** Installs TLS, framing and this handler on a new channel. */
  void initializeChannel(Channel newChannel, SslContext sslContext) {
    SslHandler sslHandler = sslContext.newHandler(newChannel.alloc());
    var frameDecoder =
        new LengthFieldBasedFrameDecoder(
            MessageCodec.MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    newChannel.pipeline().addLast(sslHandler, frameDecoder, this);
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    if (pendingOutput == null) {
      pendingOutput = ByteBufAllocator.DEFAULT.directBuffer();
      scheduler.execute(this::flushOutput);
    }
    int lengthIndex = pendingOutput.writerIndex();
    MessageCodec.encodeMessage(message, pendingOutput.writeInt(0));
    pendingOutput.setInt(lengthIndex, pendingOutput.writerIndex() - lengthIndex - Integer.BYTES);
  }

  private void flushOutput() {
    ByteBuf output = pendingOutput;
    if (channel != null && output != null) {
      pendingOutput = null;
      channel.writeAndFlush(output, channel.voidPromise());
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      scheduler.execute(this::releaseResources);
    }
  }

  private void releaseResources() {
    flushOutput();
    if (pendingOutput != null) {
      pendingOutput.release();
      pendingOutput = null;
    }
    if (channel != null) {
      channel.close();
    }
  }

  /** Reports that the connection has ended or could not be established. */
  void reportClose() {
    if (!closed) {
      close();
      scheduler.runTask(() -> handler.handleClose(this));
    }
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (closed) {
      context.close();
    } else {
      flushOutput();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!closed) {
      Message message = MessageCodec.decodeMessage(frame);
      scheduler.runTask(() -> handler.handleMessage(this, message));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportClose();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset is an IOException; TLS and decoding failures arrive as runtime exceptions.
    if (!closed && !(cause instanceof IOException)) {
      LOG.warn(
          "Closing the journal connection to {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    reportClose();
  }
}
