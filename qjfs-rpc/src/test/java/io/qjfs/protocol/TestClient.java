package io.qjfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.Protocols;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;

/** A blocking client that encodes and decodes headers with Hadoop's generated classes. */
public final class TestClient implements AutoCloseable {
  public static final byte[] PREAMBLE = {'h', 'r', 'p', 'c', 9, 0, 0};
  public static final byte[] SASL_PREAMBLE = {'h', 'r', 'p', 'c', 9, 0, -33};
  static final int TIMEOUT_MILLIS = 60_000;

  public record Reply(RpcResponseHeaderProto header, byte[] body) {}

  public final Socket socket = new Socket();

  public TestClient(InetSocketAddress address) throws IOException {
    socket.setReceiveBufferSize(256 << 10);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.connect(address);
  }

  public static byte[] encodeFrame(int callId, byte[]... messages) {
    return encodeFrame(RpcRequestHeaderProto.newBuilder(), callId, messages);
  }

  private static byte[] encodeFrame(
      RpcRequestHeaderProto.Builder header, int callId, byte[]... messages) {
    ByteBuf frame = Unpooled.buffer().writeInt(0);
    ProtoMessages.writeDelimited(
        frame,
        header
            .setRpcKind(RpcKindProto.RPC_PROTOCOL_BUFFER)
            .setCallId(callId)
            .setClientId(ByteString.fromHex("000102030405060708090a0b0c0d0e0f"))
            .setRetryCount(3)
            .setStateId(99)
            .build());
    for (byte[] message : messages) {
      ProtoWriter.writeVarint(frame, message.length);
      frame.writeBytes(message);
    }
    return ByteBufUtil.getBytes(frame.setInt(0, frame.writerIndex() - 4));
  }

  public static byte[] encodeContext(String user, String realUser) {
    var userInfo = UserInformationProto.newBuilder().setEffectiveUser(user).setRealUser(realUser);
    var context = IpcConnectionContextProto.newBuilder().setUserInfo(userInfo);
    return encodeFrame(-3, context.setProtocol(Protocols.CLIENT).build().toByteArray());
  }

  public static byte[] encodeCall(int callId, String method, byte[] request) {
    return encodeCall(RpcRequestHeaderProto.newBuilder(), callId, method, request);
  }

  public static byte[] encodeCallWithContext(int callId, String method, String context) {
    var frameHeader = RpcRequestHeaderProto.newBuilder();
    frameHeader
        .getCallerContextBuilder()
        .setContext(context)
        .setSignature(ByteString.fromHex("01"));
    return encodeCall(frameHeader, callId, method, new byte[0]);
  }

  private static byte[] encodeCall(
      RpcRequestHeaderProto.Builder frameHeader, int callId, String method, byte[] request) {
    var header =
        RequestHeaderProto.newBuilder()
            .setMethodName(method)
            .setDeclaringClassProtocolName(Protocols.CLIENT)
            .setClientProtocolVersion(1);
    return encodeFrame(frameHeader, callId, header.build().toByteArray(), request);
  }

  public static byte[] concatenateBytes(byte[]... parts) {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts));
  }

  public TestClient sendBytes(byte[]... parts) throws IOException {
    socket.getOutputStream().write(concatenateBytes(parts));
    return this;
  }

  /** Sends calls with the IDs 0 to {@code count - 1} in one write. */
  public TestClient sendCalls(int count, String method) throws IOException {
    byte[][] frames = new byte[count][];
    Arrays.setAll(frames, callId -> encodeCall(callId, method, new byte[0]));
    return sendBytes(frames);
  }

  public Reply readReply() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    CodedInputStream frame = CodedInputStream.newInstance(input.readNBytes(input.readInt()));
    RpcResponseHeaderProto header = RpcResponseHeaderProto.parseFrom(frame.readByteArray());
    byte[] body = header.getStatus() == RpcStatusProto.SUCCESS ? frame.readByteArray() : null;
    assertThat(frame.isAtEnd()).isTrue();
    return new Reply(header, body);
  }

  public void assertFatal(String expectedMessage) throws IOException {
    RpcResponseHeaderProto header = readReply().header();
    assertThat(header.getStatus()).isEqualTo(RpcStatusProto.FATAL);
    assertThat(header.getErrorMsg()).contains(expectedMessage);
    assertClosed();
  }

  public void assertClosed() throws IOException {
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
