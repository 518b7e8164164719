package io.qjfs.protocol;

import io.netty.buffer.ByteBuf;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;

/** Parses and writes Hadoop's generated protobuf messages, for calls that are not hot. */
public final class ProtoMessages {
  private ProtoMessages() {}

  /** Example: {@code parseMessage(MkdirsRequestProto.parser(), call.getRequest())}. */
  public static <T> T parseMessage(Parser<T> parser, byte[] bytes) throws RemoteError {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedMessageException(String.valueOf(e.getMessage())).toRemoteError();
    }
  }

  /** Appends the message's fields, without a length prefix. */
  public static void writeMessage(ByteBuf output, MessageLite message) {
    output.writeBytes(message.toByteArray());
  }

  /** Appends the message with a varint length prefix. */
  public static void writeDelimited(ByteBuf output, MessageLite message) {
    ProtoWriter.writeVarint(output, message.getSerializedSize());
    writeMessage(output, message);
  }
}
