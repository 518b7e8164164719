package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.qjfs.protocol.wire.ProtoMessages;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;

/** Answers every data transfer operation with an error that explains how to store file data. */
@ChannelHandler.Sharable
final class DataStreamRejector extends SimpleChannelInboundHandler<ByteBuf> {
  private static final BlockOpResponseProto RESPONSE =
      BlockOpResponseProto.newBuilder()
          .setStatus(Status.ERROR_UNSUPPORTED)
          .setFirstBadLink("")
          .setMessage(
              "Simulated storage nodes hold no file data. To read and write file contents, start"
                  + " the cluster with --data-nodes N")
          .build();

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
    ByteBuf response = context.alloc().buffer();
    ProtoMessages.writeDelimited(response, RESPONSE);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
