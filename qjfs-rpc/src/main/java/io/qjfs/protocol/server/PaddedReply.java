package io.qjfs.protocol.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoWriter;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.jspecify.annotations.Nullable;

/**
 * A successful reply whose header starts with padding, which the server sends byte by byte while
 * the call runs. The protocol has no message that a client ignores, but each byte restarts its read
 * timeout. Confined to the connection's event loop. See journal/client-failover.md.
 */
final class PaddedReply {
  private static final long INTERVAL_MILLIS = 80;

  /** Lasts for more than four hours. */
  private static final int PADDING_BYTES = 200_000;

  private final ServerConnection connection;
  private final int callId;
  private final byte[] response;
  private final Future<?> timer;
  private int lastWriteCount;
  private @Nullable ByteBuf frame;

  PaddedReply(ServerConnection connection, EventLoop eventLoop, int callId, byte[] response) {
    this.connection = connection;
    this.callId = callId;
    this.response = response;
    lastWriteCount = connection.getWriteCount();
    timer =
        eventLoop.scheduleWithFixedDelay(
            this::sendPadding, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Other replies restart the timeout too, so the frame begins only on a silent connection. */
  private void sendPadding() {
    if (frame == null
        && connection.getWriteCount() == lastWriteCount
        && connection.tryReserveOutput()) {
      frame = encodeFrame();
    }
    if (frame != null && connection.isOpen() && frame.readerIndex() < PADDING_BYTES) {
      connection.writeFrame(Unpooled.wrappedBuffer(new byte[] {frame.readByte()}));
    }
    lastWriteCount = connection.getWriteCount();
  }

  private ByteBuf encodeFrame() {
    ByteBuf output = Unpooled.buffer().writeInt(0);
    int headerIndex = ProtoWriter.beginDelimited(output);
    // A field may occur repeatedly, and the last occurrence counts.
    while (output.writerIndex() < PADDING_BYTES) {
      ProtoWriter.writeVarintField(
          output,
          RpcResponseHeaderProto.SERVERIPCVERSIONNUM_FIELD_NUMBER,
          ReplyEncoder.RPC_VERSION);
    }
    ProtoMessages.writeMessage(
        output,
        RpcResponseHeaderProto.newBuilder()
            .setCallId(callId)
            .setStatus(RpcResponseHeaderProto.RpcStatusProto.SUCCESS)
            .build());
    ProtoWriter.endMessage(output, headerIndex);
    ProtoWriter.writeVarint(output, response.length);
    output.writeBytes(response);
    return output.setInt(0, output.writerIndex() - Integer.BYTES);
  }

  /** Returns the unsent bytes of the frame, or null if it has not begun. */
  @Nullable ByteBuf stopPadding() {
    timer.cancel(false);
    return frame;
  }
}
