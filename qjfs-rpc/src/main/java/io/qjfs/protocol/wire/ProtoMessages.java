package io.qjfs.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.memory.HeapShare;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.Descriptor;
import org.apache.hadoop.thirdparty.protobuf.DiscardUnknownFieldsParser;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;

/** Parses and writes Hadoop's generated protobuf messages, for calls that are not hot. */
public final class ProtoMessages {
  /** The descriptions of 16,384 storage nodes take 40 MiB. */
  private static final long MAX_PARSED_BYTES =
      Math.min(40 << 20, HeapShare.PARSED_REQUESTS.getLimitBytesPerEventLoop());

  /** A shorter message cannot exceed {@link #MAX_PARSED_BYTES}. */
  private static final long MIN_CHECKED_BYTES = MAX_PARSED_BYTES / 256;

  private ProtoMessages() {}

  /** Example: {@code parseMessage(MkdirsRequestProto.parser(), call.getRequest())}. */
  public static <T extends Message> T parseMessage(Parser<T> parser, byte[] bytes)
      throws RemoteError {
    try {
      if (bytes.length >= MIN_CHECKED_BYTES) {
        checkParsedSize(parser.parsePartialFrom(new byte[0]).getDescriptorForType(), bytes);
      }
      // A queued change may retain the message, but counts only as the size of its request.
      return DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
    } catch (MalformedMessageException e) {
      throw e.toRemoteError();
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedMessageException(String.valueOf(e.getMessage())).toRemoteError();
    }
  }

  private static void checkParsedSize(Descriptor type, byte[] bytes) throws RemoteError {
    long parsedBytes = ParsedSizeEstimator.estimateBytes(new ProtoReader(bytes), type);
    if (parsedBytes > MAX_PARSED_BYTES) {
      throw new RemoteError(
          ErrorType.IO,
          "%s has too many fields: parsedBytes=%d, limit=%d"
              .formatted(type.getName(), parsedBytes, MAX_PARSED_BYTES));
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
