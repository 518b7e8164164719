package io.qjfs.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Plays the server on a plain socket, with Hadoop's generated classes. */
@Timeout(60)
class ClientConnectionTest {
  private static final RpcMethod METHOD = new RpcMethod(Protocols.CLIENT, "getFileInfo");

  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("client", 1);
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private ClientConnection connection = createConnection(RpcTimeouts.STOCK_DEFAULTS);

  ClientConnectionTest() throws IOException {}

  @AfterEach
  void closeResources() throws IOException {
    Transport.shutdownGroup(eventLoops);
    listener.close();
  }

  @Test
  void sendsTheCallersIdentityAndMatchesRepliesOutOfOrder() throws Exception {
    CompletableFuture<byte[]> first = submitCall(Integer.MAX_VALUE);
    CompletableFuture<byte[]> second = submitCall(0);
    assertThatThrownBy(submitCall(0)::get).hasMessageContaining("already pending: callId=0");
    try (Socket socket = acceptConnection()) {
      InputStream frame = readFrame(socket);
      RpcRequestHeaderProto header = RpcRequestHeaderProto.parseDelimitedFrom(frame);
      assertThat(header.getCallId()).isEqualTo(Integer.MAX_VALUE);
      assertThat(header.getRetryCount()).isEqualTo(3);
      assertThat(header.getClientId().asReadOnlyByteBuffer().getLong(Long.BYTES)).isEqualTo(2);
      assertThat(frame.readAllBytes()).endsWith(2, 8, 1);

      socket.getOutputStream().write(encodeReply(0, RpcStatusProto.ERROR));
      for (byte value : encodeReply(Integer.MAX_VALUE, RpcStatusProto.SUCCESS)) {
        socket.getOutputStream().write(value);
      }
      assertThat(first.get()).containsExactly(8, 7);
      assertThatThrownBy(second::get).cause().isInstanceOf(RemoteError.class).hasMessage("message");
    }
  }

  @Test
  void pingsUntilTheRoundedUpTimeoutAndThenReconnects() throws Exception {
    connection = createConnection(new RpcTimeouts(60_000, 50, 120));
    for (int attempt = 0; attempt < 2; attempt++) {
      CompletableFuture<byte[]> reply = submitCall(5);
      try (Socket socket = acceptConnection()) {
        for (int expectedCallId : new int[] {5, -4, -4}) {
          assertThat(RpcRequestHeaderProto.parseDelimitedFrom(readFrame(socket)).getCallId())
              .isEqualTo(expectedCallId);
        }
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
      assertThatThrownBy(reply::get).hasCauseInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void busyEventLoopCausesNoTimeout() throws Exception {
    connection = createConnection(new RpcTimeouts(1000, 1000, 1000));
    var reply = new CompletableFuture<byte[]>();
    eventLoops.execute(
        () -> {
          connection.beginCall(METHOD, new ClientId(1, 2), 1, 0);
          connection.sendCall(new FutureReply(reply));
          LockSupport.parkNanos(1_100_000_000);
        });

    try (Socket socket = acceptConnection()) {
      // Lets the overdue timer run.
      Thread.sleep(20);
      socket.getOutputStream().write(encodeReply(1, RpcStatusProto.SUCCESS));

      assertThat(reply.get()).containsExactly(8, 7);
    }
  }

  @Test
  void reportsARefusedConnection() throws IOException {
    try (var boundSocket = new Socket()) {
      boundSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      connection =
          new RpcClient(eventLoops.next(), RpcTimeouts.STOCK_DEFAULTS)
              .newConnection(
                  (InetSocketAddress) boundSocket.getLocalSocketAddress(),
                  Protocols.CLIENT,
                  "alice");
      assertThatThrownBy(submitCall(1)::get).hasCauseInstanceOf(ConnectException.class);
    }
  }

  @Test
  void completesEveryCallWhateverTheReplyContains() throws Exception {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 300; iteration++) {
      connection = createConnection(RpcTimeouts.STOCK_DEFAULTS);
      CompletableFuture<byte[]> reply = submitCall(1);
      byte[] frame = encodeReply(1, RpcStatusProto.forNumber(random.nextInt(3)));
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try (Socket socket = acceptConnection()) {
        readFrame(socket);
        socket.getOutputStream().write(frame);
      }
      Throwable failure = reply.handle((_, thrown) -> thrown).get();
      if (failure != null) {
        assertThat(failure).cause().isInstanceOfAny(IOException.class, RemoteError.class);
      }
    }
  }

  private ClientConnection createConnection(RpcTimeouts timeouts) {
    return new RpcClient(eventLoops.next(), timeouts)
        .newConnection(
            (InetSocketAddress) listener.getLocalSocketAddress(), Protocols.CLIENT, "alice");
  }

  private CompletableFuture<byte[]> submitCall(int callId) {
    return connection.submitCall(METHOD, new ClientId(1, 2), callId, 3, new byte[] {8, 1});
  }

  private Socket acceptConnection() throws IOException {
    Socket socket = listener.accept();
    socket.setTcpNoDelay(true);
    assertThat(socket.getInputStream().readNBytes(7)).containsExactly('h', 'r', 'p', 'c', 9, 0, 0);
    InputStream frame = readFrame(socket);
    assertThat(RpcRequestHeaderProto.parseDelimitedFrom(frame).getCallId()).isEqualTo(-3);
    assertThat(IpcConnectionContextProto.parseDelimitedFrom(frame).getUserInfo().getEffectiveUser())
        .isEqualTo("alice");
    return socket;
  }

  private static InputStream readFrame(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    return new ByteArrayInputStream(input.readNBytes(input.readInt()));
  }

  private static byte[] encodeReply(int callId, RpcStatusProto status) throws IOException {
    var content = new ByteArrayOutputStream();
    RpcResponseHeaderProto.newBuilder()
        .setCallId(callId)
        .setStatus(status)
        .setErrorMsg("message")
        .build()
        .writeDelimitedTo(content);
    if (status == RpcStatusProto.SUCCESS) {
      content.write(new byte[] {2, 8, 7});
    }
    return ByteBuffer.allocate(Integer.BYTES + content.size())
        .putInt(content.size())
        .put(content.toByteArray())
        .array();
  }
}
