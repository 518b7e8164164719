package io.qjfs.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;

/**
 * Encodes reply frames in one reusable heap buffer. A returned buffer is valid until the next call.
 * The optional client ID and retry count are omitted: clients match replies by call ID.
 */
final class ReplyEncoder {
  static final int RPC_VERSION = 9;

  /** Room before the body for the frame length, the success header and the body length. */
  private static final int HEADROOM_BYTES = 32;

  private static final int INITIAL_BYTES = 16 << 10;
  private static final int MAX_RETAINED_BYTES = 4 << 20;
  private static final int NO_CALL_ID = -1;

  private final ByteBuf buffer = Unpooled.buffer(INITIAL_BYTES);

  /** Returns an empty buffer, whose reader index is not zero, for the response message. */
  ByteBuf beginBody() {
    if (buffer.capacity() > MAX_RETAINED_BYTES) {
      buffer.clear().capacity(INITIAL_BYTES);
    }
    return buffer.setIndex(HEADROOM_BYTES, HEADROOM_BYTES);
  }

  /** Prepends the headers to the body written since {@link #beginBody}. */
  ByteBuf encodeSuccess(int callId) {
    int endIndex = buffer.writerIndex();
    int bodyBytes = endIndex - HEADROOM_BYTES;
    long unsignedCallId = Integer.toUnsignedLong(callId);
    int headerBytes = 5 + ProtoWriter.getVarintSize(unsignedCallId);
    int headerIndex = HEADROOM_BYTES - ProtoWriter.getVarintSize(bodyBytes) - headerBytes - 1;
    byte[] array = buffer.array();
    array[headerIndex] = (byte) headerBytes;
    array[headerIndex + 1] = 1 << 3;
    int index = ProtoWriter.putVarint(array, headerIndex + 2, unsignedCallId);
    array[index] = 2 << 3;
    array[index + 1] = RpcStatusProto.SUCCESS_VALUE;
    array[index + 2] = 3 << 3;
    array[index + 3] = RPC_VERSION;
    ProtoWriter.putVarint(array, index + 4, bodyBytes);
    int frameIndex = headerIndex - Integer.BYTES;
    return buffer.setInt(frameIndex, endIndex - headerIndex).readerIndex(frameIndex);
  }

  ByteBuf encodeSasl(RpcSaslProto message) {
    ProtoMessages.writeMessage(beginBody(), message);
    return encodeSuccess(RequestDecoder.SASL_CALL_ID);
  }

  ByteBuf encodeError(int callId, RemoteError error) {
    int errorCode = RpcErrorCodeProto.ERROR_APPLICATION_VALUE;
    if (error.hasType(ErrorType.NO_SUCH_METHOD)) {
      errorCode = RpcErrorCodeProto.ERROR_NO_SUCH_METHOD_VALUE;
    } else if (error.hasType(ErrorType.NO_SUCH_PROTOCOL)) {
      errorCode = RpcErrorCodeProto.ERROR_NO_SUCH_PROTOCOL_VALUE;
    }
    return encodeFailure(callId, RpcStatusProto.ERROR_VALUE, errorCode, error);
  }

  ByteBuf encodeFatal(FatalRpcException failure) {
    int errorCode = failure.getErrorCode().getNumber();
    return encodeFailure(NO_CALL_ID, RpcStatusProto.FATAL_VALUE, errorCode, failure.getError());
  }

  private ByteBuf encodeFailure(int callId, int status, int errorCode, RemoteError error) {
    buffer.clear().writeInt(0);
    int contentIndex = ProtoWriter.beginDelimited(buffer);
    ProtoWriter.writeVarintField(buffer, 1, Integer.toUnsignedLong(callId));
    ProtoWriter.writeVarintField(buffer, 2, status);
    ProtoWriter.writeVarintField(buffer, 3, RPC_VERSION);
    ProtoWriter.writeStringField(buffer, 4, error.getClassName());
    ProtoWriter.writeStringField(buffer, 5, error.getMessage());
    ProtoWriter.writeVarintField(buffer, 6, errorCode);
    ProtoWriter.endMessage(buffer, contentIndex);
    return buffer.setInt(0, buffer.writerIndex() - Integer.BYTES);
  }
}
