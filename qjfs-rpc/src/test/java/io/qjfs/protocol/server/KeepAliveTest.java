package io.qjfs.protocol.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.TestServer;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class KeepAliveTest {
  private final KeepAlive keepAlive = new KeepAlive();

  /** Returns the numbers of the visits that send a byte, counted from a reply. */
  private int[] findSendingVisits() {
    keepAlive.skipPrefix(Unpooled.EMPTY_BUFFER);
    return IntStream.rangeClosed(1, 20).filter(_ -> keepAlive.visitConnection()).toArray();
  }

  @Test
  void bytesDependOnWhetherTheClientRetries() {
    keepAlive.recordCall(-1);
    assertThat(findSendingVisits()).isEmpty();
    keepAlive.recordCall(0);
    assertThat(findSendingVisits()).containsExactly(3);
    keepAlive.recordCall(1);
    keepAlive.recordCall(0);
    assertThat(findSendingVisits()).containsExactly(3, 6);
    keepAlive.expectLongFrame();
    assertThat(findSendingVisits()).containsExactly(3);
  }

  @Test
  void newConnectionGetsItsFirstByteAtTheFirstVisit() {
    keepAlive.recordCall(0);
    assertThat(keepAlive.visitConnection()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"60000, 2", "65536, 1", "16000000, 1", "16777216, 0"})
  void longFrameIsRefusedAtMostOnce(int frameBytes, int expectedPrefixBytes) {
    keepAlive.recordCall(1);
    assertThat(findSendingVisits()).hasSize(2);
    assertThat(keepAlive.admitFrame(frameBytes)).isEqualTo(expectedPrefixBytes == 2);

    assertThat(findSendingVisits()).hasSize(expectedPrefixBytes);
    assertThat(keepAlive.admitFrame(frameBytes)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void replyContinuesAfterTheBytes(boolean isEncoded) throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connectAs("alice");
      byte[] request = {1, 2, 3};
      RpcCall call = holdCall(server, client, request, 2);

      server.completeCall(call, isEncoded);

      assertThat(client.readReply().body()).isEqualTo(request);
      assertThat(client.sendCalls(1, "echo").readReply().body()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void replyThatCannotFollowTheBytesIsRetried(boolean isEncoded) throws Exception {
    try (TestServer server = new TestServer(RpcLimits.DEFAULT)) {
      TestClient client = server.connectAs("alice");
      byte[] request = new byte[3 << 20];
      request[request.length - 1] = 1;

      server.completeCall(holdCall(server, client, request, 2), isEncoded);
      assertThat(client.readReply().header().getExceptionClassName())
          .endsWith("RetriableException");

      server.completeCall(holdCall(server, client, request, 1), isEncoded);
      assertThat(client.readReply().body()).isEqualTo(request);
    }
  }

  /** Returns a call whose client has received {@code prefixBytes} of the reply. */
  private static RpcCall holdCall(
      TestServer server, TestClient client, byte[] request, int prefixBytes)
      throws IOException, InterruptedException {
    server.isOverloaded = true;
    client.sendBytes(TestClient.encodeCall(7, "hold", request));
    RpcCall call = server.takeHeldCall();
    TestClient other = server.connectAs("bob");
    while (client.socket.getInputStream().available() < prefixBytes) {
      other.sendCalls(1, "echo").readReply();
    }
    return call;
  }
}
