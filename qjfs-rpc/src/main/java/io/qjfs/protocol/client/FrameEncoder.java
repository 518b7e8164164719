package io.qjfs.protocol.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ProtoWriter;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;

/** Encodes the request headers, handshakes and pings of one client connection. */
final class FrameEncoder {
  /** Magic, version 9, service class 0. The authentication protocol follows. */
  private static final byte[] PREAMBLE = {'h', 'r', 'p', 'c', 9, 0};

  private static final int CONNECTION_CONTEXT_CALL_ID = -3;
  private static final int PING_CALL_ID = -4;
  static final int SASL_CALL_ID = -33;
  private static final int NO_RETRY_COUNT = -1;
  private static final int PROTOBUF_RPC_KIND = 2;

  private final byte[] protocol;
  private final byte[] user;
  private ClientId lastClientId = new ClientId(0, 0);
  private boolean sendsStateId;

  FrameEncoder(String protocol, String user) {
    this.protocol = protocol.getBytes(UTF_8);
    this.user = user.getBytes(UTF_8);
  }

  void setClientId(ClientId clientId) {
    lastClientId = clientId;
  }

  void setSendsStateId(boolean sendsStateId) {
    this.sendsStateId = sendsStateId;
  }

  ByteBuf encodePing() {
    ByteBuf ping = Unpooled.buffer();
    endFrame(ping, beginFrame(ping, PING_CALL_ID));
    return ping;
  }

  ByteBuf encodeSaslStart() {
    ByteBuf preamble = Unpooled.buffer().writeBytes(PREAMBLE).writeByte(SASL_CALL_ID);
    return appendSaslFrame(preamble, TokenHandshake.FIRST_MESSAGE);
  }

  void writeRequestHeader(ByteBuf request, int callId, int retryCount) {
    int header = ProtoWriter.beginDelimited(request);
    ProtoWriter.writeVarintField(
        request, RpcRequestHeaderProto.RPCKIND_FIELD_NUMBER, PROTOBUF_RPC_KIND);
    ProtoWriter.writeVarintField(
        request,
        RpcRequestHeaderProto.RPCOP_FIELD_NUMBER,
        RpcRequestHeaderProto.OperationProto.RPC_FINAL_PACKET_VALUE);
    ProtoWriter.writeZigZagField(request, RpcRequestHeaderProto.CALLID_FIELD_NUMBER, callId);
    int clientId = ProtoWriter.beginMessage(request, RpcRequestHeaderProto.CLIENTID_FIELD_NUMBER);
    request.writeLong(lastClientId.high()).writeLong(lastClientId.low());
    ProtoWriter.endMessage(request, clientId);
    ProtoWriter.writeZigZagField(
        request, RpcRequestHeaderProto.RETRYCOUNT_FIELD_NUMBER, retryCount);
    if (sendsStateId) {
      ProtoWriter.writeVarintField(request, RpcRequestHeaderProto.STATEID_FIELD_NUMBER, 0);
    }
    ProtoWriter.endMessage(request, header);
  }

  void writeHandshake(ByteBuf frames, boolean followsSasl) {
    if (!followsSasl) {
      frames.writeBytes(PREAMBLE).writeByte(0);
    }
    int frame = beginFrame(frames, CONNECTION_CONTEXT_CALL_ID);
    int context = ProtoWriter.beginDelimited(frames);
    int userInfo =
        ProtoWriter.beginMessage(frames, IpcConnectionContextProto.USERINFO_FIELD_NUMBER);
    ProtoWriter.writeBytesField(frames, UserInformationProto.EFFECTIVEUSER_FIELD_NUMBER, user);
    ProtoWriter.endMessage(frames, userInfo);
    ProtoWriter.writeBytesField(frames, IpcConnectionContextProto.PROTOCOL_FIELD_NUMBER, protocol);
    ProtoWriter.endMessage(frames, context);
    endFrame(frames, frame);
  }

  ByteBuf appendSaslFrame(ByteBuf frames, RpcSaslProto message) {
    int frame = beginFrame(frames, SASL_CALL_ID);
    ProtoWriter.writeVarint(frames, message.getSerializedSize());
    endFrame(frames.writeBytes(message.toByteArray()), frame);
    return frames;
  }

  /** Writes the header of a frame that is not a call. Returns the argument of {@link #endFrame}. */
  private int beginFrame(ByteBuf frames, int callId) {
    int contentIndex = frames.writeInt(0).writerIndex();
    writeRequestHeader(frames, callId, NO_RETRY_COUNT);
    return contentIndex;
  }

  private static void endFrame(ByteBuf frames, int contentIndex) {
    frames.setInt(contentIndex - Integer.BYTES, frames.writerIndex() - contentIndex);
  }
}
