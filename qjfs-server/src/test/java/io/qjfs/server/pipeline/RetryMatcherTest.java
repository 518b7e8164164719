package io.qjfs.server.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.OutcomeCodec;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RequestFingerprint;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.store.edit.EditBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which calls with equal client and call IDs are executed. The table holds four outcomes. */
class RetryMatcherTest {
  private static final String METHOD = "count";
  private static final int UNCOUNTED = -1;

  @AutoClose private final PipelineFixture first = new PipelineFixture();
  @AutoClose private final PipelineFixture second = new PipelineFixture();
  private final List<String> executedRequests = new ArrayList<>();
  private PipelineFixture active = first;
  private boolean isSafeModeEnabled;
  private boolean isRetryRequested;

  /** Replies with the number of executions so far. */
  private final class CountChange implements Change {
    private final String request;

    CountChange(byte[] request) {
      this.request = new String(request, UTF_8);
    }

    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      if (isSafeModeEnabled) {
        throw new RemoteError(ErrorType.SAFE_MODE, "injected");
      }
      if (isRetryRequested) {
        throw new RemoteError(ErrorType.RETRIABLE, "injected");
      }
      executedRequests.add(request);
      return new byte[] {1 << 3, (byte) executedRequests.size()};
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription(request);
    }
  }

  @BeforeEach
  void registerMethod() {
    for (PipelineFixture server : List.of(first, second)) {
      server.methods.register(
          Protocols.CLIENT, METHOD, new ChangeMethod((_, request) -> new CountChange(request)));
    }
    first.becomeActive(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {UNCOUNTED, 0})
  void differentRequestsWithEqualIdsAreEachExecutedOnce(int retryCount) {
    List<String> requests = List.of("a", "b", "c");
    List<FakeCall> calls =
        requests.stream().map(request -> sendCall(1, retryCount, request)).toList();
    failOver();
    for (int index = 0; index < requests.size(); index++) {
      for (int laterCount : new int[] {retryCount, 1}) {
        assertThat(sendCall(1, laterCount, requests.get(index)).reply)
            .isEqualTo(calls.get(index).reply);
      }
    }
    assertThat(executedRequests).isEqualTo(requests);
  }

  @Test
  void identicalCallWithoutRetryCountGetsTheOutcomeForTwoMinutesAndThenAnError() {
    advanceServiceTime(Duration.ofSeconds(59));
    byte[] reply = sendCall(1, UNCOUNTED, "a").reply;
    advanceServiceTime(Duration.ofMinutes(2));
    assertThat(sendCall(1, UNCOUNTED, "a").reply).isEqualTo(reply);
    advanceServiceTime(Duration.ofMinutes(1));
    assertOutcomeUnknown(sendCall(1, UNCOUNTED, "a"));
    assertThat(executedRequests).containsExactly("a");
  }

  @Test
  void evictedCallWithoutRetryCountIsNotExecutedAgain() {
    evictOutcomesAfter(1, UNCOUNTED);
    assertOutcomeUnknown(sendCall(1, UNCOUNTED, "a"));
    advanceServiceTime(Duration.ofMinutes(3));
    assertOutcomeUnknown(sendCall(1, UNCOUNTED, "a"));
    assertThat(executedRequests).containsOnlyOnce("a");
  }

  @Test
  void retryWithModifiedArgumentsIsNotExecuted() {
    sendCall(1, 0, "a");
    assertOutcomeUnknown(sendCall(1, 1, "modified"));
    assertThat(executedRequests).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"early", "late"})
  void callIdThatWrappedAfterACounterJumpIsExecuted(String request) {
    sendCall(5, 0, "early");
    sendCall(9 << 27, 0, "middle");
    failOver();
    byte[] reply = sendCall(5, 0, request).reply;
    assertThat(sendCall(5, 1, request).reply).isEqualTo(reply);
    assertThat(executedRequests).containsExactly("early", "middle", request);
  }

  @Test
  void retryWithoutAFirstAttemptIsExecutedAfterACounterJump() {
    evictOutcomesAfter(1, 0);
    sendCall(9 << 27, 0, "jump");
    assertThat(sendCall((9 << 27) + 1, 1, "b").error).isNull();
  }

  @Test
  void retryAfterMoreThanHalfOfAllCallIdsIsNotExecutedAgain() {
    sendCall(5, 0, "a");
    sendCall(5 << 27, 0, "b");
    sendCall(9 << 27, 0, "c");
    assertOutcomeUnknown(sendCall(5, 1, "a"));
  }

  @Test
  void identicalFirstAttemptAfterAnHourIsNotAcknowledged() {
    byte[] reply = sendCall(1, 0, "a").reply;
    advanceServiceTime(Duration.ofMinutes(61));
    assertOutcomeUnknown(sendCall(1, 0, "a"));
    assertThat(sendCall(1, 1, "a").reply).isEqualTo(reply);
  }

  @Test
  void onlyALaterAttemptIsExecutedAfterSafeMode() {
    isSafeModeEnabled = true;
    sendCall(1, 0, "a");
    sendCall(1, 2, "a");
    isSafeModeEnabled = false;
    for (int retryCount = 0; retryCount <= 2; retryCount++) {
      assertThat(sendCall(1, retryCount, "a").error).hasMessage("injected");
    }
    byte[] reply = sendCall(1, 3, "a").reply;
    assertThat(sendCall(1, 4, "a").reply).isEqualTo(reply);
    assertThat(executedRequests).containsExactly("a");
  }

  @Test
  void outcomeWithoutAStampAnswersRetriesButNoLaterClient() {
    FakeCall call = new FakeCall(METHOD, 1, new byte[0]);
    byte[] result = {1 << 3, 99};
    BatchWriter writer = new BatchWriter(first.state);
    writer.beginBatch(0);
    writer.addCallEdit(
        ClientKey.of(call.getClientIdHigh(), call.getClientIdLow(), call.caller.user()),
        1,
        OutcomeCodec.encodeResult(METHOD, result),
        ByteBuffer.allocate(0));
    first.appendedBatches.add(writer.sealBatch());
    failOver();

    assertThat(sendCall(1, UNCOUNTED, "a").reply).isEqualTo(result);
    advanceServiceTime(Duration.ofMinutes(3));
    assertThat(sendCall(1, 1, "a").reply).isEqualTo(result);
    assertOutcomeUnknown(sendCall(1, UNCOUNTED, "b"));
    assertThat(executedRequests).isEmpty();
  }

  @Test
  void stampIsAnUnknownFieldOfAResponse() throws IOException {
    byte[] response = MkdirsResponseProto.newBuilder().setResult(true).build().toByteArray();
    byte[] fingerprinted = RequestFingerprint.create(1, 2, 3).appendTo(response);
    assertThat(MkdirsResponseProto.parseFrom(fingerprinted).getResult()).isTrue();
  }

  @Test
  void everyRepeatedReplyUsesTheRetryPolicy() {
    first.methods.register(
        Protocols.CLIENT,
        METHOD,
        new ChangeMethod(
            (_, request) -> new CountChange(request),
            (_, _, reply) -> reply.writeByte(1).isReadable(),
            (_, _, _, _) -> (_, _, reply) -> reply.writeByte(2).isReadable()));
    assertThat(sendCall(1, 0, "a").reply).containsExactly(1);
    assertThat(sendCall(1, 0, "a").reply).containsExactly(2);
    assertThat(sendCall(1, 1, "a").reply).containsExactly(2);
  }

  /** The server receives the same bytes as from one client that retries. */
  @ExpectedFailure("executions for two clients")
  void simultaneousIdenticalCallsOfCollidingClientsAreBothExecuted() {
    sendCall(1, UNCOUNTED, "a");
    sendCall(1, UNCOUNTED, "a");
    assertThat(executedRequests).as("executions for two clients").hasSize(2);
  }

  @Test
  void lateRetryIsRefusedWhileTheClientRecordsFit() {
    evictOutcomesAfter(5, 0);
    advanceServiceTime(Duration.ofHours(2));
    sendCallOfOtherUser(100);
    failOver();
    assertOutcomeUnknown(sendCall(5, 1, "a"));
    assertThat(sendCall(3, 0, "wrapped").error).isNull();
    assertThat(sendCall(4, UNCOUNTED, "colliding").error).isNull();
  }

  /** The fixture retains the records of two clients. */
  @ExpectedFailure("executions of a forgotten call")
  void retryAfterItsClientRecordHasExpiredIsNotExecutedAgain() {
    evictOutcomesAfter(1, 0);
    FakeCall thirdClient = new FakeCall(METHOD, 1, new byte[0]);
    thirdClient.clientIdLow++;
    completeCall(thirdClient);
    advanceServiceTime(Duration.ofMinutes(1));
    sendCallOfOtherUser(100);
    sendCall(1, 1, "a");
    assertThat(executedRequests).as("executions of a forgotten call").containsOnlyOnce("a");
  }

  @Test
  void relayedCallIsExecutedOnceAfterARetriableRefusal() {
    isRetryRequested = true;
    assertThat(sendRelayedCall(1, "a").error.hasType(ErrorType.RETRIABLE)).isTrue();
    assertThat(sendRelayedCall(1, "a").error.hasType(ErrorType.RETRIABLE)).isTrue();
    isRetryRequested = false;
    byte[] reply = sendRelayedCall(1, "a").reply;
    failOver();
    assertThat(sendRelayedCall(1, "a").reply).isNotNull().isEqualTo(reply);
    assertThat(executedRequests).containsExactly("a");
  }

  @Test
  void relayedCallStaysRefusedAfterSafeMode() {
    isSafeModeEnabled = true;
    sendRelayedCall(1, "a");
    isSafeModeEnabled = false;
    assertThat(sendRelayedCall(1, "a").error.hasType(ErrorType.SAFE_MODE)).isTrue();
  }

  @Test
  void eachRequestIntoWhichARelaySplitsACallIsExecutedOnce() {
    for (String request : List.of("a", "b", "a", "b")) {
      assertThat(sendRelayedCall(1, request).reply).isNotNull();
    }
    assertThat(executedRequests).containsExactly("a", "b");
  }

  private FakeCall sendRelayedCall(int callId, String request) {
    FakeCall call = new FakeCall(METHOD, callId, request.getBytes(UTF_8));
    call.retryCount = RpcCall.RELAYED_RETRY_COUNT;
    completeCall(call);
    return call;
  }

  private void evictOutcomesAfter(int callId, int retryCount) {
    sendCall(callId, retryCount, "a");
    for (int otherId = 0; otherId < 4; otherId++) {
      sendCallOfOtherUser(otherId);
    }
  }

  private void sendCallOfOtherUser(int callId) {
    FakeCall call = new FakeCall(METHOD, callId, new byte[0]);
    call.caller = Caller.createLocal("other");
    completeCall(call);
  }

  private FakeCall sendCall(int callId, int retryCount, String request) {
    FakeCall call = new FakeCall(METHOD, callId, request.getBytes(UTF_8));
    call.retryCount = retryCount;
    completeCall(call);
    return call;
  }

  private void completeCall(FakeCall call) {
    int batchCount = active.appendedBatches.size();
    active.sendCall(call);
    if (active.appendedBatches.size() > batchCount) {
      active.commitAppendedBatches();
    } else {
      active.pipeline.onConfirm(((ServerRole.Active) active.role).epoch(), active.lastSequence);
      active.runTasks();
    }
    assertThat(call.isAnswered()).isTrue();
  }

  private void failOver() {
    second.replayBatches(first);
    second.becomeActive(2);
    assertThat(second.mismatchCount).isZero();
    active = second;
  }

  private void advanceServiceTime(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 100) {
      active.runTimers();
    }
  }

  private static void assertOutcomeUnknown(FakeCall call) {
    assertThat(call.error).hasMessageStartingWith("Outcome unknown");
  }
}
