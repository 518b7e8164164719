package io.qjfs.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.pipeline.PipelineFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that run on the worker, which here runs only when a test lets it. */
class LongReadTest {
  private static final long LONG_WORK = 40_000;
  private static final long LONG_NANOS = 10_000_000;
  private static final byte[] RESPONSE = {4, 2};

  @AutoClose private final PipelineFixture server = new PipelineFixture();
  private final List<String> servedUsers = new ArrayList<>();
  private int remainingSliceCount;
  private int lastCallId;

  @BeforeEach
  void registerMethods() {
    ReadMethod longRead =
        (context, caller, _, reply) -> {
          context.requestWork(LONG_WORK);
          servedUsers.add(caller.user());
          server.timeNanos += LONG_NANOS;
          if (remainingSliceCount-- > 0) {
            throw new NotReadyException(LONG_WORK);
          } else if (caller.user().equals("denied")) {
            throw new RemoteError(ErrorType.IO, "denied");
          }
          reply.writeBytes(RESPONSE);
        };
    ReadMethod shortRead = (_, _, _, _) -> server.timeNanos += 100_000;
    server.methods.register(Protocols.CLIENT, "long", longRead);
    server.methods.register(Protocols.CLIENT, "short", shortRead);
    server.timeNanos = -CallScheduler.TAKEOVER_NANOS;
    server.becomeActive(1);
    server.timeNanos = 0;
    server.isWorkerPaused = true;
  }

  @Test
  void shortReadDoesNotWaitForARunningLongOne() {
    FakeCall longRead = sendCalls("alice", "long", 1).getFirst();
    server.runTimers();

    assertThat(sendCalls("alice", "short", 1).getFirst().reply).isNotNull();
    assertThat(servedUsers).isEmpty();

    runWorker(1);
    assertThat(longRead.reply).isEqualTo(RESPONSE);
    assertThat(server.observedCalls).containsOnlyOnce(longRead);
  }

  @Test
  void usersTakeTurnsAndClosedConnectionsAreSkipped() {
    sendCalls("alice", "long", 20);
    sendCalls("departed", "long", 20).forEach(FakeCall::close);
    sendCalls("bob", "long", 1);

    runWorker(21);

    assertThat(servedUsers).hasSize(21).doesNotContain("departed");
    assertThat(servedUsers.indexOf("bob")).isLessThanOrEqualTo(2);
  }

  @Test
  void floodCountsAsAnOverloadUntilItEnds() {
    sendCalls("alice", "long", 20);
    runWorker(15);
    assertThat(server.handler.isOverloaded()).isTrue();
    runWorker(5);
    assertThat(server.handler.isOverloaded()).isFalse();
  }

  @Test
  void slicesContinueAndErrorsAreReported() {
    remainingSliceCount = 2;
    FakeCall read = sendCalls("denied", "long", 1).getFirst();

    runWorker(3);

    assertThat(servedUsers).hasSize(3);
    assertThat(read.error).hasMessage("denied");
  }

  @Test
  void readWaitsForTheUnreadRepliesOfItsConnection() {
    List<FakeCall> reads = sendCalls("alice", "long", 3);
    reads.get(1).isWritable = false;

    runWorker(3);

    assertThat(reads).map(read -> read.reply != null).containsExactly(true, false, true);
  }

  @Test
  void deposedServerRejectsTheWaitingReads() {
    List<FakeCall> reads = sendCalls("alice", "long", 5);
    server.pipeline.onStepDown(1, 1, 1);
    server.runTasks();

    runWorker(5);

    assertThat(servedUsers).hasSize(1);
    assertThat(reads.subList(1, 5))
        .allSatisfy(read -> assertThat(read.error).hasMessageContaining("is a standby"));
  }

  @Test
  void workerLeavesThreeQuartersOfTheTimeToABacklogOfShortCalls() {
    sendCalls("alice", "long", 2);
    sendCalls("bob", "short", 1000);

    server.runWorkerTasks();

    assertThat(server.lastTimerDelayNanos).isGreaterThanOrEqualTo(3 * LONG_NANOS);
  }

  private void runWorker(int readCount) {
    for (int count = 0; count < readCount; count++) {
      server.runWorkerTasks();
      server.runTimers();
    }
  }

  private List<FakeCall> sendCalls(String user, String method, int count) {
    List<FakeCall> calls =
        Stream.generate(() -> new FakeCall(method, ++lastCallId, new byte[0]))
            .limit(count)
            .toList();
    for (FakeCall call : calls) {
      call.caller = Caller.createLocal(user);
      call.retryCount = 0;
    }
    return server.sendAndConfirmCalls(calls);
  }
}
