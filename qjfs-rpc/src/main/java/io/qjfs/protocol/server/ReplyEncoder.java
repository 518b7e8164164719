package io.qjfs.protocol.server;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.FatalRpcException;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.Executor;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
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

  private static final int NO_CALL_ID = -1;

  private final ReplyBuffer buffer;

  ReplyEncoder(Executor eventLoop) {
    buffer = new ReplyBuffer(eventLoop);
  }

  /** Returns an empty buffer, whose reader index is not zero, for the response message. */
  ByteBuf beginBody() {
    return buffer.beginResponse().setIndex(HEADROOM_BYTES, HEADROOM_BYTES);
  }

  /** Prepends the headers to the body written since {@link #beginBody}. */
  ByteBuf encodeSuccess(int callId) {
    return prependHeaders(callId, buffer.writerIndex() - HEADROOM_BYTES);
  }

  /** Returns the part of a successful reply that precedes its body. */
  ByteBuf encodeSuccessHead(int callId, int bodyBytes) {
    beginBody();
    return prependHeaders(callId, bodyBytes);
  }

  private ByteBuf prependHeaders(int callId, int bodyBytes) {
    int endIndex = HEADROOM_BYTES + bodyBytes;
    long unsignedCallId = Integer.toUnsignedLong(callId);
    int headerBytes = 5 + ProtoWriter.getVarintSize(unsignedCallId);
    int headerIndex = HEADROOM_BYTES - ProtoWriter.getVarintSize(bodyBytes) - headerBytes - 1;
    byte[] array = buffer.array();
    array[headerIndex] = (byte) headerBytes;
    array[headerIndex + 1] = RpcResponseHeaderProto.CALLID_FIELD_NUMBER << 3;
    int index = ProtoWriter.putVarint(array, headerIndex + 2, unsignedCallId);
    array[index] = RpcResponseHeaderProto.STATUS_FIELD_NUMBER << 3;
    array[index + 1] = RpcStatusProto.SUCCESS_VALUE;
    array[index + 2] = RpcResponseHeaderProto.SERVERIPCVERSIONNUM_FIELD_NUMBER << 3;
    array[index + 3] = RPC_VERSION;
    ProtoWriter.putVarint(array, index + 4, bodyBytes);
    int frameIndex = headerIndex - Integer.BYTES;
    return buffer.setInt(frameIndex, endIndex - headerIndex).readerIndex(frameIndex);
  }

  ByteBuf encodeSasl(RpcSaslProto message) {
    ProtoMessages.writeMessage(
        buffer.beginBoundedMessage().setIndex(HEADROOM_BYTES, HEADROOM_BYTES), message);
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
    buffer.beginBoundedMessage().writeInt(0);
    int contentIndex = ProtoWriter.beginDelimited(buffer);
    ProtoWriter.writeVarintField(
        buffer, RpcResponseHeaderProto.CALLID_FIELD_NUMBER, Integer.toUnsignedLong(callId));
    ProtoWriter.writeVarintField(buffer, RpcResponseHeaderProto.STATUS_FIELD_NUMBER, status);
    ProtoWriter.writeVarintField(
        buffer, RpcResponseHeaderProto.SERVERIPCVERSIONNUM_FIELD_NUMBER, RPC_VERSION);
    ProtoWriter.writeStringField(
        buffer, RpcResponseHeaderProto.EXCEPTIONCLASSNAME_FIELD_NUMBER, error.getClassName());
    ProtoWriter.writeStringField(
        buffer, RpcResponseHeaderProto.ERRORMSG_FIELD_NUMBER, error.getMessage());
    ProtoWriter.writeVarintField(
        buffer, RpcResponseHeaderProto.ERRORDETAIL_FIELD_NUMBER, errorCode);
    ProtoWriter.endMessage(buffer, contentIndex);
    return buffer.setInt(0, buffer.writerIndex() - Integer.BYTES);
  }
}
