package io.qjfs.server.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Set;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class ForwardingCodecTest {
  @Test
  void callKeepsEveryFieldOfItsCaller() throws IOException {
    Set<String> groups = Set.of("staff", Caller.UNKNOWN_GROUPS);
    for (AuthenticationMethod method : AuthenticationMethod.values()) {
      assertRoundTrip(new Caller("zoé", groups, InetAddress.ofLiteral("::1"), method, "hive"));
      assertRoundTrip(new Caller("bob", Set.of(), InetAddress.getLoopbackAddress(), method, null));
    }
  }

  @Test
  void callKeepsItsContext() throws IOException {
    Caller caller = Caller.createLocal("bob");
    assertRoundTrip(caller.withContext(new CallerContext("job", null)));
    assertRoundTrip(
        caller.withContext(new CallerContext("job", InetAddress.ofLiteral("192.0.2.7"))));
  }

  private static void assertRoundTrip(Caller caller) throws IOException {
    ByteString request = ByteString.copyFromUtf8("request");
    var call = new ForwardingMessage.Call(1, caller, "mkdirs", 2, 3, 4, -1, request);
    var encoding = new ByteArrayOutputStream();
    ForwardingCodec.writeMessage(new DataOutputStream(encoding), call);
    var input = new DataInputStream(new ByteArrayInputStream(encoding.toByteArray()));
    assertThat(ForwardingCodec.readMessage(input)).isEqualTo(call);
    assertThat(input.available()).isZero();
  }
}
