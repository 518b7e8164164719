package io.qjfs.protocol.server;

import static io.qjfs.protocol.TestClient.encodeCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.TestServer;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.wire.FrameArrayPool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RpcLimitsTest {
  private static final Duration LONG = Duration.ofHours(1);
  private static final Duration SHORT = Duration.ofMillis(300);

  @Test
  void limitsOutstandingCallsPerUserAndResumesEveryConnection() throws Exception {
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 10, 1 << 30, 1 << 30, LONG, LONG))) {
      server.connectAs("alice").sendCalls(500, "hold");
      assertThat(server.countHeldCalls()).isEqualTo(10);
      server.connectAs("alice").sendCalls(500, "hold");
      assertThat(server.countHeldCalls()).isEqualTo(12);
      for (int index = 0; index < 1000; index++) {
        server.completeCall(server.takeHeldCall());
      }
    }
  }

  @Test
  void closingAConnectionReturnsItsQuota() throws Exception {
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 10, 1 << 30, 1 << 30, LONG, LONG))) {
      TestClient first = server.connectAs("alice").sendCalls(10, "hold");
      assertThat(server.countHeldCalls()).isEqualTo(10);
      server.connectAs("alice").sendCalls(50, "hold");
      assertThat(server.countHeldCalls()).isEqualTo(12);
      first.close();
      assertThat(server.countHeldCalls()).isEqualTo(20);
    }
  }

  @Test
  void usersOfACongestedLoopDivideItsCalls() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      for (int index = 0; index < 16; index++) {
        server.connectAs("user" + index).sendCalls(300, "hold");
      }
      List<RpcCall> calls = new ArrayList<>();
      while (calls.size() < 16 * 256) {
        calls.add(server.takeHeldCall());
      }
      server.connectAs("alice").sendCalls(300, "hold");
      assertThat(server.countHeldCalls()).isEqualTo(16 * 256 / 17);

      server.completeCall(calls.getFirst());
      assertThat(server.countHeldCalls()).isEqualTo(16 * 256 / 17);
    }
  }

  @Test
  void congestedLoopReadsTwoCallsOfEachOfManyUsers() throws Exception {
    RpcLimits defaults = RpcLimits.DEFAULT;
    var limits =
        new RpcLimits(
            defaults.maxConnections(),
            defaults.maxRequestBytes(),
            8,
            defaults.maxBufferedBytes(),
            defaults.maxLargeFrameBytes(),
            defaults.idleTimeout(),
            defaults.stallTimeout());
    try (TestServer server = new TestServer(limits)) {
      for (int index = 0; index < 64; index++) {
        server.connectAs("user" + index).sendCalls(2, "hold");
        server.takeHeldCall();
        server.takeHeldCall();
      }

      server.connectAs("alice").sendCalls(20, "hold");

      assertThat(server.countHeldCalls()).isEqualTo(2);
    }
  }

  @Test
  void defersRepliesUntilASlowClientReads() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connectAs("alice").sendCalls(200, "large");
      server.runIterations();
      assertThat(server.largeReplyCount).hasValueBetween(1, 80);
      for (int index = 0; index < 200; index++) {
        assertThat(client.readReply().body()).hasSize(TestServer.LARGE_REPLY_BYTES);
      }
    }
  }

  @Test
  void servesEveryConnectionOfAUserWithLargeReplies() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient[] clients = new TestClient[8];
      for (int index = 0; index < clients.length; index++) {
        clients[index] = server.connectAs("alice").sendCalls(10, "large");
      }
      for (int index = 0; index < 10 * clients.length; index++) {
        assertThat(clients[index % clients.length].readReply().body())
            .hasSize(TestServer.LARGE_REPLY_BYTES);
      }
    }
  }

  @Test
  void closesTheLargestConsumerOfTheMemoryBudget() throws Exception {
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 999, 1 << 17, 1 << 19, LONG, LONG))) {
      TestClient small = server.connectAs("alice").sendBytes(encodeCall(1, "hold", new byte[999]));
      RpcCall heldCall = server.takeHeldCall();
      server.connectAs("alice").sendCalls(200, "large");
      server.waitUntil(statistics -> statistics.limitedConnections() == 1);
      server.completeCall(heldCall);
      assertThat(small.readReply().body()).hasSize(999);
    }
  }

  @Test
  void largeFramesWaitForMemory() throws Exception {
    byte[] frame = encodeCall(1, "hold", new byte[100_000]);
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 10, 190_000, 190_000, LONG, LONG))) {
      TestClient incomplete = server.connectAs("alice").sendBytes(Arrays.copyOf(frame, 10));
      server.runIterations();
      server.connectAs("alice").sendBytes(frame);
      server.connectAs("alice").sendBytes(frame);
      assertThat(server.countHeldCalls()).isZero();
      incomplete.close();
      RpcCall first = server.takeHeldCall();
      assertThat(server.countHeldCalls()).isZero();
      server.completeCall(first);
      assertThat(server.takeHeldCall().getRequest()).hasSize(100_000);
    }
  }

  @Test
  void eventLoopsShareTheMemoryForLargeFrames() throws Exception {
    var limits = new RpcLimits(99, 1 << 20, 10, 1 << 30, 190_000, LONG, LONG);
    try (TestServer server =
        new TestServer(limits, Authentication.createSimple(TestServer.GROUPS), 4)) {
      for (int index = 0; index < 8; index++) {
        server.connectAs("alice").sendBytes(encodeCall(1, "hold", new byte[100_000]));
      }
      for (int index = 0; index < 8; index++) {
        RpcCall call = server.takeHeldCall();
        assertThat(server.countHeldCalls()).isZero();
        server.completeCall(call);
      }
    }
  }

  @Test
  void reusesFrameArrayOnlyAfterItsBorrowerCompletes() throws Exception {
    byte[][] requests = new byte[3][FrameArrayPool.MIN_FRAME_BYTES];
    Arrays.stream(requests).forEach(new Random(1)::nextBytes);
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connectAs("alice").sendBytes(encodeCall(0, "hold", requests[0]));
      RpcCall first = server.takeHeldCall();
      byte[] firstArray = first.borrowRequest().array();
      client.sendBytes(encodeCall(1, "hold", requests[1]));
      RpcCall second = server.takeHeldCall();
      server.completeCall(first);
      assertThat(client.readReply().body()).isEqualTo(requests[0]);
      client.sendBytes(encodeCall(2, "hold", requests[2]));
      RpcCall third = server.takeHeldCall();
      assertThat(third.borrowRequest().array()).isSameAs(firstArray);
      assertThat(second.getRequest()).isEqualTo(requests[1]);
      assertThat(third.getRequest()).isEqualTo(requests[2]);
      assertThatThrownBy(first::getRequest).hasMessageContaining("after the call completed");
    }
  }

  @Test
  void closesStalledConnections() throws Exception {
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 999, 1 << 30, 1 << 30, LONG, SHORT))) {
      server.connect().assertClosed();
      server.connectAs("alice").sendBytes(new byte[] {0, 0, 1, 0, 5}).assertClosed();
      server.connectAs("alice").sendCalls(200, "large");
      server.waitUntil(statistics -> statistics.limitedConnections() == 3);
    }
  }

  @Test
  void silentClientsReleaseTheBudgetForLargeFrames() throws Exception {
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 999, 1 << 20, 1 << 20, LONG, SHORT))) {
      for (int count = 0; count < 6; count++) {
        server.connectAs("alice").sendBytes(new byte[] {0, 15, 0, 0, 5});
      }
      // Each times out only after it has obtained the budget.
      server.waitUntil(statistics -> statistics.limitedConnections() == 6);
    }
  }

  @Test
  void closesIdleConnectionsUnlessACallIsOutstanding() throws Exception {
    Duration idleTimeout = Duration.ofSeconds(2);
    try (TestServer server =
        new TestServer(new RpcLimits(99, 1 << 20, 10, 1 << 30, 1 << 30, idleTimeout, LONG))) {
      TestClient waiting = server.connectAs("alice").sendCalls(1, "hold");
      RpcCall call = server.takeHeldCall();
      server.connectAs("alice").assertClosed();
      server.completeCall(call);
      assertThat(waiting.readReply().body()).isEmpty();
    }
  }

  @Test
  void limitsConnections() throws Exception {
    try (TestServer server =
        new TestServer(new RpcLimits(1, 1 << 20, 10, 1 << 30, 1 << 30, LONG, LONG))) {
      TestClient first = server.connectAs("alice");
      first.sendCalls(1, "echo").readReply();
      server.connect().assertClosed();
      first.close();
      server.waitUntil(statistics -> statistics.openConnections() == 0);
      assertThat(server.connectAs("alice").sendCalls(1, "echo").readReply().body()).isEmpty();
    }
  }

  @Test
  void reservesTheLastConnectionsForOtherUsers() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT.limitConnections(16))) {
      for (int index = 0; index < 14; index++) {
        server.connectAs("alice").sendCalls(1, "echo").readReply();
      }
      server.connectAs("alice").assertClosed();
      assertThat(server.connectAs("other").sendCalls(1, "echo").readReply().body()).isEmpty();
    }
  }

  @Test
  void silentConnectionsOfOneAddressDoNotExcludeItsUsers() throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT.limitConnections(16))) {
      TestClient established = server.connectAs("alice");
      established.sendCalls(1, "echo").readReply();
      for (int index = 0; index < 40; index++) {
        server.connect();
      }
      // The order of accepts can differ from that of connects.
      server.waitUntil(
          statistics -> statistics.openConnections() + statistics.limitedConnections() == 41);

      assertThat(server.connectAs("alice").sendCalls(1, "echo").readReply().body()).isEmpty();
      assertThat(established.sendCalls(1, "echo").readReply().body()).isEmpty();
    }
  }

  @Test
  void fullPortReplacesAnIdleConnectionButNoneWithACall() throws Exception {
    try (TestServer server =
        new TestServer(
            new RpcLimits(2, 1 << 20, 10, 1 << 30, 1 << 30, LONG, Duration.ofSeconds(3)))) {
      TestClient busy = server.connectAs("alice").sendCalls(1, "hold");
      RpcCall heldCall = server.takeHeldCall();
      TestClient idle = server.connectAs("alice");
      idle.sendCalls(1, "echo").readReply();

      for (int attempt = 0; !tryEcho(server); attempt++) {
        assertThat(attempt).isLessThan(200);
        Thread.sleep(100);
      }

      idle.assertClosed();
      server.completeCall(heldCall);
      assertThat(busy.readReply().body()).isEmpty();
    }
  }

  private static boolean tryEcho(TestServer server) {
    try {
      server.connectAs("alice").sendCalls(1, "echo").readReply();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
