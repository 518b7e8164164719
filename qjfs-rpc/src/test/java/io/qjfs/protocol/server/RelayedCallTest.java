package io.qjfs.protocol.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.TestServer;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.protocol.auth.ImpersonationRule;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which caller contexts replace the IDs and the address of a call. */
class RelayedCallTest {
  private static final int FRAME_CALL_ID = 5;
  private static final String ROUTER_CONTEXT =
      "clientIp:192.0.2.7,clientPort:40000,clientId:ff000000000000010000000000000002,clientCallId:77";

  private final Authentication authentication =
      new Authentication(
          TestServer.GROUPS,
          _ -> true,
          null,
          Map.of(
              "router", new ImpersonationRule(Set.of("*"), Set.of(), _ -> true),
              "remote", new ImpersonationRule(Set.of("*"), Set.of(), _ -> false)));

  @AutoClose private final TestServer server = new TestServer(RpcLimits.DEFAULT, authentication);

  RelayedCallTest() throws IOException {}

  /** Also checks that the reply has the ID of the frame. */
  private RpcCall sendCall(String user, String realUser, String context) throws Exception {
    TestClient client =
        server
            .connect()
            .sendBytes(
                TestClient.PREAMBLE,
                TestClient.encodeContext(user, realUser),
                TestClient.encodeCallWithContext(FRAME_CALL_ID, "hold", context));
    RpcCall call = server.takeHeldCall();
    server.completeCall(call);
    assertThat(client.readReply().header().getCallId()).isEqualTo(FRAME_CALL_ID);
    return call;
  }

  @ParameterizedTest
  @CsvSource({"alice, router", "router, ''"})
  void callOfAProxyUserHasTheIdentityOfItsClient(String user, String realUser) throws Exception {
    RpcCall call = sendCall(user, realUser, ROUTER_CONTEXT + ",clientCallId:78");
    assertThat(call)
        .extracting(
            RpcCall::getClientIdHigh,
            RpcCall::getClientIdLow,
            RpcCall::getCallId,
            RpcCall::getRetryCount)
        .containsExactly(0xff00000000000001L, 2L, 77, RpcCall.RELAYED_RETRY_COUNT);
    assertThat(call.getCaller().clientAddress()).isEqualTo(InetAddress.ofLiteral("192.0.2.7"));
    assertThat(call.getCaller().remoteAddress().isLoopbackAddress()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alice", "remote"})
  void anyOtherConnectionMayNameItsIdsButNeitherAUserNorAnAddress(String user) throws Exception {
    RpcCall call = sendCall(user, "", ROUTER_CONTEXT);
    assertThat(call)
        .extracting(RpcCall::getClientIdLow, RpcCall::getCallId, RpcCall::getRetryCount)
        .containsExactly(2L, 77, RpcCall.RELAYED_RETRY_COUNT);
    assertThat(call.getCaller().user()).isEqualTo(user);
    assertThat(call.getCaller().context()).isEqualTo(new CallerContext(ROUTER_CONTEXT, null));
  }

  @Test
  void tokenOfAProxyUserPermitsNoRelaying() {
    var caller =
        new Caller(
            "alice",
            Set.of(),
            InetAddress.getLoopbackAddress(),
            AuthenticationMethod.TOKEN,
            "router");
    assertThat(authentication.permitsRelaying(caller)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query," + ROUTER_CONTEXT,
        ROUTER_CONTEXT + "77777777777",
        "clientIp:bad.cafe,clientPort:1",
        "clientPort:0,clientCallId:-2"
      })
  void contextWithoutValidLeadingFieldsIsOnlyText(String context) throws Exception {
    assertNotRelayed(sendCall("alice", "router", context), context);
  }

  @Test
  void longContextIsTruncated() throws Exception {
    assertNotRelayed(sendCall("alice", "", "x".repeat(100_000)), "x".repeat(512));
  }

  @Test
  void routerMayPassOnlyAnAddress() throws Exception {
    RpcCall call = sendCall("alice", "router", "clientIp:fe80:0:0:0:0:0:0:1%eth7$clientPort:1$job");
    assertThat(call.getCallId()).isEqualTo(FRAME_CALL_ID);
    assertThat(call.getCaller().clientAddress()).isEqualTo(InetAddress.ofLiteral("fe80::1"));
  }

  private static void assertNotRelayed(RpcCall call, String expectedText) {
    assertThat(call)
        .extracting(RpcCall::getCallId, RpcCall::getRetryCount)
        .containsExactly(FRAME_CALL_ID, 3);
    assertThat(call.getCaller().context()).isEqualTo(new CallerContext(expectedText, null));
  }
}
