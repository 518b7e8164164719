package io.qjfs.protocol.server;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.FatalRpcException;
import io.qjfs.protocol.wire.FrameBuffer;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.RemoteError;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** Signs or encrypts a connection: the frames travel as a byte stream inside SASL WRAP messages. */
final class SaslSecurityLayer {
  private final SaslServer server;
  private final FrameBuffer input = new FrameBuffer();

  SaslSecurityLayer(SaslServer server) {
    this.server = server;
  }

  /** Returns the unwrapped bytes. */
  FrameBuffer getInput() {
    return input;
  }

  void unwrapFrame(int callId, RequestDecoder decoder) throws FatalRpcException {
    if (callId != RequestDecoder.SASL_CALL_ID) {
      throw FatalRpcException.createUnauthorized("Frame without SASL protection: callId=" + callId);
    }
    try {
      RpcSaslProto message =
          ProtoMessages.parseMessage(RpcSaslProto.parser(), decoder.readMessage());
      if (message.getState() != SaslState.WRAP) {
        throw new SaslException("unexpected state=" + message.getState());
      }
      byte[] token = message.getToken().toByteArray();
      byte[] bytes = server.unwrap(token, 0, token.length);
      if (bytes.length == 0) {
        // DIGEST-MD5 reports a wrong MAC as an empty result.
        throw new SaslException("the message failed the integrity check");
      }
      input.appendBytes(bytes, bytes.length);
    } catch (RemoteError | SaslException | RuntimeException e) {
      // The JDK's mechanisms throw unchecked exceptions for truncated tokens.
      throw FatalRpcException.createUnauthorized("Cannot unwrap SASL message: " + e.getMessage());
    }
  }

  /** Wraps exactly one frame, because some clients expect one reply per WRAP message. */
  ByteBuf wrapFrame(ByteBuf frame, ReplyEncoder encoder) {
    try {
      byte[] token = server.wrap(frame.array(), frame.readerIndex(), frame.readableBytes());
      return encoder.encodeSasl(
          RpcSaslProto.newBuilder()
              .setState(SaslState.WRAP)
              .setToken(ByteString.copyFrom(token))
              .build());
    } catch (SaslException e) {
      throw new IllegalStateException("An established SASL context cannot wrap a reply", e);
    }
  }
}
