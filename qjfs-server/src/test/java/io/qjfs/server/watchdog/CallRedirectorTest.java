package io.qjfs.server.watchdog;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.wire.Protocols;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Empty;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A real RPC server, whose blocked event loop stands for a pause. */
class CallRedirectorTest {
  private static final String GO_CLIENT_ID = "abcdefghABCD0123";

  private final int[] sockets = Watchdog.createSocketPair();
  private final int senderPid =
      new DescriptorChannel(Arena.global(), sockets[0]).startSender(Arena.global());
  private final EventLoopGroup loop = Transport.newEventLoopGroup("server", 1);
  private final BlockingQueue<RpcCall> calls = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
  private final RpcServer server =
      RpcServer.start(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          loop,
          _ -> calls::add,
          Authentication.createSimple(new GroupResolver(Map.of("alice", Set.of()))),
          RpcLimits.DEFAULT);
  private final Socket client = new Socket();

  CallRedirectorTest() throws IOException {}

  @AfterEach
  void stopServer() throws IOException {
    resumption.complete(true);
    client.close();
    server.close();
    Transport.shutdownGroup(loop);
    Watchdog.killProcess(senderPid);
    CFunctions.callChecked("close", sockets[0]);
    CFunctions.callChecked("close", sockets[1]);
  }

  @Test
  void redirectsTheCallOfAConnectionInTheAcceptQueue() throws IOException {
    pauseServer();
    connectClient();
    sendCall(1, GO_CLIENT_ID);
    resetConnections();
    assertRedirected(1);
  }

  @Test
  void redirectsAnUnreadCallAndHidesItFromTheServer() throws Exception {
    RpcCall first = sendFirstCall();
    loop.execute(first::sendEmptyReply);
    assertThat(readReply().hasExceptionClassName()).isFalse();
    pauseServer();
    sendCall(2, GO_CLIENT_ID);
    resetConnections();
    assertRedirected(2);
    resumption.complete(true);
    while (first.isConnectionOpen()) {
      Thread.sleep(10);
    }
    assertThat(calls).isEmpty();
  }

  @Test
  void redirectsAnOfferedCall() throws Exception {
    RpcCall call = sendFirstCall();
    loop.execute(() -> call.getConnection().permitRedirection(1));
    pauseServer();
    resetConnections();
    assertRedirected(1);
  }

  @Test
  void resetsWithoutAReplyIfTheCallMayHaveAnEffect() throws Exception {
    sendFirstCall();
    pauseServer();
    resetConnections();
    assertThatThrownBy(this::readReply).hasMessageContaining("reset");
  }

  @Test
  void replyOfTheServerEndsTheOffer() throws Exception {
    RpcCall call = sendFirstCall();
    loop.execute(() -> call.getConnection().permitRedirection(1));
    loop.execute(call::sendEmptyReply);
    assertThat(readReply().hasExceptionClassName()).isFalse();
    pauseServer();
    resetConnections();
    assertThatThrownBy(this::readReply).hasMessageContaining("reset");
  }

  @Test
  void sendsNothingToAClientThatMayBeReceivingAnotherReply() throws IOException {
    pauseServer();
    connectClient();
    sendCall(1, "another-client-1");
    resetConnections();
    assertThatThrownBy(this::readReply).hasMessageContaining("reset");
  }

  private void pauseServer() {
    var pause = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          pause.complete(true);
          resumption.join();
        });
    pause.join();
  }

  private void resetConnections() {
    new ConnectionResetter(
            new DescriptorChannel(Arena.global(), sockets[1]),
            Path.of("/proc/self/fd"),
            Transport.getFirstHighDescriptor(),
            Set.of(server.getAddress().getPort()),
            Set.of())
        .resetConnections(() -> true);
  }

  private void assertRedirected(int callId) throws IOException {
    RpcResponseHeaderProto header = readReply();
    assertThat(header.getCallId()).isEqualTo(callId);
    assertThat(header.getExceptionClassName()).endsWith(".StandbyException");
  }

  private RpcCall sendFirstCall() throws IOException, InterruptedException {
    connectClient();
    sendCall(1, GO_CLIENT_ID);
    return calls.poll(1, MINUTES);
  }

  private void connectClient() throws IOException {
    client.setTcpNoDelay(true);
    client.setSoTimeout(60_000);
    client.connect(server.getAddress());
    client.getOutputStream().write(new byte[] {'h', 'r', 'p', 'c', 9, 0, 0});
    sendFrame(
        createHeader(-3, GO_CLIENT_ID),
        IpcConnectionContextProto.newBuilder()
            .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser("alice")));
  }

  private void sendCall(int callId, String clientId) throws IOException {
    sendFrame(
        createHeader(callId, clientId),
        RequestHeaderProto.newBuilder()
            .setMethodName("msync")
            .setDeclaringClassProtocolName(Protocols.CLIENT)
            .setClientProtocolVersion(1),
        Empty.newBuilder());
  }

  private static MessageLite.Builder createHeader(int callId, String clientId) {
    return RpcRequestHeaderProto.newBuilder()
        .setCallId(callId)
        .setClientId(ByteString.copyFromUtf8(clientId));
  }

  private void sendFrame(MessageLite.Builder... messages) throws IOException {
    var content = new ByteArrayOutputStream();
    for (MessageLite.Builder message : messages) {
      message.build().writeDelimitedTo(content);
    }
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + content.size());
    client.getOutputStream().write(frame.putInt(content.size()).put(content.toByteArray()).array());
  }

  private RpcResponseHeaderProto readReply() throws IOException {
    var input = new DataInputStream(client.getInputStream());
    return RpcResponseHeaderProto.parseDelimitedFrom(
        new ByteArrayInputStream(input.readNBytes(input.readInt())));
  }
}
