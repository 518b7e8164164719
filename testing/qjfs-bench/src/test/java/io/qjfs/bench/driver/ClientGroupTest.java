package io.qjfs.bench.driver;

import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.harness.Polling;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The fast driver against two scripted servers. */
@Timeout(120)
class ClientGroupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Attempt(int serverIndex, long clientId, int callId, int retryCount) {}

  private final EventLoopGroup serverLoops = Transport.newEventLoopGroup("server", 1);
  private final List<Attempt> attempts = new CopyOnWriteArrayList<>();
  private final Configuration configuration = new Configuration();
  private volatile Consumer<RpcCall> behavior = RpcCall::sendEmptyReply;
  private ClientGroup group;

  private record Probe() implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_FILE_INFO;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {}

    @Override
    public long processReply(ProtoReader reply) {
      if (reply.hasRemaining()) {
        throw new WrongAnswerException("reply", "empty", "not empty");
      }
      return FINISHED;
    }

    @Override
    public String getPath() {
      return "/probe";
    }
  }

  @BeforeEach
  void startServers() throws IOException {
    configuration.set("fs.defaultFS", "hdfs://test");
    configuration.set("dfs.nameservices", "test");
    configuration.set("dfs.ha.namenodes.test", "ns0,ns1");
    configuration.setBoolean("dfs.client.failover.random.order", false);
    configuration.setInt("dfs.client.failover.sleep.base.millis", 1);
    configuration.setInt("dfs.client.failover.sleep.max.millis", 2);
    for (int serverIndex : new int[] {0, 1}) {
      RpcHandler handler =
          call -> {
            attempts.add(
                new Attempt(
                    serverIndex, call.getClientIdLow(), call.getCallId(), call.getRetryCount()));
            behavior.accept(call);
          };
      RpcServer server =
          RpcServer.start(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              serverLoops,
              _ -> handler,
              Authentication.createSimple(new GroupResolver(Map.of("user", List.of()))),
              RpcLimits.DEFAULT);
      configuration.set(
          "dfs.namenode.rpc-address.test.ns" + serverIndex,
          "127.0.0.1:" + server.getAddress().getPort());
    }
  }

  @AfterEach
  void stopServers() {
    group.close();
    Transport.shutdownGroup(serverLoops);
  }

  private void connectClient() {
    group =
        ClientGroup.createFastGroup(
            "driver", 1, configuration, ClientCredentials.SIMPLE, new SplittableRandom(1));
    group.setConnections(new Connections(1, _ -> "user", false, 0));
  }

  private Measurement runProbes(int count) {
    group.startClosedLoop(_ -> Collections.nCopies(count, new Probe()).iterator(), 1);
    assertThat(group.waitUntilIdle(TIMEOUT)).isTrue();
    return group.takeMeasurement();
  }

  @Test
  void retriesKeepTheCallIdAndChangeServerAsTheStockClientDoes() {
    connectClient();
    runProbes(1);
    long clientId = attempts.removeFirst().clientId();
    behavior =
        call -> {
          switch (call.getRetryCount()) {
            case 0, 3 -> call.sendError(new RemoteError(ErrorType.STANDBY, "standby"));
            case 1 -> call.sendError(new RemoteError(ErrorType.RETRIABLE, "busy"));
            case 2 -> call.closeConnection();
            default -> call.sendEmptyReply();
          }
        };
    assertThat(runProbes(1).getOperationCount()).isEqualTo(1);
    assertThat(attempts).extracting(Attempt::serverIndex).containsExactly(0, 1, 1, 0, 1);
    assertThat(attempts).extracting(Attempt::retryCount).containsExactly(0, 1, 2, 3, 4);
    assertThat(attempts)
        .allMatch(attempt -> attempt.callId() == 1 && attempt.clientId() == clientId);
    assertThat(group.getFailoverCount()).isEqualTo(1);
  }

  @Test
  void silentServerCostsTheConfiguredTimeout() {
    configuration.setInt("ipc.client.rpc-timeout.ms", 300);
    connectClient();
    behavior =
        call -> {
          if (call.getRetryCount() > 0) {
            call.sendEmptyReply();
          }
        };
    Measurement measurement = runProbes(1);
    assertThat(measurement.getOperationCount()).isEqualTo(1);
    assertThat(measurement.getMaximumMillis()).isGreaterThanOrEqualTo(300);
  }

  @Test
  void errorsAreCountedAndDescribed() {
    configuration.setInt("dfs.client.failover.max.attempts", 3);
    connectClient();
    behavior = call -> call.sendError(new RemoteError(ErrorType.STANDBY, "standby"));
    assertThat(runProbes(1).getFailedCallCount()).isEqualTo(1);
    assertThat(attempts).hasSize(4);
    behavior = call -> call.sendError(new RemoteError(ErrorType.FILE_NOT_FOUND, "absent"));
    assertThat(runProbes(2).getFailedCallCount()).isEqualTo(2);
    behavior =
        call -> {
          writeBooleanField(call.beginReply(), 1, true);
          call.sendReply();
        };
    Measurement measurement = runProbes(3);
    assertThat(measurement.getWrongAnswerCount()).isEqualTo(3);
    assertThat(measurement.getOperationCount()).isZero();
    assertThat(measurement.getErrorSamples().getFirst()).contains("getFileInfo /probe");
  }

  @Test
  void openLoopCountsTheTimeForWhichTheDriverItselfWasBlocked() {
    connectClient();
    group.startOpenLoop(_ -> Probe::new, 1000);
    group
        .getEventLoops()
        .getFirst()
        .submit(() -> Polling.sleepFor(Duration.ofMillis(500)))
        .syncUninterruptibly();
    Polling.waitUntil("the calls that were due meanwhile", TIMEOUT, () -> attempts.size() > 1000);
    group.stopLoad();
    assertThat(group.waitUntilIdle(TIMEOUT)).isTrue();
    Histogram micros = group.takeMeasurement().getLatencies(_ -> true);
    assertThat(micros.getCountBetweenValues(250_000, micros.getMaxValue())).isGreaterThan(150);
  }
}
