package io.qjfs.protocol.server;

import static io.qjfs.protocol.TestClient.PREAMBLE;
import static io.qjfs.protocol.TestClient.SASL_PREAMBLE;
import static io.qjfs.protocol.TestClient.concatenateBytes;
import static io.qjfs.protocol.TestClient.encodeCall;
import static io.qjfs.protocol.TestClient.encodeContext;
import static io.qjfs.protocol.TestClient.encodeFrame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.TestServer;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.ImpersonationRule;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.Protocols;
import java.io.EOFException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.junit.jupiter.api.Test;

class RpcServerTest {
  private static final RpcMethod ECHO = new RpcMethod(Protocols.CLIENT, "echo");
  private static final byte[] NEGOTIATE =
      encodeFrame(
          -33, RpcSaslProto.newBuilder().setState(SaslState.NEGOTIATE).build().toByteArray());

  @Test
  void decodesHeadersAndRepliesOutOfOrder() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connectAs("alice@EXAMPLE.COM");
      client.sendBytes(encodeCall(Integer.MAX_VALUE, "hold", new byte[] {7}), encodeFrame(-4));
      assertThat(client.sendCalls(1, "echo").readReply().header().getCallId()).isZero();
      assertThat(server.pingCount).hasValue(1);
      RpcCall call = server.takeHeldCall();
      assertThat(call.getProtocol()).isSameAs(Protocols.CLIENT);
      assertThat(call.getClientIdHigh()).isEqualTo(0x0001020304050607L);
      assertThat(call.getClientIdLow()).isEqualTo(0x08090a0b0c0d0e0fL);
      assertThat(call.getRetryCount()).isEqualTo(3);
      assertThat(call.getCaller()).isEqualTo(Caller.createLocal("alice", "staff"));
      server.completeCall(call);
      assertThat(client.readReply().header().getCallId()).isEqualTo(Integer.MAX_VALUE);
      assertThatThrownBy(() -> server.completeCall(call)).hasMessageContaining("completed twice");
    }
  }

  @Test
  void reassemblesFramesFromRandomFragments() throws Exception {
    Random random = new Random(1);
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connect();
      for (byte next : concatenateBytes(PREAMBLE, encodeContext("bob", ""))) {
        client.sendBytes(new byte[] {next});
      }
      for (int callId = 0; callId < 300; callId++) {
        byte[] request = new byte[random.nextInt(1 << random.nextInt(21))];
        random.nextBytes(request);
        byte[] bytes = concatenateBytes(encodeCall(callId, "echo", request), encodeFrame(-4));
        for (int offset = 0; offset < bytes.length; ) {
          int end = offset + 1 + random.nextInt(bytes.length - offset);
          client.sendBytes(Arrays.copyOfRange(bytes, offset, end));
          offset = end;
        }
        assertThat(client.readReply().body()).isEqualTo(request);
      }
    }
  }

  @Test
  void reportsEveryUnknownMethodByName() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connectAs("bob");
      for (int callId = 0; callId < 1500; callId++) {
        String method = "methodWithLongCommonPrefix" + callId;
        var header = client.sendBytes(encodeCall(callId, method, new byte[0])).readReply().header();
        assertThat(header.getErrorMsg()).isEqualTo(method);
        assertThat(header.getErrorDetail()).isEqualTo(RpcErrorCodeProto.ERROR_NO_SUCH_METHOD);
      }
    }
  }

  @Test
  void saslClientFallsBackToSimple() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connect().sendBytes(SASL_PREAMBLE, NEGOTIATE);
      TestClient.Reply reply = client.readReply();
      assertThat(reply.header().getCallId()).isEqualTo(-33);
      assertThat(RpcSaslProto.parseFrom(reply.body()).getState()).isEqualTo(SaslState.SUCCESS);
      assertThat(client.sendBytes(encodeContext("bob", "")).sendCalls(1, "echo").readReply().body())
          .isEmpty();
    }
  }

  @Test
  void reportsProtocolErrors() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      server
          .connect()
          .sendBytes("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8))
          .assertFatal("Hadoop RPC");
      server.connect().sendBytes(new byte[] {'h', 'r', 'p', 'c', 8, 0, 0}).assertFatal("version=8");
      server.connect().sendBytes(PREAMBLE).sendCalls(1, "echo").assertFatal("Unexpected callId=0");
      server.connect().sendBytes(PREAMBLE, new byte[] {0, 16, 0, 0}).assertFatal("length=1048576");
      server.connectAs("bob").sendBytes(new byte[] {8, 0, 0, 1}).assertFatal("length=134217729");
      server.connectAs("bob").sendBytes(encodeContext("root", "")).assertFatal("callId=-3");
      server.connectAs("").assertFatal("user name");
      server.connectAs("root\0bob").assertFatal("user name");
    }
  }

  @Test
  void closesWithoutAnErrorWhenAnOutcomeIsUnknown() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      server.connectAs("bob").sendCalls(1, "throw").assertClosed();
      server.connectAs("bob").sendCalls(1, "hold").sendBytes(encodeFrame(-9)).assertClosed();
      RpcCall call = server.takeHeldCall();
      assertThat(call.isConnectionOpen()).isFalse();
      server.completeCall(call);
    }
  }

  @Test
  void refusesSimpleAuthenticationFromUntrustedNetworks() throws Exception {
    try (TestServer server =
        new TestServer(
            RpcLimits.DEFAULT, Authentication.createSimple(TestServer.GROUPS, _ -> false))) {
      server.connectAs("bob").sendCalls(1, "echo").assertFatal("not in a trusted network");
      server.connect().sendBytes(SASL_PREAMBLE, NEGOTIATE).assertFatal("not in a trusted network");
      server.connect().sendBytes(SASL_PREAMBLE, encodeContext("bob", "")).assertFatal("callId=-3");
      assertThat(server.server.getStatistics().receivedCalls()).isZero();
    }
  }

  @Test
  void dividesFewConnectionsEvenlyAmongEventLoops() throws Exception {
    EventLoopGroup group = Transport.newEventLoopGroup("test", 4);
    Map<EventLoop, Integer> countsByLoop = new ConcurrentHashMap<>();
    List<TestClient> clients = new ArrayList<>();
    try (RpcServer server =
        RpcServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            loop ->
                call -> {
                  countsByLoop.merge(loop, 1, Integer::sum);
                  call.sendEmptyReply();
                },
            Authentication.createSimple(TestServer.GROUPS),
            RpcLimits.DEFAULT)) {
      while (clients.size() < 24) {
        clients.add(new TestClient(server.getAddress()));
        clients
            .getLast()
            .sendBytes(PREAMBLE, encodeContext("alice", ""))
            .sendCalls(1, "echo")
            .readReply();
      }
      assertThat(countsByLoop.values()).containsExactly(6, 6, 6, 6);
    } finally {
      for (TestClient client : clients) {
        client.close();
      }
      Transport.shutdownGroup(group);
    }
  }

  @Test
  void permitsOnlyConfiguredImpersonation() throws Exception {
    var rules =
        Map.of(
            "hive",
                new ImpersonationRule(Set.of(), Set.of("staff"), InetAddress::isLoopbackAddress),
            "oozie", new ImpersonationRule(Set.of("*"), Set.of(), _ -> false));
    try (TestServer server =
        new TestServer(
            RpcLimits.DEFAULT, new Authentication(TestServer.GROUPS, _ -> true, null, rules))) {
      server.connect().sendBytes(PREAMBLE, encodeContext("alice", "hive")).sendCalls(1, "hold");
      assertThat(server.takeHeldCall().getCaller().realUser()).isEqualTo("hive");
      for (String[] names :
          new String[][] {{"bob", "hive"}, {"alice", "bob"}, {"alice", "oozie"}}) {
        server
            .connect()
            .sendBytes(PREAMBLE, encodeContext(names[0], names[1]))
            .assertFatal("may not impersonate");
      }
    }
  }

  @Test
  void refusesAPortThatAnotherServerUses() throws Exception {
    try (TestServer first = new TestServer(RpcLimits.DEFAULT)) {
      Authentication authentication = Authentication.createSimple(TestServer.GROUPS);
      assertThatThrownBy(
              () ->
                  RpcServer.start(
                      first.server.getAddress(),
                      first.group,
                      _ -> first,
                      authentication,
                      RpcLimits.DEFAULT))
          .hasMessageContaining("Cannot listen");
    }
  }

  @Test
  void releasesItsPortAtClose() throws Exception {
    try (TestServer first = new TestServer(RpcLimits.DEFAULT)) {
      first.server.close();
      assertThatThrownBy(first::connect).isInstanceOf(SocketException.class);
    }
  }

  @Test
  void servesOtherClientsAfterMutatedStreams() throws Exception {
    Random random = new Random(2);
    byte[] valid =
        concatenateBytes(
            SASL_PREAMBLE,
            NEGOTIATE,
            encodeContext("alice", ""),
            encodeCall(1, "echo", new byte[9]));
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient healthy = server.connectAs("bob");
      for (int iteration = 0; iteration < 1500; iteration++) {
        try (TestClient client = server.connect().sendBytes(CodecTest.mutateBytes(valid, random))) {
          client.socket.shutdownOutput();
          assertThatThrownBy(
                  () -> {
                    client.socket.getInputStream().readAllBytes();
                    client.readReply();
                  })
              .isInstanceOfAny(EOFException.class, SocketException.class);
        }
      }
      assertThat(healthy.sendCalls(1, "echo").readReply().body()).isEmpty();
      server.waitUntil(statistics -> statistics.openConnections() == 1);
    }
  }
}
